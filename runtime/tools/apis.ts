// The interfaces that clients reach through `state_call`, under Polkadot's names and versions.

import { bnToU8a, u8aConcat } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import type { Common } from "./pallet.js";
import type { Fields, TypeId, TypeTable, Variants } from "./types.js";

const VERSIONS = {
  Metadata: 2,
  AccountNonceApi: 1,
  TransactionPaymentApi: 2,
  TaggedTransactionQueue: 3,
  BlockBuilder: 6,
  DryRunApi: 2,
};

type Methods = Record<string, [inputs: Fields, output: TypeId]>;

/** Each interface's identifier and version, as a runtime version lists them. */
export function listedApis(): Uint8Array[] {
  return Object.entries(VERSIONS).map(([name, version]) =>
    u8aConcat(blake2AsU8a(name, 64), bnToU8a(version, { bitLength: 32 })),
  );
}

export function describeApis(table: TypeTable, types: Common & { extrinsic: TypeId }): object[] {
  const { u32, u64, u128, bool, bytes, account, hash, extrinsic } = types;
  const plainEnum = (path: string, names: string[]) =>
    table.enum(path, Object.fromEntries(names.map((name, index) => [name, [index]])) as Variants);

  const opaque = table.struct("sp_core::OpaqueMetadata", bytes);

  const payment = "pallet_transaction_payment::types";
  const quoted = { uxt: extrinsic, len: u32 };
  const info = table.struct(`${payment}::RuntimeDispatchInfo`, {
    weight: types.weight,
    class: types.dispatchClass,
    partial_fee: u128,
  });
  const parts = { base_fee: u128, len_fee: u128, adjusted_weight_fee: u128 };
  const details = table.struct(`${payment}::FeeDetails`, {
    inclusion_fee: table.option(table.struct(`${payment}::InclusionFee`, parts)),
    tip: u128,
  });

  const pool = "sp_runtime::transaction_validity";
  const source = plainEnum(`${pool}::TransactionSource`, ["InBlock", "Local", "External"]);
  const tags = table.vec(bytes);
  const valid = table.struct(`${pool}::ValidTransaction`, {
    priority: u64,
    requires: tags,
    provides: tags,
    longevity: u64,
    propagate: bool,
  });
  const invalid = plainEnum(`${pool}::InvalidTransaction`, [
    "Call",
    "Payment",
    "Future",
    "Stale",
    "BadProof",
    "AncientBirthBlock",
    "ExhaustsResources",
  ]);
  const error = table.enum(`${pool}::TransactionValidityError`, { Invalid: [0, invalid] });
  const validity = table.result(valid, error);
  const applied = table.result(table.result(types.unit, types.dispatchError), error);

  const apis: Record<keyof typeof VERSIONS, Methods> = {
    Metadata: {
      metadata: [{}, opaque],
      metadata_at_version: [{ version: u32 }, table.option(opaque)],
      metadata_versions: [{}, table.vec(u32)],
    },
    AccountNonceApi: { account_nonce: [{ account }, u32] },
    TransactionPaymentApi: { query_info: [quoted, info], query_fee_details: [quoted, details] },
    TaggedTransactionQueue: {
      validate_transaction: [{ source, tx: extrinsic, block_hash: hash }, validity],
    },
    BlockBuilder: { apply_extrinsic: [{ extrinsic }, applied] },
    DryRunApi: describeDryRun(table, types),
  };
  return Object.entries(apis).map(([name, methods]) => ({
    name,
    methods: Object.entries(methods).map(([name, [inputs, output]]) => ({
      name,
      inputs: Object.entries(inputs).map(([name, type]) => ({ name, type })),
      output,
    })),
  }));
}

function describeDryRun(table: TypeTable, types: Common): Methods {
  const { u32, bytes, account, call } = types;
  const signed = table.enum("frame_support::dispatch::RawOrigin", { Signed: [1, account] });
  const origin = table.enum("tessera_runtime::OriginCaller", { system: [0, signed] });
  const info = table.struct("frame_support::dispatch::PostDispatchInfo", {
    actual_weight: table.option(types.weight),
    pays_fee: types.pays,
  });
  const failure = table.struct("sp_runtime::DispatchErrorWithPostInfo", {
    post_info: info,
    error: types.dispatchError,
  });
  const effects = table.struct("xcm_runtime_apis::dry_run::CallDryRunEffects", {
    execution_result: table.result(info, failure),
    emitted_events: table.vec(types.event),
    // Messages to other chains, of which there are never any.
    local_xcm: table.option(bytes),
    forwarded_xcms: table.vec(bytes),
  });
  const error = table.enum("xcm_runtime_apis::dry_run::Error", { Unimplemented: [0] });
  const inputs = { origin, call, result_xcms_version: u32 };
  return { dry_run_call: [inputs, table.result(effects, error)] };
}
