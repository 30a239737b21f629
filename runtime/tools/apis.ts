// The interfaces that clients reach through `state_call`, under Polkadot's names and versions.

import { bnToU8a, u8aConcat } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import type { Fields, TypeId, TypeTable, Variants } from "./types.js";

const VERSIONS = {
  Metadata: 2,
  AccountNonceApi: 1,
  TransactionPaymentApi: 2,
  TaggedTransactionQueue: 3,
};

type Methods = Record<string, [inputs: Fields, output: TypeId]>;
type Used = "u32" | "u64" | "u128" | "bool" | "bytes" | "account" | "hash";

/** Each interface's identifier and version, as a runtime version lists them. */
export function listedApis(): Uint8Array[] {
  return Object.entries(VERSIONS).map(([name, version]) =>
    u8aConcat(blake2AsU8a(name, 64), bnToU8a(version, { bitLength: 32 })),
  );
}

export function describeApis(
  table: TypeTable,
  types: Record<Used | "weight" | "dispatchClass" | "extrinsic", TypeId>,
): object[] {
  const { u32, u64, u128, bool, bytes, account, hash, extrinsic } = types;
  const option = (T: TypeId) => table.enum("Option", { None: [0], Some: [1, T] }, { T });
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
    inclusion_fee: option(table.struct(`${payment}::InclusionFee`, parts)),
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
  const validity = table.enum(
    "Result",
    { Ok: [0, valid], Err: [1, error] },
    { T: valid, E: error },
  );

  const apis: Record<keyof typeof VERSIONS, Methods> = {
    Metadata: {
      metadata: [{}, opaque],
      metadata_at_version: [{ version: u32 }, option(opaque)],
      metadata_versions: [{}, table.vec(u32)],
    },
    AccountNonceApi: { account_nonce: [{ account }, u32] },
    TransactionPaymentApi: { query_info: [quoted, info], query_fee_details: [quoted, details] },
    TaggedTransactionQueue: {
      validate_transaction: [{ source, tx: extrinsic, block_hash: hash }, validity],
    },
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
