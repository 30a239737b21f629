// What the state holds about those who stake, and about the keys that vote for them.

import { Amount } from "./amount";
import { ACCOUNT_ID_SIZE, AccountId, addressOf, copy, sameAccount, span } from "./bytes";
import { clear, malloc, set, Span } from "./host";
import { ABSENT, get, getOrZeros, getU32, Keys } from "./storage";

/** As a `freeAt`: the last term is not over, so the lock has not begun to run. */
export const SERVING: u64 = u64.MAX_VALUE;

/** The least stake above zero. */
export const MIN_BOND: u64 = 1_000_000_000_000;

const RULES_SIZE: u32 = 12;
const STAKER_SIZE: u32 = 77;
const VOTING_KEY_SIZE: u32 = 48;

/** A view of `:stake` (spec X12). Both numbers are zero on a chain with no elections. */
@unmanaged
export class Rules {
  /** The blocks between two reports of a node. */
  period: u32;
  /** In slots. */
  lock: u64;

  constructor() {
    const stored = getOrZeros(Keys.stakeRules(), RULES_SIZE);
    this.period = load<u32>(stored);
    this.lock = load<u64>(stored, sizeof<u32>());
  }

  /** The blocks from one election to the next. */
  epoch(): u32 {
    const stored = getU32(Keys.epochBlocks());
    return stored == 0 ? this.period : stored;
  }
}

/** An account's stake. Changes stay in memory until `save`. */
@unmanaged
export class Staker {
  id: AccountId;
  private storageKey: Span;
  private fields: usize;

  constructor(id: AccountId) {
    this.id = id;
    this.storageKey = Keys.staker(id);
    this.fields = getOrZeros(this.storageKey, STAKER_SIZE);
  }

  get stake(): Amount {
    return Amount.at(this.fields);
  }

  /** What its offence has cost so far. */
  get slashed(): Amount {
    return Amount.at(this.fields + 16);
  }

  /** The voting key that it wants to serve with, or zeros. */
  get key(): AccountId {
    return this.fields + 32;
  }

  set key(value: AccountId) {
    copy(this.fields + 32, value, ACCOUNT_ID_SIZE);
  }

  /** The first slot in which the stake is not locked. */
  get freeAt(): u64 {
    return load<u64>(this.fields, 64);
  }

  set freeAt(slot: u64) {
    store<u64>(this.fields, slot, 64);
  }

  /** The incident in which it offended, or 0. */
  get incident(): u32 {
    return load<u32>(this.fields, 72);
  }

  set incident(value: u32) {
    store<u32>(this.fields, value, 72);
  }

  /** Whether one of its keys is in the set in force, or in the next. */
  get seated(): bool {
    return load<bool>(this.fields, 76);
  }

  set seated(value: bool) {
    store<bool>(this.fields, value, 76);
  }

  hasKey(): bool {
    return !sameAccount(this.key, malloc(ACCOUNT_ID_SIZE));
  }

  dropKey(): void {
    this.key = malloc(ACCOUNT_ID_SIZE);
  }

  mayStand(): bool {
    const stored = get(Keys.minStake());
    const least = stored == ABSENT ? Amount.of(MIN_BOND) : Amount.at(addressOf(stored));
    return this.incident == 0 && !least.exceeds(this.stake);
  }

  standsWith(key: VotingKey): bool {
    return sameAccount(this.key, key.id) && this.mayStand();
  }

  save(): void {
    set(this.storageKey, span(this.fields, STAKER_SIZE));
  }

  remove(): void {
    clear(this.storageKey);
  }
}

/** A key that signs blocks and votes, and can spend nothing. Changes wait for `save`. */
@unmanaged
export class VotingKey {
  id: AccountId;
  isRegistered: bool;
  private storageKey: Span;
  private fields: usize;

  constructor(id: AccountId) {
    this.id = id;
    this.storageKey = Keys.votingKey(id);
    const stored = get(this.storageKey);
    this.isRegistered = stored != ABSENT;
    this.fields = stored == ABSENT ? malloc(VOTING_KEY_SIZE) : addressOf(stored);
  }

  get owner(): AccountId {
    return this.fields;
  }

  set owner(value: AccountId) {
    copy(this.fields, value, ACCOUNT_ID_SIZE);
  }

  /** The block that its last report of presence named, or 0. */
  get seen(): u32 {
    return load<u32>(this.fields, 32);
  }

  set seen(number: u32) {
    store<u32>(this.fields, number, 32);
  }

  /** The election that last seated it, or 0. */
  get since(): u32 {
    return load<u32>(this.fields, 36);
  }

  set since(number: u32) {
    store<u32>(this.fields, number, 36);
  }

  /** The first slot in which what it signs can no longer cost its owner anything. */
  get freeAt(): u64 {
    return load<u64>(this.fields, 40);
  }

  set freeAt(slot: u64) {
    store<u64>(this.fields, slot, 40);
  }

  save(): void {
    set(this.storageKey, span(this.fields, VOTING_KEY_SIZE));
  }
}
