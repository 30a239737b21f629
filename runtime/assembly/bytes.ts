import { Span } from "./host";

/** The address of a 32-byte public key. */
export type AccountId = usize;

export const ACCOUNT_ID_SIZE: u32 = 32;
export const HASH_SIZE: u32 = 32;

export function span(address: usize, length: u32): Span {
  return (u64(length) << 32) | u64(address);
}

export function addressOf(bytes: Span): usize {
  return usize(bytes);
}

export function lengthOf(bytes: Span): u32 {
  return u32(bytes >> 32);
}

/** A pallet's index and one of its own, as one number. */
export function indicesAt(address: usize): u32 {
  return (u32(load<u8>(address)) << 8) | load<u8>(address, 1);
}

export function copy(to: usize, from: usize, length: u32): void {
  const end = from + length;
  for (; end - from >= 8; from += 8, to += 8) {
    store<u64>(to, load<u64>(from));
  }
  for (; from < end; from++, to++) {
    store<u8>(to, load<u8>(from));
  }
}

export function startsWith(bytes: Span, prefix: Span): bool {
  if (lengthOf(bytes) < lengthOf(prefix)) return false;
  let left = addressOf(bytes);
  let right = addressOf(prefix);
  const end = right + lengthOf(prefix);
  for (; end - right >= 8; left += 8, right += 8) {
    if (load<u64>(left) != load<u64>(right)) return false;
  }
  for (; right < end; left++, right++) {
    if (load<u8>(left) != load<u8>(right)) return false;
  }
  return true;
}

export function sameBytes(left: Span, right: Span): bool {
  return lengthOf(left) == lengthOf(right) && startsWith(left, right);
}

/** Below, at or above 0, by the order of storage keys. */
export function compare(left: Span, right: Span): i32 {
  const shared = min(lengthOf(left), lengthOf(right));
  const leftAt = addressOf(left);
  const rightAt = addressOf(right);
  let offset: u32 = 0;
  while (offset + 8 <= shared && load<u64>(leftAt + offset) == load<u64>(rightAt + offset)) {
    offset += 8;
  }
  for (; offset < shared; offset++) {
    const difference = i32(load<u8>(leftAt + offset)) - i32(load<u8>(rightAt + offset));
    if (difference != 0) return difference;
  }
  return i32(lengthOf(left) - lengthOf(right));
}

export function sameAccount(left: AccountId, right: AccountId): bool {
  return (
    load<u64>(left) == load<u64>(right) &&
    load<u64>(left, 8) == load<u64>(right, 8) &&
    load<u64>(left, 16) == load<u64>(right, 16) &&
    load<u64>(left, 24) == load<u64>(right, 24)
  );
}
