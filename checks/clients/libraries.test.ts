import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { programOf } from "./genesis.js";
import { LIBRARIES, type Library } from "./libraries.js";
import { Network, type Node, OTHER_PRESET } from "./network.js";
import { AMOUNT, connect, FEES, QUOTE_BLOCKS, sendUntilFinal } from "./payments.js";
import { CURRENT_VERSION, type Hex, program } from "./repository.js";
import { sizeOf } from "./scale.js";
import { eventually } from "./shell.js";
import { type Sidecar, startSidecar } from "./sidecar.js";
import {
  account,
  ecdsaPerson,
  type Person,
  person,
  soleCouncillor,
  sr25519Person,
} from "./wallet.js";

/** Blocks in which the upgrade's transaction must be included. */
const NOTICE = 12;
const INDEXER_MILLIS = 120_000;

const councillor = person("councillor");
const sendersOf = (library: string) => [
  person(`${library} by Ed25519`),
  sr25519Person(`${library} by sr25519`),
  ecdsaPerson(`${library} by ECDSA`),
];

/** One byte of such a transfer's signature is free. */
const BY_ECDSA = /^0x.{4}8400.{64}02/;

const feeOf = (transaction: Hex, version: number) =>
  FEES[version](BigInt(sizeOf(transaction) - Number(BY_ECDSA.test(transaction))));

interface Transfer {
  sender: Person;
  recipient: Person;
  block: Hex;
  index: number;
  transaction: Hex;
  fee: bigint;
}

/** One connection of a library, which lasts through the upgrade. */
class User {
  readonly transfers: Transfer[] = [];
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

  async readsVersion2(): Promise<void> {
    assert.ok((await this.library.feesCollected()) > 0n);
  }

  async hearsOf(block: Hex): Promise<void> {
    await eventually(`${this.name} heard that ${block} is final`, async () =>
      this.finalized.has(block),
    );
  }

  private async pays(sender: Person, version: number): Promise<void> {
    const recipient = sr25519Person(`paid by ${sender.id} under version ${version}`);
    const { quoted, charged, block, index } = await this.library.pay(sender, recipient, AMOUNT);

    const { header, extrinsics } = (await this.node.rpc("chain_getBlock", block)).block;
    const fee = feeOf(extrinsics[index], version);
    assert.deepEqual({ quoted, charged }, { quoted: fee, charged: fee });
    assert.equal(await this.node.finalizedHash(Number(header.number)), block);
    await this.hearsOf(block);
    assert.equal(await this.library.balance(recipient), AMOUNT);
    this.transfers.push({ sender, recipient, block, index, transaction: extrinsics[index], fee });
  }
}

async function subsquidIndexes(node: Node, transfers: Transfer[]): Promise<void> {
  const { finalized } = await node.rpc("tessera_status");
  const indexer = fileURLToPath(new URL("indexer.js", import.meta.url));
  const command = [indexer, node.url, String(finalized.number)];
  const { stdout } = await promisify(execFile)(process.execPath, command, {
    timeout: INDEXER_MILLIS,
  });
  const expected = transfers.map(({ block, sender, recipient, fee }) =>
    JSON.stringify({
      block,
      from: sender.id,
      to: recipient.id,
      amount: `${AMOUNT}`,
      fee: `${fee}`,
    }),
  );
  assert.deepEqual(stdout.trim().split("\n").sort(), expected.sort());
}

async function sidecarDescribes(ask: Sidecar, transfer: Transfer): Promise<void> {
  const { sender, recipient, block, index, transaction, fee } = transfer;
  const { extrinsics, finalized } = await ask(`blocks/${block}`);
  const { signature, args, success, events } = extrinsics[index];
  const paid = events.find(({ method }: any) => method.method === "TransactionFeePaid");
  assert.deepEqual(
    [finalized, success, signature.signer.id, args.dest.id, paid.data[1]],
    [true, true, sender.pair.address, recipient.pair.address, `${fee}`],
  );
  const { free } = await ask(`accounts/${recipient.pair.address}/balance-info?at=${block}`);
  assert.equal(free, `${AMOUNT}`);
  const { partialFee } = await ask("transaction/fee-estimate", { tx: transaction });
  assert.equal(partialFee, `${feeOf(transaction, 2)}`, "an estimate is by the program in force");
}

test("client libraries, through Kestrel", { timeout: 600_000, concurrency: true }, async (t) => {
  const funded = [councillor, ...Object.keys(LIBRARIES).flatMap(sendersOf)];
  // A quorum is both, so Ordo must accept whatever the libraries sign.
  const network = await Network.start(
    ["kestrel", "ordo"],
    [...funded.map(({ id }) => account(id, 10n ** 18n)), soleCouncillor(councillor), programOf(1)],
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
      api.tx.upgrade.schedule(program(CURRENT_VERSION), at),
    );
    assert.equal(dispatchError, undefined);
    const firstBirth = await node.finalizedHash(at + QUOTE_BLOCKS * (OTHER_PRESET.pace ?? 1));
    await Promise.all(users.map((user) => user.hearsOf(firstBirth)));
    await allPay(2);
    for (const user of users) {
      await t.test(`${user.name} reads what the upgrade added`, () => user.readsVersion2());
    }

    const transfers = users.flatMap((user) => user.transfers);
    await t.test("a Subsquid processor indexes every transfer, with its fee", () =>
      subsquidIndexes(node, transfers),
    );
    await t.test("Sidecar answers for blocks, balances and fees", async (t) => {
      const ask = await startSidecar(t, node);
      for (const transfer of transfers) {
        await sidecarDescribes(ask, transfer);
      }
    });
  } finally {
    // Last, so that the libraries hang up first and do not try to reconnect.
    t.after(() => network.stop());
  }
});
