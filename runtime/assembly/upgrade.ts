import { AccountId, addressOf, sameAccount } from "./bytes";
import { Event, Events, Result } from "./events";
import { clear, set, Span } from "./host";
import { ABSENT, get, getU32, Keys, setU32 } from "./storage";

/** The host validates the code as it is stored (spec H4), so enacting it cannot abort `end`. */
export function schedule(
  sender: AccountId,
  code: Span,
  at: u32,
  number: u32,
  events: Events,
): Result {
  const authority = get(Keys.upgradeAuthority());
  if (authority == ABSENT || !sameAccount(addressOf(authority), sender)) {
    return Result.NotAuthorized;
  }
  if (at <= number) return Result.TooEarly;
  set(Keys.nextCode(), code);
  setU32(Keys.upgradeAt(), at);
  events.emit(Event.Scheduled).u32(at);
  return Result.Ok;
}

export function enactIfDue(number: u32, events: Events): void {
  if (getU32(Keys.upgradeAt()) != number) return;
  set(Keys.code(), get(Keys.nextCode()));
  clear(Keys.nextCode());
  clear(Keys.upgradeAt());
  events.emit(Event.CodeUpdated);
}
