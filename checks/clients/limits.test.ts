// The promises about fuel in runtime/README.md, which only a real, metered host can check.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { hexToU8a, stringToHex, stringToU8a, u8aToHex } from "@polkadot/util";
import { CODE, makeGenesis, programOf } from "./genesis.js";
import { CLIENTS, CURRENT_VERSION, type Hex, program } from "./repository.js";
import { join, repeat, sizeOf, u32, u64, u8 } from "./scale.js";
import { register } from "./stake.js";
import { Outcome, type Receipt, Target } from "./target.js";
import { account, person, soleCouncillor, stored, tx, Wallet } from "./wallet.js";

const { Succeeded, Aborted } = Outcome;
const [validator, alice, bob] = ["validator", "alice", "bob"].map(person);

const range = (count: number) => Array.from({ length: count }, (_, index) => index);

for (const client of CLIENTS) {
  describe(`the program on ${client}`, () => {
    let target: Target;
    let genesisHash: Hex;
    let head: Hex;
    before(() => void (target = new Target(client)));
    after(() => target.close());

    /** Starts a chain, and gives a function that adds a block of Alice's calls to it. */
    async function newChain(...more: [Hex, Hex][]): Promise<(calls: Call[]) => Promise<Receipt[]>> {
      const pairs = [
        account(alice.id, 10n ** 21n),
        soleCouncillor(alice),
        stored("system.reapedNonce", 1, bob.id),
        ...more,
      ];
      const genesis = await makeGenesis([validator], pairs);
      await target.ask("init", { genesis: genesis.file, seeds: [validator.seed] });
      genesisHash = genesis.hash;
      const wallet = new Wallet(genesisHash);
      head = genesis.hash;
      let slot = 0;
      return async (calls) => {
        const built = await target.build(
          head,
          ++slot,
          calls.map((call) => wallet.sign(alice, call)),
        );
        assert.equal(built.receipts.length, calls.length, "every transaction fits the block");
        head = built.hash;
        return built.receipts;
      };
    }

    const outcomesOf = (receipts: Receipt[]) => receipts.map(({ outcome }) => outcome);

    test("compute returns at exactly the fuel, stack and memory limits, and aborts one over", async () => {
      const block = await newChain();
      const { run } = tx.compute;
      const [{ dispatch_fuel: used }] = await block([run(999, 9, 9, 0, 1e7)]);
      const receipts = await block([
        run(999, 9, 9, 0, used),
        run(999, 9, 9, 0, used - 1),
        run(0, 374, 31, 0, 1e7),
        run(0, 353, 51, 0, 1e7),
        run(0, 0, 0, 2 ** 24, 1e7),
        run(0, 0, 0, 2 ** 24 + 1, 1e7),
      ]);
      assert.deepEqual(outcomesOf(receipts), [
        Succeeded,
        Aborted,
        Succeeded,
        Aborted,
        Succeeded,
        Aborted,
      ]);
    });

    test("a block holds 2,000 transfers that each create an account", async () => {
      const block = await newChain();
      const pay = (index: number) =>
        tx.balances.transferKeepAlive(join(u32(index), repeat(7, 28)), 1e9);
      assert.deepEqual(
        new Set(outcomesOf(await block(range(2000).map(pay)))),
        new Set([Succeeded]),
      );
    });

    test("the costliest form of each call fits its limit", async () => {
      const block = await newChain();
      const { put, clearFrom } = tx.store;
      const longest = (last: number) => join(repeat(0xff, 445), u8(last));
      const receipts = await block([
        put(longest(0), repeat(1, 65_536)),
        put("0x", "0x"),
        tx.store.delete(longest(0)),
        tx.utility.batchAll(range(4).map((index) => put(longest(index), "0x"))),
        tx.staking.bond(2n ** 65n),
        tx.staking.bond(2n ** 65n),
        register(genesisHash, { owner: alice, key: person("voting key") }),
        tx.staking.stepDown(),
        tx.staking.unbond(2n ** 65n),
        tx.staking.unbond(2n ** 65n),
        tx.upgrade.schedule(paddedProgram(262_144), 99),
        tx.upgrade.cancel(),
        tx.upgrade.setCouncil(
          2,
          range(16).map((index) => repeat(index, 32)),
        ),
      ]);

      const putAll = (keys: Hex[]) => tx.utility.batchAll(keys.map((key) => put(key, "0x")));
      const thousand = range(100).map((high) =>
        range(10).map((low) => join(u8(1), u8(high), u8(low))),
      );
      const sixtyFour = range(16).map((high) => range(4).map((low) => longest(4 * high + low)));
      receipts.push(...(await block([...thousand, ...sixtyFour].map(putAll))));
      const deletes = thousand.map((keys) =>
        tx.utility.batchAll(keys.map((key) => tx.store.delete(key))),
      );
      receipts.push(
        ...(await block([put("0x", repeat(1, 65_536)), ...deletes, clearFrom("0x", 64)])),
      );

      // It reaps one account and brings another back.
      const otherBlock = await newChain();
      receipts.push(...(await otherBlock([tx.balances.transferAll(bob.id, false)])));
      assert.deepEqual(new Set(outcomesOf(receipts)), new Set([Succeeded]));
    });

    test("a program of 4 MiB is uploaded within its limits, and enacted", async () => {
      const block = await newChain();
      const code = hexToU8a(paddedProgram(2 ** 22));
      code.set(stringToU8a("TSR2"), 4);
      const uploads = range(16).map((index) =>
        tx.upgrade.upload(index, u8aToHex(code.subarray(index << 18, (index + 1) << 18))),
      );
      const receipts = [];
      for (let left = 4; left > 0; left--) receipts.push(...(await block(uploads.splice(0, 4))));
      receipts.push(...(await block([tx.upgrade.scheduleUploaded(code.length, 6)])));
      await block([]);

      assert.deepEqual(new Set(outcomesOf(receipts)), new Set([Succeeded]));
      const { values } = await target.ask("read", { at: head, keys: [CODE] });
      assert.ok(values[0] === u8aToHex(code), "the program was not enacted");
    });

    test("a stuck key is released beside the largest sets within half of its limit", async () => {
      const ids = range(1129).map((index) => join(repeat(7, 28), u32(index)));
      const block = await newChain(
        ...ids.map((id) => stored("staking.keys", { owner: id, freeAt: 2n ** 64n - 1n }, id)),
        stored("staking.validators", ids.slice(0, 1000)),
        stored("staking.elected", ids.slice(128, 1128)),
      );
      const [{ outcome, dispatch_fuel: used }] = await block([tx.staking.release(ids[1128])]);
      assert.equal(outcome, Succeeded);
      assert.ok(used < 100_000_000, `it used ${used}`);
    });

    test("an offender of the largest incident can settle within half of its limit", async () => {
      const [stake, offenders] = [10n ** 15n, 334];
      const incident = { offenders, seats: 1000, staked: BigInt(offenders) * stake };
      const block = await newChain(
        programOf(1),
        stored("staking.incidents", incident, 1),
        stored("staking.richest", Array(offenders).fill(stake), 1),
        stored("staking.stakers", { stake, incident: 1 }, alice.id),
      );
      const [{ outcome, dispatch_fuel: used }] = await block([tx.staking.unbond(stake)]);
      assert.equal(outcome, Succeeded);
      assert.ok(used < 2_000_000, `it used ${used}`);
    });

    test("so can one of three such incidents, and an election can count 32 more in them", async () => {
      const [stake, offenders] = [10n ** 15n, 334];
      const incident = { offenders, seats: 1000, staked: BigInt(offenders) * stake };
      const ids = range(1000).map((index) => join(repeat(7, 28), u32(index)));
      const block = await newChain(
        [stringToHex(":stake"), join(u32(3), u64(4))],
        ...[1, 2, 3, 5, 6].flatMap((id) => [
          stored("staking.incidents", incident, id),
          stored("staking.richest", Array(offenders).fill(stake), id),
        ]),
        ...[alice.id, ...ids].map((id) => stored("staking.stakers", { stake, incident: 2 }, id)),
        stored("staking.lastIncident", 1),
        ...ids.flatMap((id) => [
          account(id, stake, stake),
          stored("staking.keys", { owner: id, seen: 1 }, id),
        ]),
        stored("staking.validators", ids),
      );
      const [{ outcome, dispatch_fuel: used }] = await block([tx.staking.unbond(stake)]);
      assert.equal(outcome, Succeeded);
      assert.ok(used < 2_000_000, `it used ${used}`);
      for (const _ of [2, 3]) await block([]);
    });
  });
}

/** A valid program of exactly this size, made up with a nameless custom section. */
function paddedProgram(size: number): Hex {
  const base = program(CURRENT_VERSION + 1);
  const length = size - sizeOf(base) - 5;
  const leb128 = [0, 7, 14].map((shift) => ((length >> shift) & 0x7f) | 0x80).concat(length >> 21);
  return join(base, u8(0), ...leb128.map(u8), repeat(0, length));
}
