// The program's description for clients: runtime metadata, version 14. Paths such as
// `sp_core::crypto::AccountId32` are Polkadot's, because clients recognize types by them.

import { TypeRegistry } from "@polkadot/types";
import { bnToU8a, compactAddLength, stringToU8a, u8aConcat, u8aToHex } from "@polkadot/util";
import { type TypeId, TypeTable, type Variants } from "./types.js";

const METADATA_VERSION = 14;
const TRANSACTION_VERSION = 1;
const STATE_VERSION = 1;

interface Pallet {
  name: string;
  index: number;
  storage?: object[];
  calls?: Variants;
  events?: Variants;
  errors?: Variants;
  constants?: object[];
}

export function runtimeVersion(version: number): Uint8Array {
  const name = compactAddLength(stringToU8a("tessera"));
  const u32 = (value: number) => bnToU8a(value, { bitLength: 32 });
  const noApis = [0];
  return u8aConcat(name, name, u32(1), u32(version), u32(0), noApis, u32(TRANSACTION_VERSION), [
    STATE_VERSION,
  ]);
}

export function metadata(version: number): Uint8Array {
  const table = new TypeTable();
  const types = commonTypes(table);
  const pallets = [
    system(table, types),
    balances(types),
    transactionPayment(table, types, version),
    store(types),
    compute(types),
    utility(table, types),
    staking(table, types),
    upgrade(types),
  ];

  const calls: Variants = {};
  const events: Variants = {};
  const described = pallets.map(({ name, index, storage, constants, ...pallet }) => {
    const path = name === "System" ? "frame_system" : `pallet_${snakeCase(name)}`;
    const declare = (kind: string, variants?: Variants) =>
      variants && { type: table.enum(`${path}::pallet::${kind}`, variants) };
    const call = declare("Call", pallet.calls);
    const event = declare("Event", pallet.events);
    if (call) calls[name] = [index, call.type];
    if (event) events[name] = [index, event.type];
    const errors = declare("Error", pallet.errors);
    const items = storage && { prefix: name, items: storage };
    return { name, index, storage: items, calls: call, events: event, errors, constants };
  });
  table.define(types.call, calls);
  table.define(types.event, events);

  const body = new TypeRegistry().createType("MetadataV14", {
    extrinsic: extrinsic(table, types),
    type: table.struct("tessera_runtime::Runtime", {}),
    pallets: described,
    lookup: { types: table.types },
  });
  return u8aConcat(stringToU8a("meta"), [METADATA_VERSION], body.toU8a());
}

type Common = ReturnType<typeof commonTypes>;

function commonTypes(table: TypeTable) {
  const u8 = table.primitive("U8");
  const u32 = table.primitive("U32");
  const u128 = table.primitive("U128");
  const unit = table.tuple();
  const bytes32 = table.array(u8, 32);
  const account = table.struct("sp_core::crypto::AccountId32", bytes32);
  const addressParams = { AccountId: account, AccountIndex: unit };
  return {
    u8,
    u16: table.primitive("U16"),
    u32,
    u64: table.primitive("U64"),
    u128,
    unit,
    account,
    bool: table.primitive("Bool"),
    bytes: table.vec(u8),
    amount: table.compact(u128),
    hash: table.struct("primitive_types::H256", bytes32),
    address: table.enum(
      "sp_runtime::multiaddress::MultiAddress",
      { Id: [0, account] },
      addressParams,
    ),
    call: table.enum("tessera_runtime::RuntimeCall", {}),
    event: table.enum("tessera_runtime::RuntimeEvent", {}),
  };
}

function extrinsic(table: TypeTable, types: Common): object {
  const { u8, u32, unit, hash, amount, bytes, address, call } = types;
  const eras: Variants = { Immortal: [0] };
  for (let first = 1; first < 256; first++) {
    eras[`Mortal${first}`] = [first, u8];
  }
  const extensions: [string, TypeId, TypeId][] = [
    ["CheckTxVersion", unit, u32],
    ["CheckGenesis", unit, hash],
    ["CheckMortality", table.enum("sp_runtime::generic::era::Era", eras), hash],
    ["CheckNonce", table.compact(u32), unit],
    ["ChargeTransactionPayment", amount, unit],
  ];
  const signature = table.enum("sp_runtime::MultiSignature", { Ed25519: [0, table.array(u8, 64)] });
  const extra = table.tuple(...extensions.map(([, type]) => type));
  const params = { Address: address, Call: call, Signature: signature, Extra: extra };
  return {
    version: 4,
    type: table.struct(
      "sp_runtime::generic::unchecked_extrinsic::UncheckedExtrinsic",
      bytes,
      params,
    ),
    signedExtensions: extensions.map(([identifier, type, additionalSigned]) => ({
      identifier,
      type,
      additionalSigned,
    })),
  };
}

function system(table: TypeTable, types: Common): Pallet {
  const { u8, u32, u64, u128, account, hash, event } = types;
  const data = table.struct("pallet_balances::types::AccountData", {
    free: u128,
    reserved: u128,
    frozen: u128,
    flags: u128,
  });
  const info = table.struct("frame_system::AccountInfo", {
    nonce: u32,
    consumers: u32,
    providers: u32,
    sufficients: u32,
    data,
  });
  const phase = table.enum("frame_system::Phase", { ApplyExtrinsic: [0, u32], Finalization: [1] });
  const record = table.struct(
    "frame_system::EventRecord",
    { phase, event, topics: table.vec(hash) },
    { E: event, T: hash },
  );
  const lastBlock = table.struct("frame_system::LastBlock", {
    slot: u64,
    author: account,
    program_version: u32,
    begin_fuel: u64,
  });
  const fuel = table.struct("frame_system::FuelUsed", { admit_fuel: u64, dispatch_fuel: u64 });
  const module = table.struct("sp_runtime::ModuleError", { index: u8, error: table.array(u8, 4) });
  const error = table.enum("sp_runtime::DispatchError", { Aborted: [0], Module: [3, module] });
  return {
    name: "System",
    index: 0,
    storage: [
      zerosIfAbsent(map("Account", "Blake2_128Concat", account, info), 80),
      map("ReapedNonce", "Blake2_128Concat", account, u32),
      map("BlockHash", "Identity", u32, hash),
      zerosIfAbsent(plain("Number", u32), 4),
      plain("LastBlock", lastBlock),
      zerosIfAbsent(plain("Events", table.vec(record)), 1),
    ],
    events: {
      ExtrinsicSuccess: [0, { dispatch_info: fuel }],
      ExtrinsicFailed: [1, { dispatch_error: error, dispatch_info: fuel }],
      CodeUpdated: [2],
      NewAccount: [3, { account }],
      KilledAccount: [4, { account }],
    },
    constants: [
      constant("BlockHashCount", u32, 4096, 32),
      constant("SS58Prefix", types.u16, 42, 16),
    ],
  };
}

function balances({ u128, bool, account, address, amount }: Common): Pallet {
  return {
    name: "Balances",
    index: 1,
    calls: {
      transfer_allow_death: [0, { dest: address, value: amount }],
      transfer_keep_alive: [3, { dest: address, value: amount }],
      transfer_all: [4, { dest: address, keep_alive: bool }],
    },
    events: {
      DustLost: [1, { account, amount: u128 }],
      Transfer: [2, { from: account, to: account, amount: u128 }],
      Deposit: [7, { who: account, amount: u128 }],
    },
    errors: { InsufficientBalance: [2], ExistentialDeposit: [3], Expendability: [4] },
    constants: [constant("ExistentialDeposit", u128, 1e9, 128)],
  };
}

function transactionPayment(table: TypeTable, { u128, account }: Common, version: number): Pallet {
  const totals = table.struct("pallet_transaction_payment::Totals", {
    inherited: u128,
    collected: u128,
  });
  return {
    name: "TransactionPayment",
    index: 2,
    storage: [
      version === 1
        ? zerosIfAbsent(plain("Total", u128), 16)
        : zerosIfAbsent(plain("Totals", totals), 32),
    ],
    events: { TransactionFeePaid: [0, { who: account, actual_fee: u128, tip: u128 }] },
  };
}

// Metadata cannot describe a key with no length, so `Store.Data` is read by raw key.
function store({ u32, bytes, account }: Common): Pallet {
  return {
    name: "Store",
    index: 3,
    calls: {
      put: [0, { key: bytes, value: bytes }],
      delete: [1, { key: bytes }],
      clear_prefix: [2, { prefix: bytes, count: u32 }],
    },
    events: { Cleared: [0, { owner: account, count: u32 }] },
  };
}

function compute({ u16, u32, u64 }: Common): Pallet {
  return {
    name: "Compute",
    index: 4,
    calls: { run: [0, { loops: u32, depth: u16, wide_depth: u16, memory: u32, fuel: u32 }] },
    events: { Computed: [0, { x: u64 }] },
  };
}

function utility(table: TypeTable, { call }: Common): Pallet {
  return {
    name: "Utility",
    index: 5,
    calls: { batch_all: [2, { calls: table.vec(call) }] },
    events: { BatchCompleted: [1] },
  };
}

function staking(table: TypeTable, { u8, u32, u128, unit, account, amount }: Common): Pallet {
  return {
    name: "Staking",
    index: 6,
    storage: [
      map("Ranking", "Identity", table.array(u8, 48), unit),
      zerosIfAbsent(plain("Validators", table.vec(account)), 1),
      zerosIfAbsent(plain("ValidatorCount", u32), 4),
      zerosIfAbsent(plain("EpochLength", u32), 4),
    ],
    calls: { bond: [0, { value: amount }], unbond: [1, { value: amount }] },
    events: {
      Bonded: [0, { stash: account, amount: u128 }],
      Unbonded: [1, { stash: account, amount: u128 }],
      NewValidators: [2, { count: u32 }],
    },
    errors: { NotBonded: [0], StakeTooSmall: [1] },
    constants: [constant("MinStake", u128, 1e12, 128)],
  };
}

function upgrade({ u32, bytes, account }: Common): Pallet {
  return {
    name: "Upgrade",
    index: 7,
    storage: [plain("Authority", account), plain("At", u32)],
    calls: { schedule: [0, { code: bytes, at: u32 }] },
    events: { Scheduled: [0, { at: u32 }] },
    errors: { NotAuthorized: [0], TooEarly: [1] },
  };
}

function plain(name: string, type: TypeId): object {
  return { name, modifier: "Optional", type: { Plain: type }, fallback: "0x00" };
}

function map(name: string, hasher: string, key: TypeId, value: TypeId): object {
  return { ...plain(name, value), type: { Map: { hashers: [hasher], key, value } } };
}

function zerosIfAbsent(item: object, size: number): object {
  return { ...item, modifier: "Default", fallback: u8aToHex(new Uint8Array(size)) };
}

function constant(name: string, type: TypeId, value: number, bitLength: number): object {
  return { name, type, value: u8aToHex(bnToU8a(value, { bitLength })) };
}

function snakeCase(name: string): string {
  return name.replace(/(?<=.)[A-Z]/g, "_$&").toLowerCase();
}
