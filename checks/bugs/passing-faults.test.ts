// Each read, open, listing and stat of a node's files fails once, at a start or under load, and no
// file is harmed. The node has no peer, so nothing that it throws away can come back.

import assert from "node:assert/strict";
import { mkdirSync, readdirSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { chosenParts } from "../clients/parts.js";
import { call, TSR } from "../attacks/protocol/transactions.js";
import { type Hex, ROOT } from "../clients/repository.js";
import { Code } from "../promises/common/answers.js";
import { command } from "../promises/common/layout.js";
import { hashOf } from "../promises/common/program.js";
import { type Node, Port } from "./harness/node.js";
import { Site } from "./harness/site.js";
import { staged } from "./harness/staging.js";

const CALLS = ["open", "read", "list", "stat"];
const SLOT_MILLIS = 100;

/** By then the first states are pruned, and their events are in a file. */
const OLD_CHAIN = 270;

/** Events are saved so many blocks at a time. */
const BLOCKS_IN_A_FILE = 128;

const BLOCKS_IN_A_ROUND = 10;

/** A node that has just exited gives no code. */
const TRY_AGAIN: unknown[] = [Code.CatchingUp, Code.Behind, undefined];

/** A lone validator, and a customer who keeps paying and asking for old receipts. */
class Shop {
  private readonly paid: Hex[] = [];
  private readonly final: Hex[] = [];

  constructor(
    private readonly site: Site,
    private readonly node: Node,
  ) {}

  payment(payer: number, nonce: number): Hex {
    const { genesis, payers, keys } = this.site;
    return payers[payer].transaction(genesis, nonce, call.transfer(keys[0].id, TSR));
  }

  /** Ends early if the node needs a restart. */
  async tradeFor(blocks: number): Promise<void> {
    let first: number | undefined;
    await staged("the node finalizes blocks, or exits", async () => {
      const status = await this.node.ask("tessera_status");
      if (!this.node.isRunning || (await this.hasStoppedSigning())) return true;
      if (!status?.caughtUp) return false;
      await this.trade();
      first ??= status.finalized.number;
      return status.finalized.number >= first! + blocks;
    });
  }

  private async hasStoppedSigning(): Promise<boolean> {
    const health = fetch(`http://${this.node.host}:${Port.Status}/health`);
    return (await health.then((page) => page.text()).catch(() => "")).includes("not_signing");
  }

  private async trade(): Promise<void> {
    const payment = this.payment(0, this.paid.length);
    if (await this.node.ask("author_submitExtrinsic", payment)) this.paid.push(hashOf(payment));
    const next = this.paid[this.final.length];
    if (next && (await this.node.ask("tessera_receipt", next))?.receipt) this.final.push(next);
    for (const hash of this.final.slice(0, 1)) {
      const { result, error } = await this.node.call("tessera_receipt", [hash]);
      const isDenied = error ? !TRY_AGAIN.includes(error.code) : result && !result.receipt;
      assert.ok(!isDenied, `a final payment got ${JSON.stringify(error ?? result)}`);
    }
  }

  async assertAllRan(): Promise<void> {
    const [payer] = this.site.payers;
    await staged(
      "every accepted payment is final",
      async () => (await this.node.finalizedNonce(payer)) >= this.paid.length,
    );
    for (const hash of this.paid) {
      const answer = await this.node.call("tessera_receipt", [hash]);
      assert.ok(answer.result?.receipt, `a receipt is lost: ${JSON.stringify(answer)}`);
    }
  }
}

/** Gives the words that start a node on the faulty disk, and a way to list the faults so far. */
async function faultyDisk({ home }: Node, calls: string) {
  const [library, met] = [`${home}/../faults.so`, `${home}/../faults-met`];
  const source = `${ROOT}checks/bugs/harness/passing-faults.c`;
  await command("cc", "-shared", "-fPIC", "-o", library, source);
  mkdirSync(met);
  const settings = [`FAULTY_FOLDER=${home}`, `FAULTY_CALLS=${calls}`, `FAULTS_MET=${met}`];
  return { runner: ["env", `LD_PRELOAD=${library}`, ...settings], met: () => readdirSync(met) };
}

async function play(context: TestContext, calls: string): Promise<void> {
  const site = await Site.open({ slotMillis: SLOT_MILLIS });
  const node = site.add("kestrel", { keys: site.keys }).start();
  context.after(() => node.stop());
  const shop = new Shop(site, node);
  await staged("a payment waits", () => node.ask("author_submitExtrinsic", shop.payment(1, 1)));
  await shop.tradeFor(OLD_CHAIN);
  await node.stop("SIGTERM");
  const identity = await node.command("identity");

  // It may refuse a start, exit or stop signing. A round that meets no new fault has had every turn.
  const disk = await faultyDisk(node, calls);
  for (let before = -1; disk.met().length > before; await node.stop()) {
    before = disk.met().length;
    node.start(...disk.runner);
    await shop.tradeFor(BLOCKS_IN_A_ROUND);
    if (disk.met().length === before) await shop.tradeFor(BLOCKS_IN_A_FILE);
  }
  assert.notEqual(disk.met().length, 0, "no call failed");

  await node.start().reach(OLD_CHAIN);
  await shop.tradeFor(BLOCKS_IN_A_ROUND);
  await shop.assertAllRan();
  await staged("the gap is filled", () => node.ask("author_submitExtrinsic", shop.payment(1, 0)));
  await staged("both run", async () => (await node.finalizedNonce(site.payers[1])) === 2);
  assert.equal(await node.command("identity"), identity);
  assert.doesNotMatch(node.log(), /(WARN|ERROR).*(is now untrusted|are lost|is damaged)/);
}

for (const calls of chosenParts(CALLS, (it) => [it])) {
  test(`a node loses nothing, though each ${calls} of its files fails once`, (context) =>
    play(context, calls));
}
