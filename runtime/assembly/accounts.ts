import { Amount } from "./amount";
import { AccountId, addressOf, lengthOf, span } from "./bytes";
import { Event, Events } from "./events";
import { clear, malloc, set, Span } from "./host";
import { ABSENT, get, getU32, Keys, setU32 } from "./storage";

/** Every account's free balance is at least this. */
export const MIN_BALANCE: u64 = 1_000_000_000;

// The stored value is Polkadot's AccountInfo, whose other fields are constant here.
const INFO_SIZE: u32 = 80;
const PROVIDERS_OFFSET: usize = 8;
const FREE_OFFSET: usize = 16;
const RESERVED_OFFSET: usize = 32;

/** The free and reserved money of a stored account. A genesis may hold other values under its prefix. */
export function balanceIn(info: Span): Amount {
  if (lengthOf(info) != INFO_SIZE) return new Amount();
  const balance = Amount.at(addressOf(info) + FREE_OFFSET).clone();
  balance.add(Amount.at(addressOf(info) + RESERVED_OFFSET));
  return balance;
}

/** An account as read from storage. Changes stay in memory until `save`. */
@unmanaged
export class Account {
  id: AccountId;
  private key: Span;
  private info: usize;

  constructor(id: AccountId) {
    this.id = id;
    this.key = Keys.account(id);
    this.info = addressOf(get(this.key));
  }

  get exists(): bool {
    return this.info != 0;
  }

  get nonce(): u32 {
    return load<u32>(this.info);
  }

  set nonce(value: u32) {
    store<u32>(this.info, value);
  }

  get free(): Amount {
    return Amount.at(this.info + FREE_OFFSET);
  }

  get reserved(): Amount {
    return Amount.at(this.info + RESERVED_OFFSET);
  }

  /** The nonce that the next transaction needs, now or once the account is created again. */
  nextNonce(): u32 {
    return this.exists ? this.nonce : getU32(Keys.reapedNonce(this.id));
  }

  /** What can leave `free` while the account lives. */
  spendable(): Amount {
    const spendable = this.free.clone();
    spendable.subtract(Amount.of(MIN_BALANCE));
    return spendable;
  }

  canReceive(amount: Amount): bool {
    return this.exists || !amount.isBelow(MIN_BALANCE);
  }

  credit(amount: Amount, events: Events): void {
    if (!this.exists) this.create(events);
    this.free.add(amount);
    this.save();
  }

  reserve(amount: Amount): void {
    this.free.subtract(amount);
    this.reserved.add(amount);
  }

  /** Returns what it freed: at most what is reserved, so that a forgotten deposit mints nothing. */
  release(amount: Amount): Amount {
    const freed = amount.exceeds(this.reserved) ? this.reserved.clone() : amount;
    this.reserved.subtract(freed);
    this.free.add(freed);
    return freed;
  }

  save(): void {
    set(this.key, span(this.info, INFO_SIZE));
  }

  /** The nonce outlives the account, or its old transactions could be replayed. */
  reap(events: Events): void {
    clear(this.key);
    setU32(Keys.reapedNonce(this.id), this.nonce);
    if (!this.free.isZero()) events.emitAmount(Event.DustLost, this.id, this.free);
    events.emit(Event.KilledAccount).accountId(this.id);
  }

  /** The reaped nonce stays, since clearing it would make the payer pay the tolls of a second path. */
  private create(events: Events): void {
    this.info = malloc(INFO_SIZE);
    store<u32>(this.info, 1, PROVIDERS_OFFSET);
    const reapedNonce = get(Keys.reapedNonce(this.id));
    if (reapedNonce != ABSENT) this.nonce = load<u32>(addressOf(reapedNonce));
    events.emit(Event.NewAccount).accountId(this.id);
  }
}
