import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { hexToU8a } from "@polkadot/util";
import { LIBRARIES, type Library } from "./libraries.js";
import { Network, type Node } from "./network.js";
import { AMOUNT, connect, FEES, sendUntilFinal } from "./payments.js";
import { type Hex, program } from "./repository.js";
import { eventually } from "./shell.js";
import { account, type Person, person, soleCouncillor, sr25519Person } from "./wallet.js";

/** Blocks in which the upgrade's transaction must be included. */
const NOTICE = 12;
const INDEXER_MILLIS = 120_000;

const councillor = person("councillor");
const sendersOf = (library: string) => [
  person(`${library} by Ed25519`),
  sr25519Person(`${library} by sr25519`),
];

/** One connection of a library, which lasts through the upgrade. */
class User {
  /** What it has paid, in the form of the indexer's lines. */
  readonly transfers: string[] = [];
  private readonly finalized = new Set<Hex>();

  constructor(
    readonly name: string,
    private readonly library: Library,
    private readonly node: Node,
  ) {
    library.onFinalized((hash) => this.finalized.add(hash));
  }

  async paysByEachScheme(version: number): Promise<void> {
    await Promise.all(sendersOf(this.name).map((sender) => this.pays(sender, version)));
  }

  private async pays(sender: Person, version: number): Promise<void> {
    const recipient = sr25519Person(`paid by ${sender.id} under version ${version}`);
    const { quoted, charged, block, index } = await this.library.pay(sender, recipient, AMOUNT);

    const { header, extrinsics } = (await this.node.rpc("chain_getBlock", block)).block;
    const fee = FEES[version](BigInt(hexToU8a(extrinsics[index]).length));
    assert.deepEqual({ quoted, charged }, { quoted: fee, charged: fee });
    assert.equal(await this.node.finalizedHash(Number(header.number)), block);
    await eventually(`${this.name} heard that ${block} is final`, async () =>
      this.finalized.has(block),
    );
    assert.equal(await this.library.balance(recipient), AMOUNT);
    const transfer = {
      block,
      from: sender.id,
      to: recipient.id,
      amount: `${AMOUNT}`,
      fee: `${fee}`,
    };
    this.transfers.push(JSON.stringify(transfer));
  }
}

async function indexedTransfers(node: Node): Promise<string[]> {
  const { finalized } = await node.rpc("tessera_status");
  const indexer = fileURLToPath(new URL("indexer.js", import.meta.url));
  const command = [indexer, node.url, String(finalized.number)];
  const { stdout } = await promisify(execFile)(process.execPath, command, {
    timeout: INDEXER_MILLIS,
  });
  return stdout.trim().split("\n");
}

test("client libraries, through Kestrel", { timeout: 600_000, concurrency: true }, async (t) => {
  const funded = [councillor, ...Object.keys(LIBRARIES).flatMap(sendersOf)];
  // A quorum is both, so Ordo must accept whatever the libraries sign.
  const network = await Network.start(
    ["kestrel", "ordo"],
    [...funded.map(({ id }) => account(id, 10n ** 18n)), soleCouncillor(councillor)],
  );
  const [node] = network.nodes;
  try {
    await node.finalizedHash(2);
    const users = await Promise.all(
      Object.entries(LIBRARIES).map(
        async ([name, open]) => new User(name, await open(t, node), node),
      ),
    );
    const allPay = (version: number) =>
      Promise.all(
        users.map((user) =>
          t.test(`${user.name} quotes, pays and follows finality under version ${version}`, () =>
            user.paysByEachScheme(version),
          ),
        ),
      );

    await allPay(1);
    const api = await connect(t, node);
    const at = (await api.rpc.chain.getHeader()).number.toNumber() + NOTICE;
    const { dispatchError } = await sendUntilFinal(
      councillor,
      api.tx.upgrade.schedule(program(2), at),
    );
    assert.equal(dispatchError, undefined);
    await node.finalizedHash(at + 1);
    await allPay(2);
    await t.test("a Subsquid processor indexes every transfer, with its fee", async () => {
      const paid = users.flatMap(({ transfers }) => transfers);
      assert.deepEqual((await indexedTransfers(node)).sort(), paid.sort());
    });
  } finally {
    // Last, so that the libraries hang up first and do not try to reconnect.
    t.after(() => network.stop());
  }
});
