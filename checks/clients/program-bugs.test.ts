// The open bugs of version 6 of the program. Both clients run the same bytes, so one shows them.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hexToU8a, stringToU8a, u8aConcat, u8aToHex } from "@polkadot/util";
import { blake2AsHex, blake2AsU8a, createKeyMulti } from "@polkadot/util-crypto";
import { call, Signer, TSR } from "../attacks/protocol/transactions.js";
import { CODE, makeGenesis, programOf } from "./genesis.js";
import { CURRENT_VERSION, type Hex, program } from "./repository.js";
import { Outcome, Target } from "./target.js";
import { account, keyOf, person, soleCouncillor, tx, valueOf, Wallet } from "./wallet.js";

const CHUNK_BYTES = 262_144;
const [author, member, stranger] = ["author", "member", "stranger"].map(person);

async function newChain(t: TestContext, more: [Hex, Hex][] = []) {
  const target = new Target("kestrel");
  t.after(() => target.close());
  const funds = [member, stranger].map(({ id }) => account(id, 10n ** 6n * TSR));
  const genesis = await makeGenesis([author], [...funds, soleCouncillor(member), ...more]);
  await target.ask("init", { genesis: genesis.file, seeds: [author.seed] });
  let [head, slot] = [genesis.hash, 0];
  return {
    genesis: genesis.hash,
    wallet: new Wallet(genesis.hash),
    target,
    read: async (key: Hex): Promise<Hex> =>
      (await target.ask("read", { at: head, keys: [key] })).values[0],
    /** It throws no assertion, so a block that goes wrong here is never an expected failure. */
    async add(transactions: Hex[], outcome: Outcome | "any" = Outcome.Succeeded) {
      const request = { parent: head, slot: ++slot, rank: 0, transactions, trace: true };
      const built = await target.ask("build", request);
      const ran = (built.receipts ?? []).filter((it: any) => [it.outcome, "any"].includes(outcome));
      if (ran.length !== transactions.length) throw new Error(`block ${slot} is not as planned`);
      head = built.hash ?? head;
      return built;
    },
  };
}

test(
  "a multisig's timepoint names the transaction that opened it",
  { todo: "known bug multisig-timepoint-names-wrong-transaction: another transaction is named" },
  async (t) => {
    const { add, read, wallet } = await newChain(t);
    const payment = tx.balances.transferKeepAlive(author.id, TSR);
    const opening = tx.multisig.asMulti(2, [stranger.id], null, payment, {});
    await add([payment, opening].map((each) => wallet.sign(member, each)));

    const key = keyOf(
      "multisig.multisigs",
      createKeyMulti([member.id, stranger.id], 2),
      payment.hash,
    );
    const { when } = valueOf("multisig.multisigs", await read(key));
    assert.equal(when.index.toNumber(), 1, "another transaction is named");
  },
);

test(
  "no number of emptied accounts cancels an upgrade",
  { todo: "known bug emptied-accounts-cancel-upgrade: the upgrade was cancelled" },
  async (t) => {
    const signers = Array.from(
      { length: 11_000 },
      (_, index) => new Signer(blake2AsHex(`${index}`)),
    );
    // The census begins with the lowest keys.
    const emptied = signers.filter(({ id }) => blake2AsU8a(id, 128)[0] < 48).slice(0, 1800);
    const funded = [...emptied, ...signers.slice(-1000)].map(({ id }) => account(id, TSR / 100n));
    const { add, read, wallet, genesis } = await newChain(t, [programOf(5), ...funded]);
    await add([wallet.sign(member, tx.upgrade.schedule(program(CURRENT_VERSION), 3))]);
    await add([]);

    await add(emptied.map((each) => each.transaction(genesis, 0, call.transferAll(stranger.id))));

    assert.ok((await read(CODE)) === program(CURRENT_VERSION), "the upgrade was cancelled");
  },
);

test(
  "a stranger's call needs nothing that a node of 0.2.0 lacks",
  { todo: "known bug stranger-stops-earlier-nodes: it calls set_code" },
  async (t) => {
    const { add, wallet } = await newChain(t);
    await add([wallet.sign(member, tx.upgrade.upload(0, "0x00"))]);

    const schedule = wallet.sign(stranger, tx.upgrade.scheduleUploaded(1, 0));
    const { calls } = await add([schedule], Outcome.Failed);

    const names: string[] = calls.flatMap(({ host }: any) => host.map(({ name }: any) => name));
    assert.ok(!names.some((name) => name.includes("set_code")), "it calls set_code");
  },
);

/** A later version of 4 MiB, with so many empty sections before the one that has its version. */
function padded(emptySections: number): Uint8Array {
  const code = hexToU8a(program(CURRENT_VERSION + 1));
  const sections: Uint8Array[] = [];
  for (let at = 8; at < code.length;) {
    const start = at++;
    let [size, shift] = [0, 0];
    do [size, shift] = [size | ((code[at] & 127) << shift), shift + 7];
    while (code[at++] & 128);
    sections.push(code.subarray(start, (at += size)));
  }
  const isVersion = (it: Uint8Array) => Buffer.from(it.subarray(0, 24)).includes("runtime_version");
  const empty = Buffer.alloc(3 * emptySections, Buffer.of(0, 1, 0));
  const rest = 2 ** 22 - code.length - empty.length - 5;
  const length = [0, 7, 14, 21].map((shift) => ((rest >> shift) & 127) | (shift < 21 ? 128 : 0));
  return u8aConcat(
    stringToU8a("\0asmTSR2"),
    ...sections.filter((it) => !isVersion(it)),
    [0, ...length],
    new Uint8Array(rest),
    empty,
    ...sections.filter(isVersion),
  );
}

test(
  "a program that could be scheduled does not halt its own block",
  { todo: "known bug many-sections-halt-enacting-block: the chain has halted" },
  async (t) => {
    const { add, wallet } = await newChain(t);
    const code = padded(260_000);
    const chunks = code.length / CHUNK_BYTES;
    for (let index = 0; index < chunks; index++) {
      const chunk = u8aToHex(code.subarray(index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES));
      await add([wallet.sign(member, tx.upgrade.upload(index, chunk))]);
    }
    await add([wallet.sign(member, tx.upgrade.scheduleUploaded(code.length, chunks + 3))], "any");
    await add([]);

    assert.equal((await add([])).verdict, "valid", "the chain has halted");
  },
);
