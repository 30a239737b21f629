// The pallets whose calls hold other calls.

import { type Common, constant, map, type Pallet, zerosIfAbsent } from "./pallet.js";
import type { TypeTable } from "./types.js";

export function utility(table: TypeTable, { u32, call, dispatchError: error }: Common): Pallet {
  const calls = table.vec(call);
  return {
    name: "Utility",
    index: 5,
    calls: { batch: [0, { calls }], batch_all: [2, { calls }], force_batch: [4, { calls }] },
    events: {
      BatchInterrupted: [0, { index: u32, error }],
      BatchCompleted: [1],
      BatchCompletedWithErrors: [2],
      ItemCompleted: [3],
      ItemFailed: [4, { error }],
    },
    constants: [constant("batched_calls_limit", u32, 256, 32)],
  };
}

export function multisig(table: TypeTable, types: Common): Pallet {
  const { u16, u32, u128, unit, account, call, bytes32: call_hash, weight: max_weight } = types;
  const accounts = table.vec(account);
  const timepoint = table.struct("pallet_multisig::Timepoint", { height: u32, index: u32 });
  const operation = table.struct("pallet_multisig::Multisig", {
    when: timepoint,
    deposit: u128,
    depositor: account,
    approvals: accounts,
  });
  const signatories = { threshold: u16, other_signatories: accounts };
  const approval = { ...signatories, maybe_timepoint: table.option(timepoint) };
  const named = { timepoint, multisig: account, call_hash };
  const result = table.result(unit, types.dispatchError);
  const hashers = ["Blake2_128Concat", "Blake2_128Concat"];
  return {
    name: "Multisig",
    index: 11,
    storage: [map("Multisigs", hashers, table.tuple(account, call_hash), operation)],
    calls: {
      as_multi_threshold_1: [0, { other_signatories: accounts, call }],
      as_multi: [1, { ...approval, call, max_weight }],
      approve_as_multi: [2, { ...approval, call_hash, max_weight }],
      cancel_as_multi: [3, { ...signatories, timepoint, call_hash }],
    },
    events: {
      NewMultisig: [0, { approving: account, multisig: account, call_hash }],
      MultisigApproval: [1, { approving: account, ...named }],
      MultisigExecuted: [2, { approving: account, ...named, result }],
      MultisigCancelled: [3, { cancelling: account, ...named }],
    },
    errors: {
      MinimumThreshold: [0],
      AlreadyApproved: [1],
      TooFewSignatories: [3],
      SignatoriesOutOfOrder: [5],
      SenderInSignatories: [6],
      NotFound: [7],
      NotOwner: [8],
      NoTimepoint: [9],
      WrongTimepoint: [10],
      UnexpectedTimepoint: [11],
    },
    constants: [
      constant("DepositBase", u128, 186e6, 128),
      constant("DepositFactor", u128, 32e6, 128),
      constant("MaxSignatories", u32, 100, 32),
    ],
  };
}

export function metaTx(table: TypeTable, types: Common): Pallet {
  const { u32, unit, account, call } = types;
  const signed = table.struct("pallet_meta_tx::MetaTx", {
    signature: types.anySignature,
    signer: account,
    nonce: u32,
    last_block: u32,
    call,
  });
  const nonces = table.struct("pallet_meta_tx::Nonces", {
    next: u32,
    sponsor: account,
    sponsor_nonce: u32,
  });
  const result = table.result(unit, types.dispatchError);
  return {
    name: "MetaTx",
    index: 12,
    storage: [zerosIfAbsent(map("Nonces", "Blake2_128Concat", account, nonces), 40)],
    calls: { dispatch: [0, { meta_tx: signed }] },
    events: { Dispatched: [0, { result, signer: account, sponsor: account, nonce: u32 }] },
    errors: { Future: [1], Stale: [2], Expired: [3] },
  };
}
