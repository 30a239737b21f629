import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import {
  compactAddLength,
  compactStripLength,
  hexToU8a,
  u8aConcat,
  u8aToBigInt,
  u8aToHex,
} from "@polkadot/util";
import { blake2AsU8a, sr25519PairFromSeed, sr25519Sign } from "@polkadot/util-crypto";
import { alice, author, bob, Chain, MIN, RICH } from "./chain.js";

const ERA_AT = 99;
const NONCE_AT = 100;
const IDENTITY = "01" + "00".repeat(31);
const SMALL_ORDER = [
  IDENTITY,
  "00".repeat(32),
  "00".repeat(31) + "80",
  ...["ec", "ed", "ee"].map((low) => low + "ff".repeat(30) + "7f"),
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
];

function story() {
  const chain = new Chain(alice);
  return { chain, pay: chain.tx.balances.transferKeepAlive(bob.id, MIN) };
}

function feeOf(transaction: Uint8Array): bigint {
  return 150_000_000n + 200_000n * BigInt(transaction.length) + 120n * 800_000n;
}

/** Replaces bytes after the length prefix, and mends the prefix. */
function splice(transaction: Uint8Array, at: number, count: number, ...bytes: number[]) {
  const body = [...compactStripLength(transaction)[1]];
  body.splice(at, count, ...bytes);
  return compactAddLength(Uint8Array.from(body));
}

test("the tip and half of the fee go to the author, and the fuel figures to the events", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(alice, pay, { tip: MIN });
  chain.block([transaction]);
  const fee = feeOf(transaction) + MIN;
  assert.equal(chain.free(alice), RICH - MIN - fee);
  assert.equal(chain.free(author), feeOf(transaction) / 2n + MIN);
  assert.equal(chain.read("transactionPayment.totals").collected.toBigInt(), fee);
  const events = chain.events().map(({ event }) => event);
  assert.deepEqual(
    events.map((event) => event.method),
    [
      "NewAccount",
      "Transfer",
      "TransactionFeePaid",
      "ExtrinsicSuccess",
      "NewAccount",
      "Deposit",
      "FeesBurned",
    ],
  );
  assert.equal(String(events[6].data[0]), String(feeOf(transaction) / 2n));
  assert.deepEqual(events[2].data.slice(1).map(String), [String(fee), String(MIN)]);
  assert.deepEqual(events[3].data.toJSON(), [
    { weight: { refTime: 33, proofSize: 0 }, class: "Normal", paysFee: "Yes" },
    11,
    22,
  ]);
  assert.equal(chain.read("system.lastBlock").beginFuel.toNumber(), 7);
  assert.equal(chain.read("system.number").toNumber(), 1);
});

test("fees too small to create the author's account are burned", () => {
  const { chain, pay } = story();
  chain.send(alice, pay);
  assert.equal(chain.free(author), undefined);
  const { method, data } = chain.events().at(-1)!.event;
  assert.deepEqual(
    [method, String(data[0])],
    ["FeesBurned", String(RICH - MIN - chain.free(alice)!)],
  );
});

test("a block admits only the next nonce, and a pool also later ones", () => {
  const { chain, pay } = story();
  const first = chain.sign(alice, pay);
  chain.block([first]);
  assert.equal(chain.refusal(first), "stale");
  assert.equal(chain.refusal(first, "validate"), "stale");
  const later = chain.sign(alice, pay, { nonce: 2 ** 31, tip: 9n });
  assert.equal(chain.refusal(later), "future");
  const answer = chain.ask("validate", later);
  assert.deepEqual(answer.subarray(0, 33), u8aConcat([0], alice.id));
  const numbers = [33, 41, 49].map((at) => u8aToBigInt(answer.subarray(at, at + 8)));
  assert.deepEqual(numbers, [2n ** 31n, 1n, 8n << 32n]);
});

test("a fee must leave the minimum balance", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(bob, pay);
  assert.equal(chain.refusal(transaction), "account");
  chain.fund(bob, feeOf(transaction) + MIN - 1n);
  assert.equal(chain.refusal(transaction), "fee");
  chain.fund(bob, feeOf(transaction) + MIN);
  assert.equal(chain.refusal(transaction), undefined);
});

test("changing or cutting any byte of a transaction gets it refused, without a trap", () => {
  const { chain, pay } = story();
  const batch = chain.tx.utility.batchAll([
    pay,
    chain.tx.store.put("0x01", "0x" + "ab".repeat(99)),
  ]);
  const transaction = chain.sign(alice, batch);
  assert.equal(chain.refusal(transaction), undefined);
  for (let at = 0; at < transaction.length; at++) {
    for (const flip of [0x01, 0x03, 0xff]) {
      assert.ok(chain.refusal(transaction.with(at, transaction[at] ^ flip)), `byte ${at}`);
    }
    if (at < transaction.length - 2) {
      assert.equal(chain.refusal(splice(transaction, at, Infinity)), "malformed");
    }
  }
});

test("only canonical encodings are admitted", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(alice, pay);
  const paddedZeros = [
    [1, 0],
    [2, 0, 0, 0],
    [3, 0, 0, 0, 0],
    [7, 0, 0, 0, 0x40, 0],
  ];
  for (const padded of paddedZeros) {
    assert.equal(chain.refusal(splice(transaction, NONCE_AT, 1, ...padded)), "malformed");
  }
  assert.equal(chain.refusal(splice(transaction, transaction.length, 0, 0)), "malformed");
  assert.equal(chain.refusal(new Uint8Array()), "malformed");
});

test("each bound admits its limit and refuses one more", () => {
  const { chain, pay } = story();
  const { store, utility, compute } = chain.tx;
  const bytes = (size: number) => "0x" + "00".repeat(size);
  const bounds: [(size: number) => Uint8Array, number, string][] = [
    [(size) => chain.sign(alice, store.put(bytes(size), "")), 446, "malformed"],
    [(size) => chain.sign(alice, store.put("", bytes(size))), 65_536, "malformed"],
    [(size) => chain.sign(alice, store.clearFrom("", size)), 64, "malformed"],
    [(size) => chain.sign(alice, utility.batchAll(Array(size).fill(pay))), 256, "malformed"],
    [(size) => chain.sign(alice, utility.forceBatch(Array(size).fill(pay))), 256, "malformed"],
    [(size) => chain.sign(alice, chain.tx.system.remark(bytes(size))), 65_536, "malformed"],
    [(size) => chain.sign(alice, compute.run(0, 0, 0, 0, size)), 1e9, "fuel"],
    [(size) => chain.sign(alice, pay, { tip: 2n ** 62n - BigInt(1 - size) }), 0, "malformed"],
    [(nonce) => chain.sign(alice, pay, { nonce }), 2 ** 32 - 2, "malformed"],
  ];
  for (const [transaction, limit, reason] of bounds) {
    assert.equal(chain.refusal(transaction(limit), "validate"), undefined);
    assert.equal(chain.refusal(transaction(limit + 1), "validate"), reason);
  }
  const nested = utility.batchAll([utility.batchAll([])]);
  assert.equal(chain.refusal(chain.sign(alice, nested)), "malformed");
});

test("a mortal transaction is good from the block after its birth until its period ends", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(alice, pay, { era: { current: 2, period: 4 } });
  const refusals = [];
  for (let number = 1; number <= 7; number++) {
    refusals.push(chain.refusal(transaction) ?? "good");
    chain.block();
  }
  assert.deepEqual(refusals, ["era", "era", "good", "good", "good", "era", "signature"]);
});

test("a block hash is kept for as long as the longest era", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(alice, pay, { era: { current: 0, period: 4096 } });
  chain.block();
  chain.number = 4094;
  chain.block([transaction]);
  chain.block();
  assert.ok(chain.read("system.blockHash", 0));
  chain.block();
  assert.equal(chain.read("system.blockHash", 0), undefined);
});

test("an sr25519 account can spend", () => {
  const { chain, pay } = story();
  const pair = sr25519PairFromSeed(blake2AsU8a("dave"));
  const dave = {
    id: pair.publicKey,
    sign: (message: Uint8Array) => u8aConcat([1], sr25519Sign(message, pair)),
  };
  chain.fund(dave, RICH);
  assert.deepEqual(chain.send(dave, pay), ["NewAccount", "Transfer"]);
  assert.equal(
    chain.refusal(chain.sign({ ...dave, sign: () => dave.sign(dave.id) }, pay)),
    "signature",
  );
});

test("nobody can spend from an address of small order, though the signature is valid", () => {
  const { chain, pay } = story();
  for (const key of SMALL_ORDER) {
    const anyone = { id: hexToU8a(key), sign: () => hexToU8a("00" + IDENTITY + "00".repeat(32)) };
    chain.fund(anyone, RICH);
    // This host's verifier has no cofactor, so it accepts the signature for one message in eight.
    for (let nonce = 0; nonce < 64; nonce++) {
      assert.equal(chain.refusal(chain.sign(anyone, pay, { nonce }), "validate"), "signature");
    }
  }
});

test("an address that is only near one of small order can spend", () => {
  const { chain, pay } = story();
  const near = SMALL_ORDER.map((key) => hexToU8a(key)).flatMap((key) =>
    [1, 9, 17].map((at) => key.with(at, key[at] ^ 1)),
  );
  for (const id of [...near, hexToU8a("02" + "00".repeat(31)), hexToU8a("ef" + "ff".repeat(31))]) {
    const owner = { id, sign: (message: Uint8Array) => bob.sign(message) };
    chain.fund(owner, RICH);
    assert.equal(chain.ask("admit", chain.sign(owner, pay), { verifies: () => true })[0], 0);
  }
});

test("a block's time is its slot's start", () => {
  const { chain } = story();
  chain.write("system.params", { genesisMillis: 5000, slotMillis: 10 });
  chain.block();
  assert.equal(chain.read("timestamp.now").toNumber(), 6000);
});

test("a block's inherent gives that time, at any size, and nobody can send it", () => {
  const times = [0n, 63n, 64n, 2n ** 30n - 1n, 2n ** 30n, 2n ** 32n, 2n ** 40n, 2n ** 64n - 1n];
  for (const millis of times) {
    const { chain } = story();
    chain.write("system.params", { genesisMillis: millis });
    chain.block();
    const call = chain.tx.timestamp.set(millis);
    assert.deepEqual(chain.begun, u8aConcat("TSRT", chain.unsigned(call)));
    for (const sent of [chain.unsigned(call), chain.sign(alice, call)]) {
      assert.equal(chain.refusal(sent), "malformed");
      assert.equal(chain.refusal(sent, "validate"), "malformed");
    }
  }
});

test("the inherent's verdict follows those of the transactions", () => {
  const { chain, pay } = story();
  chain.block([chain.sign(alice, pay)]);
  const { phase, event } = chain
    .read("system.events")
    .findLast(({ phase }: any) => phase.isApplyExtrinsic);
  assert.equal(phase.asApplyExtrinsic.toNumber(), 1);
  assert.deepEqual(event.data.toJSON(), [
    { weight: { refTime: 0, proofSize: 0 }, class: "Mandatory", paysFee: "No" },
    0,
    0,
  ]);
});

test("each call's limit of fuel is its weight, a reserve for each transfer, and one if it may reap", () => {
  const { chain, pay } = story();
  const { balances, store, staking, upgrade, utility } = chain.tx;
  const leave = balances.transferAllowDeath(bob.id, 1);
  const limits: [Call, number][] = [
    [pay, 1_600_000],
    [balances.transferAll(bob.id, true), 1_600_000],
    [balances.transferAll(bob.id, false), 2_400_000],
    [leave, 2_400_000],
    [utility.batchAll([leave, leave, pay]), 100_000 + 4_800_000 + 800_000],
    [store.put("0x010203", "0x0102"), 2_000_000 + 600 * 9 + 60 * 2],
    [store.clearFrom("0x01", 3), 52_000_000 + 2_000_000 * 3],
    [utility.batchAll([pay, pay]), 100_000 + 3_200_000],
    [staking.stepDown(), 4_000_000],
    [upgrade.schedule("0x0102", 9), 4_000_000 + 300 * 2],
  ];
  for (const [call, limit] of limits) {
    const answer = chain.ask("admit", chain.sign(alice, call));
    assert.equal(u8aToBigInt(answer.subarray(1, 9)), BigInt(limit), call.method);
  }
});

test("a signed call that is unknown, or has a field out of its range, is malformed", () => {
  const { chain, pay } = story();
  const [transferAll, put] = [chain.tx.balances.transferAll, chain.tx.store.put];
  const bent = (call: Call, bytes: Uint8Array) => {
    const [, whole] = compactStripLength(chain.sign(alice, call));
    return compactAddLength(
      u8aConcat(whole.subarray(0, whole.length - call.toU8a().length), bytes),
    );
  };
  const all = transferAll(bob.id, true);
  const empty = put("0x", "0x");
  const huge = chain.tx.upgrade.schedule(u8aToHex(new Uint8Array(262_145)), 9);
  const cases = {
    "an unknown call": bent(all, Uint8Array.of(0xff, 0xff)),
    "a boolean of 2": bent(all, all.toU8a().with(-1, 2)),
    "a length of 2^64": bent(empty, u8aConcat(empty.callIndex, [0, 0x17], new Uint8Array(8), [1])),
    "an amount of 17 bytes": bent(
      pay,
      u8aConcat(pay.callIndex, [0], bob.id, [0x37], new Uint8Array(17).fill(1)),
    ),
    "a program of one byte too many": chain.sign(alice, huge),
  };
  for (const [name, transaction] of Object.entries(cases)) {
    assert.equal(chain.refusal(transaction), "malformed", name);
    assert.equal(chain.ask("admit", transaction)[0], 1, name);
  }
  for (const tip of [1n << 14n, 1n << 30n]) {
    assert.equal(chain.refusal(chain.sign(alice, all, { tip })), undefined);
  }
});

test("a payload is hashed from 257 bytes on, as wallets do", () => {
  const { chain } = story();
  for (let length = 170; length < 190; length++) {
    const put = chain.tx.store.put("0x01", u8aToHex(new Uint8Array(length)));
    assert.equal(chain.refusal(chain.sign(alice, put)), undefined, `${length}`);
  }
});

test("an era has a period from 4 to 4,096, and a phase below it", () => {
  const { chain, pay } = story();
  const mortal = chain.sign(alice, pay, { era: { current: 0, period: 4 } });
  const [, bytes] = compactStripLength(mortal);
  const withEra = (log: number, phase: number) => {
    const era = [(log - 1) | ((phase & 15) << 4), phase >> 4];
    return compactAddLength(u8aConcat(bytes.subarray(0, ERA_AT), era, bytes.subarray(ERA_AT + 2)));
  };
  assert.deepEqual(withEra(2, 0), mortal);
  for (const [log, phase] of [
    [1, 1],
    [13, 0],
    [2, 4],
  ]) {
    assert.equal(chain.refusal(withEra(log, phase)), "malformed", `${log} ${phase}`);
  }
});
