// The calls' encoding. Admission walks a call with `CallFuel`, which checks every byte, so `dispatch`
// can read the same bytes without checks.

import { transfer, transferAll } from "./balances";
import { ACCOUNT_ID_SIZE, AccountId, HASH_SIZE, lengthOf } from "./bytes";
import { compute } from "./compute";
import { Context } from "./context";
import { Event, Events, Result } from "./events";
import { Reader } from "./reader";
import { SIGNATURE_SIZE } from "./signatures";
import { bond, register, release, stepDown, unbond } from "./staking";
import { clearFrom, put, remove } from "./store";
import { approve, cancel, Council, schedule, setCouncil } from "./upgrade";

/** A pallet's index, then the call's. */
const enum Call {
  TransferAllowDeath = 0x0100,
  TransferKeepAlive = 0x0103,
  TransferAll = 0x0104,
  Put = 0x0300,
  Delete = 0x0301,
  ClearFrom = 0x0302,
  Compute = 0x0400,
  BatchAll = 0x0502,
  Bond = 0x0600,
  Unbond = 0x0601,
  Register = 0x0602,
  StepDown = 0x0603,
  Release = 0x0604,
  Schedule = 0x0700,
  Approve = 0x0701,
  Cancel = 0x0702,
  SetCouncil = 0x0703,
}

/** With the prefix, the owner and its length, the host's 512 (spec H2). */
const MAX_KEY_SIZE: u32 = 446;
const MAX_VALUE_SIZE: u32 = 65_536;
const MAX_CLEARED: u32 = 64;
const MAX_BATCH: u32 = 16;
const MAX_CODE_SIZE: u32 = 262_144;

// Each weight leaves slack over what the call needs, so that its outcome does not depend on fuel.
export const TRANSFER_FUEL: u64 = 800_000;
/** For the tolls of one path, so that nobody can make a transfer abort by crowding it. It is free. */
const PATH_RESERVE: u64 = 800_000;
/** Mostly for reading the largest old value, and for tolls (spec H5). */
const WRITE_FUEL: u64 = 2_000_000;
/** Little for an ordinary key, and for the longest enough to lie under a branch at every nibble. */
const WRITE_FUEL_PER_SQUARED_KEY_BYTE: u64 = 600;
const WRITE_FUEL_PER_VALUE_BYTE: u64 = 60;
/** Mostly room for `next_key` to skip 1,000 keys that the block has removed (spec H3). */
const CLEAR_FUEL: u64 = 52_000_000;
const CLEAR_FUEL_PER_KEY: u64 = 2_000_000;
const BATCH_FUEL: u64 = 100_000;
const STAKING_FUEL: u64 = 4_000_000;
/** It reads the record of every key with a seat. */
const RELEASE_FUEL: u64 = 200_000_000;
const UPGRADE_FUEL: u64 = 4_000_000;
const UPGRADE_FUEL_PER_BYTE: u64 = 300;

function readCall(call: Reader): Call {
  const pallet = call.u8();
  return (pallet << 8) | call.u8();
}

/** The fuel that a call pays for, and the fuel that it may use. */
@unmanaged
export class CallFuel {
  weight: u64;
  transfers: u32;
  /** Reaping writes one more path than the recipient's, and ends a batch's transfers. */
  mayReap: bool;

  /** Reads one call, and fails the reader if it is malformed. */
  constructor(call: Reader) {
    this.weight = weigh(call, this, false);
  }

  get limit(): u64 {
    return this.weight + PATH_RESERVE * (this.transfers + u32(this.mayReap));
  }
}

function weigh(call: Reader, fuel: CallFuel, inBatch: bool): u64 {
  const kind = readCall(call);
  switch (kind) {
    case Call.TransferAllowDeath:
    case Call.TransferKeepAlive:
      call.address();
      call.amount();
      if (kind == Call.TransferAllowDeath) fuel.mayReap = true;
      fuel.transfers++;
      return TRANSFER_FUEL;
    case Call.TransferAll:
      call.address();
      if (!call.bool()) fuel.mayReap = true;
      fuel.transfers++;
      return TRANSFER_FUEL;
    case Call.Put:
      return weighKey(call) + WRITE_FUEL_PER_VALUE_BYTE * lengthOf(call.bytes(MAX_VALUE_SIZE));
    case Call.Delete:
      return weighKey(call);
    case Call.ClearFrom: {
      call.bytes(MAX_KEY_SIZE);
      const count = call.u32();
      call.require(count <= MAX_CLEARED);
      return CLEAR_FUEL + CLEAR_FUEL_PER_KEY * count;
    }
    case Call.Compute:
      call.take(sizeof<u32>() + 2 * sizeof<u16>() + sizeof<u32>());
      return call.u32();
    case Call.BatchAll:
      call.require(!inBatch);
      return weighBatch(call, fuel);
    case Call.Bond:
    case Call.Unbond:
      call.amount();
      return STAKING_FUEL;
    case Call.Register:
      call.take(ACCOUNT_ID_SIZE + SIGNATURE_SIZE);
      return STAKING_FUEL;
    case Call.StepDown:
      return STAKING_FUEL;
    case Call.Release:
      call.take(ACCOUNT_ID_SIZE);
      return RELEASE_FUEL;
    case Call.Approve:
      call.take(HASH_SIZE);
      return UPGRADE_FUEL;
    case Call.Cancel:
      return UPGRADE_FUEL;
    case Call.SetCouncil:
      new Council(call);
      return UPGRADE_FUEL;
    case Call.Schedule: {
      const size = lengthOf(call.bytes(MAX_CODE_SIZE));
      call.u32();
      return UPGRADE_FUEL + UPGRADE_FUEL_PER_BYTE * size;
    }
    default:
      call.require(false);
      return 0;
  }
}

function weighKey(call: Reader): u64 {
  const size = u64(lengthOf(call.bytes(MAX_KEY_SIZE)));
  return WRITE_FUEL + WRITE_FUEL_PER_SQUARED_KEY_BYTE * size * size;
}

function weighBatch(calls: Reader, fuel: CallFuel): u64 {
  let weight = BATCH_FUEL;
  for (let left = calls.compact(MAX_BATCH); left > 0; left--) {
    weight += weigh(calls, fuel, true);
  }
  return weight;
}

/** Runs one admitted call. Arguments are read in order, left to right. */
export function dispatch(
  call: Reader,
  sender: AccountId,
  context: Context,
  events: Events,
): Result {
  switch (readCall(call)) {
    case Call.TransferAllowDeath:
      return transfer(sender, call.address(), call.amount(), false, events);
    case Call.TransferKeepAlive:
      return transfer(sender, call.address(), call.amount(), true, events);
    case Call.TransferAll:
      return transferAll(sender, call.address(), call.bool(), events);
    case Call.Put:
      return put(sender, call.encodedBytes(), call.encodedBytes(), events);
    case Call.Delete:
      return remove(sender, call.encodedBytes(), events);
    case Call.ClearFrom:
      return clearFrom(sender, call.encodedBytes(), call.u32(), events);
    case Call.Compute: {
      const result = compute(call.u32(), call.u16(), call.u16(), call.u32(), events);
      call.u32(); // The limit, which is the host's to enforce.
      return result;
    }
    case Call.BatchAll:
      return dispatchBatch(call, sender, context, events);
    case Call.Bond:
      return bond(sender, call.amount(), events);
    case Call.Unbond:
      return unbond(sender, call.amount(), events);
    case Call.Register:
      return register(sender, call.accountId(), call.take(SIGNATURE_SIZE), context, events);
    case Call.StepDown:
      return stepDown(sender, events);
    case Call.Release:
      return release(call.accountId());
    case Call.Schedule:
      return schedule(sender, call.bytes(), call.u32(), context.number, events);
    case Call.Approve:
      return approve(sender, call.take(HASH_SIZE), events);
    case Call.Cancel:
      return cancel(sender, events);
    case Call.SetCouncil:
      return setCouncil(sender, new Council(call), events);
    default:
      return unreachable();
  }
}

/** All or nothing, because the host undoes a dispatch that fails (spec X4). */
function dispatchBatch(calls: Reader, sender: AccountId, context: Context, events: Events): Result {
  for (let left = calls.compact(MAX_BATCH); left > 0; left--) {
    const result = dispatch(calls, sender, context, events);
    if (result != Result.Ok) return result;
  }
  events.emit(Event.BatchCompleted);
  return Result.Ok;
}
