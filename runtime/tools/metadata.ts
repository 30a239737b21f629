// The program's description for clients: runtime metadata, in formats 14 and 15. Paths such as
// `sp_core::crypto::AccountId32` are Polkadot's, because clients recognize types by them.

import { TypeRegistry } from "@polkadot/types";
import {
  bnToU8a,
  compactAddLength,
  compactToU8a,
  stringToU8a,
  u8aConcat,
  u8aToHex,
} from "@polkadot/util";
import { describeApis, listedApis } from "./apis.js";
import {
  type Common,
  commonTypes,
  constant,
  map,
  type Pallet,
  plain,
  zerosIfAbsent,
} from "./pallet.js";
import { type TypeId, TypeTable, type Variants } from "./types.js";
import type { Edition } from "./version.js";
import { metaTx, multisig, utility } from "./wrappers.js";

const TRANSACTION_VERSION = 1;
const STATE_VERSION = 1;

export function runtimeVersion(version: number): Uint8Array {
  const name = compactAddLength(stringToU8a("tessera"));
  const u32 = (value: number) => bnToU8a(value, { bitLength: 32 });
  const apis = u8aConcat(compactToU8a(listedApis().length), ...listedApis());
  return u8aConcat(name, name, u32(1), u32(version), u32(0), apis, u32(TRANSACTION_VERSION), [
    STATE_VERSION,
  ]);
}

export function metadata(edition: Edition, format: 14 | 15): Uint8Array {
  const table = new TypeTable();
  const types = commonTypes(table);
  const pallets = [
    system(table, types, edition.version),
    balances(table, types),
    transactionPayment(table, types),
    store(table, types),
    ...(edition.forTests ? [compute(types)] : []),
    utility(table, types),
    staking(table, types),
    upgrade(table, types),
    reports(table, types),
    timestamp(table, types),
    authorship(types),
    multisig(table, types),
    metaTx(table, types),
  ];

  const calls: Variants = {};
  const events: Variants = {};
  const errors: Variants = {};
  const described = pallets.map(({ name, index, storage, constants, ...pallet }) => {
    const path = name === "System" ? "frame_system" : `pallet_${snakeCase(name)}`;
    const declare = (kind: string, variants?: Variants) =>
      variants && { type: table.enum(`${path}::pallet::${kind}`, variants) };
    const call = declare("Call", pallet.calls);
    const event = declare("Event", pallet.events);
    if (call) calls[name] = [index, call.type];
    if (event) events[name] = [index, event.type];
    const error = declare("Error", pallet.errors);
    if (error) errors[name] = [index, error.type];
    const items = storage && { prefix: name, items: storage };
    return { name, index, storage: items, calls: call, events: event, errors: error, constants };
  });
  table.define(types.call, calls);
  table.define(types.event, events);

  const signed = extrinsic(table, types);
  const onlyIn15 = () => ({
    apis: describeApis(table, { ...types, extrinsic: signed.type }),
    outerEnums: {
      callType: types.call,
      eventType: types.event,
      errorType: table.enum("tessera_runtime::RuntimeError", errors),
    },
  });
  const body = new TypeRegistry().createType(`MetadataV${format}`, {
    ...(format === 15 && onlyIn15()),
    extrinsic: signed,
    type: table.struct("tessera_runtime::Runtime", {}),
    pallets: described,
    lookup: { types: table.types },
  });
  return u8aConcat(stringToU8a("meta"), [format], body.toU8a());
}

/** Format 14 names the extrinsic's type, and format 15 the types of its parts. */
function extrinsic(table: TypeTable, types: Common) {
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
  const signature = types.anySignature;
  const extra = table.tuple(...extensions.map(([, type]) => type));
  const params = { Address: address, Call: call, Signature: signature, Extra: extra };
  return {
    version: 4,
    type: table.struct(
      "sp_runtime::generic::unchecked_extrinsic::UncheckedExtrinsic",
      bytes,
      params,
    ),
    addressType: address,
    callType: call,
    signatureType: signature,
    extraType: extra,
    signedExtensions: extensions.map(([identifier, type, additionalSigned]) => ({
      identifier,
      type,
      additionalSigned,
    })),
  };
}

function system(table: TypeTable, types: Common, version: number): Pallet {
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
  const phase = table.enum("frame_system::Phase", {
    ApplyExtrinsic: [0, u32],
    Finalization: [1],
    Initialization: [2],
  });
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
  const params = table.struct("frame_system::Params", {
    genesis_millis: u64,
    slot_millis: u32,
    ranks: u8,
    max_transactions: u32,
    max_body_bytes: u32,
    begin_fuel: u64,
    admit_fuel: u64,
    end_fuel: u64,
    block_fuel: u64,
  });
  const dispatchInfo = table.struct("frame_support::dispatch::DispatchInfo", {
    weight: types.weight,
    class: types.dispatchClass,
    pays_fee: types.pays,
  });
  const fuel = { dispatch_info: dispatchInfo, admit_fuel: u64, dispatch_fuel: u64 };
  const text = table.primitive("Str");
  const versionType = table.struct("sp_version::RuntimeVersion", {
    spec_name: text,
    impl_name: text,
    authoring_version: u32,
    spec_version: u32,
    impl_version: u32,
    apis: table.vec(table.tuple(table.array(u8, 8), u32)),
    transaction_version: u32,
    system_version: u8,
  });
  const digest = table.struct("sp_runtime::generic::digest::Digest", {
    logs: table.vec(digestItem(table, types)),
  });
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
      map("MoreEvents", "Identity", u32, table.vec(record)),
      zerosIfAbsent(plain("EventPages", u32), 4),
      plain("Params", params),
      plain("Pace", u32),
      // Never written. Clients take the type of a header's digest from it.
      zerosIfAbsent(plain("Digest", digest), 1),
    ],
    calls: {
      remark: [0, { remark: types.bytes }],
      remark_with_event: [7, { remark: types.bytes }],
    },
    events: {
      ExtrinsicSuccess: [0, fuel],
      ExtrinsicFailed: [1, { dispatch_error: types.dispatchError, ...fuel }],
      CodeUpdated: [2],
      NewAccount: [3, { account }],
      KilledAccount: [4, { account }],
      Remarked: [5, { sender: account, hash }],
    },
    constants: [
      constant("BlockHashCount", u32, 4096, 32),
      constant("SS58Prefix", types.u16, 42, 16),
      { name: "Version", type: versionType, value: u8aToHex(runtimeVersion(version)) },
    ],
  };
}

function digestItem(table: TypeTable, { u8, bytes }: Common): TypeId {
  const tagged = [table.array(u8, 4), bytes];
  return table.enum("sp_runtime::generic::digest::DigestItem", {
    Consensus: [4, tagged],
    Seal: [5, tagged],
    PreRuntime: [6, tagged],
    RuntimeEnvironmentUpdated: [8],
  });
}

function balances(table: TypeTable, types: Common): Pallet {
  const { u8, u128, bool, bytes, account, address, amount } = types;
  const holds = (name: string, type: string) => {
    const hold = table.struct(`pallet_balances::types::${type}`, {
      id: table.array(u8, 8),
      amount: u128,
    });
    return zerosIfAbsent(map(name, "Blake2_128Concat", account, table.vec(hold)), 1);
  };
  return {
    name: "Balances",
    index: 1,
    storage: [
      zerosIfAbsent(plain("TotalIssuance", u128), 16),
      plain("Census", table.struct("pallet_balances::Census", { sum: u128, last_key: bytes })),
      // Never written. Wallets ask for them before they show a balance.
      holds("Locks", "BalanceLock"),
      holds("Reserves", "ReserveData"),
    ],
    calls: {
      transfer_allow_death: [0, { dest: address, value: amount }],
      transfer_keep_alive: [3, { dest: address, value: amount }],
      transfer_all: [4, { dest: address, keep_alive: bool }],
    },
    events: {
      DustLost: [1, { account, amount: u128 }],
      Transfer: [2, { from: account, to: account, amount: u128 }],
      Reserved: [4, { who: account, amount: u128 }],
      Unreserved: [5, { who: account, amount: u128 }],
      Deposit: [7, { who: account, amount: u128 }],
      Referenced: [128, { from: account, to: account, amount: u128, reference: bytes }],
    },
    errors: { InsufficientBalance: [2], ExistentialDeposit: [3], Expendability: [4] },
    constants: [constant("ExistentialDeposit", u128, 1e9, 128)],
  };
}

function transactionPayment(table: TypeTable, { u32, u128, account }: Common): Pallet {
  const totals = table.struct("pallet_transaction_payment::Totals", {
    inherited: u128,
    collected: u128,
  });
  const price = table.struct("pallet_transaction_payment::Price", { step: u32, changes: u32 });
  return {
    name: "TransactionPayment",
    index: 2,
    storage: [
      zerosIfAbsent(plain("Totals", totals), 32),
      plain("Multiplier", u32),
      zerosIfAbsent(plain("Pressure", table.primitive("I32")), 4),
      zerosIfAbsent(map("Prices", "Identity", u32, price), 8),
      zerosIfAbsent(plain("OldFeesUntil", u32), 4),
    ],
    events: {
      TransactionFeePaid: [0, { who: account, actual_fee: u128, tip: u128 }],
      FeesBurned: [1, { amount: u128 }],
    },
  };
}

function store(table: TypeTable, { u32, u128, bytes, account }: Common): Pallet {
  return {
    name: "Store",
    index: 3,
    storage: [map("Data", ["Identity", "Identity"], table.tuple(account, bytes), bytes)],
    constants: [constant("DepositPerByte", u128, 1e6, 128)],
    calls: {
      put: [0, { key: bytes, value: bytes }],
      delete: [1, { key: bytes }],
      clear_from: [2, { start: bytes, count: u32 }],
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

function staking(table: TypeTable, types: Common): Pallet {
  const { u32, u64, u128, bool, unit, account, hash, amount, signature } = types;
  const staker = table.struct("pallet_staking::Staker", {
    stake: u128,
    slashed: u128,
    key: account,
    free_at: u64,
    incident: u32,
    seated: bool,
  });
  const key = table.struct("pallet_staking::VotingKey", {
    owner: account,
    seen: u32,
    since: u32,
    free_at: u64,
  });
  const incident = table.struct("pallet_staking::Incident", {
    last_slot: u64,
    offenders: u32,
    seats: u32,
    staked: u128,
  });
  const keys = (name: string) => zerosIfAbsent(plain(name, table.vec(account)), 1);
  return {
    name: "Staking",
    index: 6,
    storage: [
      map("Stakers", "Blake2_128Concat", account, staker),
      map("Keys", "Blake2_128Concat", account, key),
      zerosIfAbsent(plain("Queue", table.vec(table.tuple(u128, account))), 1),
      keys("Validators"),
      keys("Elected"),
      plain("EpochBlocks", u32),
      zerosIfAbsent(plain("ValidatorCount", u32), 4),
      plain("MinStake", u128),
      plain("Stalled", unit),
      plain("Seed", hash),
      plain("Mix", hash),
      map("Incidents", "Identity", u32, incident),
      zerosIfAbsent(map("Richest", "Identity", u32, table.vec(u128)), 1),
      zerosIfAbsent(plain("LastIncident", u32), 4),
      zerosIfAbsent(plain("Paused", u64), 8),
    ],
    calls: {
      bond: [0, { value: amount }],
      unbond: [1, { value: amount }],
      register: [2, { key: account, proof: signature }],
      step_down: [3],
      release: [4, { key: account }],
    },
    events: {
      Bonded: [0, { stash: account, amount: u128 }],
      Unbonded: [1, { stash: account, amount: u128 }],
      NewValidators: [2, { count: u32 }],
      Registered: [3, { stash: account, key: account }],
      SteppedDown: [4, { stash: account }],
      Evicted: [5, { count: u32 }],
      Offended: [6, { stash: account, key: account }],
      Slashed: [7, { stash: account, amount: u128 }],
    },
    errors: {
      Locked: [0],
      StakeTooSmall: [1],
      KeyTaken: [2],
      BadProof: [3],
      NoKey: [4],
      Ejected: [5],
      NotStuck: [6],
    },
    constants: [constant("MinBond", u128, 1e12, 128)],
  };
}

function upgrade(table: TypeTable, { u8, u32, bytes, account, hash }: Common): Pallet {
  const council = { threshold: u32, members: table.vec(account) };
  return {
    name: "Upgrade",
    index: 7,
    storage: [
      plain("Council", table.struct("pallet_upgrade::Council", council)),
      zerosIfAbsent(plain("Notice", u32), 4),
      map("Approvals", "Blake2_128Concat", account, hash),
      plain("At", u32),
      zerosIfAbsent(plain("HighestVersion", u32), 4),
      map("Chunks", "Identity", u8, bytes),
    ],
    calls: {
      schedule: [0, { code: bytes, at: u32 }],
      approve: [1, { proposal: hash }],
      cancel: [2],
      set_council: [3, council],
      upload: [4, { index: u8, chunk: bytes }],
      schedule_uploaded: [5, { length: u32, at: u32 }],
    },
    events: {
      Scheduled: [0, { at: u32 }],
      Approved: [1, { member: account, proposal: hash }],
      Cancelled: [2],
      NewCouncil: [3],
    },
    errors: {
      NotAuthorized: [0],
      TooEarly: [1],
      BadCouncil: [2],
      NotNewer: [3],
      NoMetadata: [4],
      NotScheduled: [5],
      NotUploaded: [6],
      TooLarge: [7],
    },
  };
}

function reports(
  table: TypeTable,
  { u8, u32, u64, bytes, account, hash, signature }: Common,
): Pallet {
  const vote = table.struct("pallet_reports::Vote", {
    kind: u8,
    target_hash: hash,
    target_number: u32,
    round: u64,
    set_id: u64,
    key: account,
    signature,
  });
  return {
    name: "Reports",
    index: 8,
    calls: {
      presence: [0, { key: account, number: u32, signature }],
      two_votes: [1, { first: vote, first_target: bytes, second: vote, second_target: bytes }],
      two_seals: [2, { key: account, first: bytes, second: bytes }],
    },
  };
}

function timestamp(table: TypeTable, { u64 }: Common): Pallet {
  return {
    name: "Timestamp",
    index: 9,
    storage: [zerosIfAbsent(plain("Now", u64), 8)],
    // Only ever a block's inherent. As a transaction it is refused.
    calls: { set: [0, { now: table.compact(u64) }] },
  };
}

function authorship({ account }: Common): Pallet {
  return {
    name: "Authorship",
    index: 10,
    storage: [plain("Author", account)],
    events: { Authored: [0, { author: account, key: account }] },
  };
}

function snakeCase(name: string): string {
  return name.replace(/(?<=.)[A-Z]/g, "_$&").toLowerCase();
}
