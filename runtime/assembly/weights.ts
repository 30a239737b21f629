// What each call costs. Admission walks a call with `CallFuel`, which checks every byte, so `dispatch`
// can read the same bytes without checks.

import { MAX_BATCH } from "./batches";
import { ACCOUNT_ID_SIZE, HASH_SIZE, lengthOf, span } from "./bytes";
import { Call, isRemark, isTransfer, peekCall, readCall } from "./calls";
import { Span } from "./host";
import { Signatories, skipMaxWeight } from "./multisig";
import { Reader } from "./reader";
import { SIGNATURE_SIZE } from "./signatures";
import { Sponsored } from "./sponsored";
import { Council } from "./upgrade";
import { CHUNK_SIZE, MAX_CHUNKS } from "./upload";

/** With the prefix, the owner and its length, the host's 512 (spec H2). */
const MAX_KEY_SIZE: u32 = 446;
const MAX_VALUE_SIZE: u32 = 65_536;
const MAX_CLEARED: u32 = 64;
const MAX_REMARK_SIZE: u32 = 65_536;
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
const REMARK_FUEL: u64 = 200_000;
const REMARK_FUEL_PER_BYTE: u64 = 10;
/** Enough for the most signatories. */
const MULTISIG_FUEL: u64 = 1_000_000;
/** The operation's, its depositor's, and that of reaping the multisig account. */
const MULTISIG_PATHS: u32 = 3;
/** Mostly for admission, which checks the second signature and uses its nonce. */
const SPONSORED_FUEL: u64 = 500_000;
const BATCH_FUEL: u64 = 100_000;
const STAKING_FUEL: u64 = 4_000_000;
/** It reads the record of every key with a seat. */
const RELEASE_FUEL: u64 = 200_000_000;
const UPGRADE_FUEL: u64 = 4_000_000;
const UPGRADE_FUEL_PER_BYTE: u64 = 300;
const UPLOAD_FUEL_PER_BYTE: u64 = 60;
/** It clears every chunk. */
const ASSEMBLY_FUEL: u64 = 16_000_000;
/** To read, copy, hash and store a byte, and to check it if it is metadata. */
const ASSEMBLY_FUEL_PER_BYTE: u64 = 120;

// The calls that one lies within, as bits. None may lie within its own kind, which bounds their number.
const IN_BATCH: u32 = 1;
const IN_MULTISIG: u32 = 2;
const IN_SPONSORED: u32 = 4;

/** The fuel that a call pays for, and the fuel that it may use. */
@unmanaged
export class CallFuel {
  weight: u64;
  /** Those that a stranger could crowd: one for each transfer. */
  paths: u32;
  isSponsored: bool;
  /** Reaping writes one more path than the recipient's, and ends a batch's transfers. */
  mayReap: bool;
  schedulesUpload: bool;

  /** Reads one call, and fails the reader if it is malformed. */
  constructor(call: Reader) {
    this.weight = weigh(call, this, 0);
  }

  /** One transfer, with at most remarks and a sponsor. Every other call outweighs it, or adds paths. */
  get isPayment(): bool {
    return this.paths == 1 && this.weight < WRITE_FUEL;
  }

  get limit(): u64 {
    return this.weight + PATH_RESERVE * (this.paths + u32(this.mayReap));
  }
}

/** Passes over one admitted call, and gives its bytes. */
export function skipCall(input: Reader): Span {
  const start = input.at;
  new CallFuel(input);
  return span(start, u32(input.at - start));
}

function weigh(call: Reader, fuel: CallFuel, within: u32): u64 {
  const kind = readCall(call);
  switch (kind) {
    case Call.TransferAllowDeath:
    case Call.TransferKeepAlive:
      call.address();
      call.amount();
      if (kind == Call.TransferAllowDeath) fuel.mayReap = true;
      fuel.paths++;
      return TRANSFER_FUEL;
    case Call.TransferAll:
      call.address();
      if (!call.bool()) fuel.mayReap = true;
      fuel.paths++;
      return TRANSFER_FUEL;
    case Call.Remark:
    case Call.RemarkWithEvent:
      return REMARK_FUEL + REMARK_FUEL_PER_BYTE * lengthOf(call.bytes(MAX_REMARK_SIZE));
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
      call.require(FOR_TESTS != 0);
      call.take(sizeof<u32>() + 2 * sizeof<u16>() + sizeof<u32>());
      return call.u32();
    case Call.Batch:
    case Call.BatchAll:
    case Call.ForceBatch:
      call.require((within & IN_BATCH) == 0);
      return weighBatch(kind, call, fuel, within | IN_BATCH);
    case Call.AsMultiThreshold1:
    case Call.AsMulti:
    case Call.ApproveAsMulti:
    case Call.CancelAsMulti:
      call.require((within & IN_MULTISIG) == 0);
      return weighMultisig(kind, call, fuel, within | IN_MULTISIG);
    case Call.Sponsored:
      // Admission has fuel for few signatures, and each account that is emptied should cost a whole fee.
      call.require(within == 0);
      new Sponsored(call);
      fuel.isSponsored = true;
      return call.failed ? 0 : SPONSORED_FUEL + weigh(call, fuel, IN_SPONSORED);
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
    case Call.Upload:
      // Otherwise one transaction could upload and schedule, unseen by `stopEarlierNodes`.
      call.require((within & IN_BATCH) == 0);
      call.require(call.u8() < MAX_CHUNKS);
      return UPGRADE_FUEL + UPLOAD_FUEL_PER_BYTE * lengthOf(call.bytes(CHUNK_SIZE));
    case Call.ScheduleUploaded: {
      const size = call.u32();
      call.u32();
      call.require(size > 0 && size <= MAX_CHUNKS * CHUNK_SIZE);
      fuel.schedulesUpload = true;
      return ASSEMBLY_FUEL + ASSEMBLY_FUEL_PER_BYTE * size;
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

function weighBatch(kind: Call, calls: Reader, fuel: CallFuel, within: u32): u64 {
  let weight = BATCH_FUEL;
  for (let left = calls.compact(MAX_BATCH); left > 0; left--) {
    const item = peekCall(calls);
    calls.require(kind == Call.BatchAll || isTransfer(item) || isRemark(item));
    weight += weigh(calls, fuel, within);
  }
  return weight;
}

function weighMultisig(kind: Call, call: Reader, fuel: CallFuel, within: u32): u64 {
  new Signatories(kind, call);
  if (call.failed) return 0;
  fuel.paths += MULTISIG_PATHS;
  let weight = MULTISIG_FUEL;
  if (kind == Call.AsMulti || kind == Call.AsMultiThreshold1) {
    weight += weigh(call, fuel, within);
  } else {
    call.take(HASH_SIZE);
  }
  skipMaxWeight(kind, call);
  return weight;
}
