// The calls, and running them. weights.ts has checked their bytes.

import { transfer, transferAll } from "./balances";
import { dispatchBatch, remark } from "./batches";
import { AccountId, HASH_SIZE, indicesAt } from "./bytes";
import { compute } from "./compute";
import { Context } from "./context";
import { Events, Result } from "./events";
import { dispatchMultisig } from "./multisig";
import { Reader } from "./reader";
import { SIGNATURE_SIZE } from "./signatures";
import { Sponsored } from "./sponsored";
import { bond, register, release, stepDown, unbond } from "./staking";
import { clearFrom, put, remove } from "./store";
import { Transaction } from "./transaction";
import { approve, cancel, Council, schedule, setCouncil } from "./upgrade";
import { scheduleUploaded, upload } from "./upload";

/** A pallet's index, then the call's. */
export const enum Call {
  Remark = 0x0000,
  RemarkWithEvent = 0x0007,
  TransferAllowDeath = 0x0100,
  TransferKeepAlive = 0x0103,
  TransferAll = 0x0104,
  Put = 0x0300,
  Delete = 0x0301,
  ClearFrom = 0x0302,
  Compute = 0x0400,
  Batch = 0x0500,
  BatchAll = 0x0502,
  ForceBatch = 0x0504,
  Bond = 0x0600,
  Unbond = 0x0601,
  Register = 0x0602,
  StepDown = 0x0603,
  Release = 0x0604,
  Schedule = 0x0700,
  Approve = 0x0701,
  Cancel = 0x0702,
  SetCouncil = 0x0703,
  Upload = 0x0704,
  ScheduleUploaded = 0x0705,
  AsMultiThreshold1 = 0x0b00,
  AsMulti = 0x0b01,
  ApproveAsMulti = 0x0b02,
  CancelAsMulti = 0x0b03,
  Sponsored = 0x0c00,
}

export function readCall(call: Reader): Call {
  const pallet = call.u8();
  return (pallet << 8) | call.u8();
}

/** The next call's kind, without reading it. */
export function peekCall(input: Reader): Call {
  return input.remaining() < sizeof<u16>() ? -1 : indicesAt(input.at);
}

export function isTransfer(kind: Call): bool {
  return (
    kind == Call.TransferAllowDeath || kind == Call.TransferKeepAlive || kind == Call.TransferAll
  );
}

export function isRemark(kind: Call): bool {
  return kind == Call.Remark || kind == Call.RemarkWithEvent;
}

/** Runs the call of an admitted transaction, which the input has reached. */
export function dispatchTransaction(
  transaction: Transaction,
  input: Reader,
  context: Context,
  events: Events,
): Result {
  if (peekCall(input) != Call.Sponsored)
    return dispatch(input, transaction.sender, context, events);
  readCall(input);
  return new Sponsored(input).run(transaction, input, context, events);
}

/** Runs one admitted call. Arguments are read in order, left to right. */
export function dispatch(
  call: Reader,
  sender: AccountId,
  context: Context,
  events: Events,
): Result {
  const kind = readCall(call);
  switch (kind) {
    case Call.TransferAllowDeath:
      return transfer(sender, call.address(), call.amount(), false, events);
    case Call.TransferKeepAlive:
      return transfer(sender, call.address(), call.amount(), true, events);
    case Call.TransferAll:
      return transferAll(sender, call.address(), call.bool(), events);
    case Call.Remark:
    case Call.RemarkWithEvent:
      return remark(sender, call.bytes(), kind == Call.RemarkWithEvent, events);
    case Call.Put:
      return put(sender, call.encodedBytes(), call.encodedBytes(), events);
    case Call.Delete:
      return remove(sender, call.encodedBytes(), events);
    case Call.ClearFrom:
      return clearFrom(sender, call.encodedBytes(), call.u32(), events);
    case Call.Compute: {
      if (!FOR_TESTS) return unreachable();
      const result = compute(call.u32(), call.u16(), call.u16(), call.u32(), events);
      call.u32(); // The limit, which is the host's to enforce.
      return result;
    }
    case Call.Batch:
    case Call.BatchAll:
    case Call.ForceBatch:
      return dispatchBatch(kind, call, sender, context, events);
    case Call.AsMultiThreshold1:
    case Call.AsMulti:
    case Call.ApproveAsMulti:
    case Call.CancelAsMulti:
      return dispatchMultisig(kind, call, sender, context, events);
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
    case Call.Upload:
      return upload(sender, call.u8(), call.encodedBytes());
    case Call.ScheduleUploaded:
      return scheduleUploaded(sender, call.u32(), call.u32(), context.number, events);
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
