// User storage. Keys are not hashed, so that transactions can build every shape of trie node.

import { AccountId, startsWith } from "./bytes";
import { Event, Events, Result } from "./events";
import { clear, set, Span } from "./host";
import { ABSENT, get, Keys, nextKey } from "./storage";

export function put(owner: AccountId, key: Span, value: Span): Result {
  set(Keys.userData(owner, key), value);
  return Result.Ok;
}

export function remove(owner: AccountId, key: Span): Result {
  clear(Keys.userData(owner, key));
  return Result.Ok;
}

export function clearPrefix(owner: AccountId, userPrefix: Span, most: u32, events: Events): Result {
  const prefix = Keys.userData(owner, userPrefix);
  let cleared: u32 = 0;
  if (most > 0 && get(prefix) != ABSENT) {
    clear(prefix);
    cleared++;
  }
  for (let key = prefix; cleared < most; cleared++) {
    key = nextKey(key);
    if (!startsWith(key, prefix)) break;
    clear(key);
  }
  events.emit(Event.Cleared).accountId(owner).u32(cleared);
  return Result.Ok;
}
