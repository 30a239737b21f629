// What the descriptions of all pallets share.

import { bnToU8a, u8aToHex } from "@polkadot/util";
import type { TypeId, TypeTable, Variants } from "./types.js";

export interface Pallet {
  name: string;
  index: number;
  storage?: object[];
  calls?: Variants;
  events?: Variants;
  errors?: Variants;
  constants?: object[];
}

export type Common = ReturnType<typeof commonTypes>;

export function commonTypes(table: TypeTable) {
  const u8 = table.primitive("U8");
  const u32 = table.primitive("U32");
  const u64 = table.primitive("U64");
  const u128 = table.primitive("U128");
  const unit = table.tuple();
  const bytes32 = table.array(u8, 32);
  const account = table.struct("sp_core::crypto::AccountId32", bytes32);
  const addressParams = { AccountId: account, AccountIndex: unit };
  const signature = table.array(u8, 64);
  const module = table.struct("sp_runtime::ModuleError", { index: u8, error: table.array(u8, 4) });
  return {
    u8,
    u16: table.primitive("U16"),
    u32,
    u64,
    u128,
    unit,
    account,
    bool: table.primitive("Bool"),
    bytes: table.vec(u8),
    bytes32,
    signature,
    anySignature: table.enum("sp_runtime::MultiSignature", {
      Ed25519: [0, signature],
      Sr25519: [1, signature],
      Ecdsa: [2, table.array(u8, 65)],
    }),
    dispatchError: table.enum("sp_runtime::DispatchError", { Aborted: [0], Module: [3, module] }),
    pays: table.enum("frame_support::dispatch::Pays", { Yes: [0], No: [1] }),
    amount: table.compact(u128),
    hash: table.struct("primitive_types::H256", bytes32),
    address: table.enum(
      "sp_runtime::multiaddress::MultiAddress",
      { Id: [0, account] },
      addressParams,
    ),
    weight: table.struct("sp_weights::weight_v2::Weight", {
      ref_time: table.compact(u64),
      proof_size: table.compact(u64),
    }),
    dispatchClass: table.enum("frame_support::dispatch::DispatchClass", {
      Normal: [0],
      Operational: [1],
      Mandatory: [2],
    }),
    call: table.enum("tessera_runtime::RuntimeCall", {}),
    event: table.enum("tessera_runtime::RuntimeEvent", {}),
  };
}

export function plain(name: string, type: TypeId): object {
  return { name, modifier: "Optional", type: { Plain: type }, fallback: "0x00" };
}

export function map(name: string, hashers: string | string[], key: TypeId, value: TypeId): object {
  return { ...plain(name, value), type: { Map: { hashers: [hashers].flat(), key, value } } };
}

export function zerosIfAbsent(item: object, size: number): object {
  return { ...item, modifier: "Default", fallback: u8aToHex(new Uint8Array(size)) };
}

export function constant(name: string, type: TypeId, value: number, bitLength: number): object {
  return { name, type, value: u8aToHex(bnToU8a(value, { bitLength })) };
}
