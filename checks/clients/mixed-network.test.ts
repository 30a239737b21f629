import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { refusesItsFolderToOthers, verifiesAndRebuilds } from "./disks.js";
import { programOf } from "./genesis.js";
import { Network } from "./network.js";
import { connect, payNewAccount, QUOTE_BLOCKS, sendUntilFinal } from "./payments.js";
import { PROBES } from "./probes.js";
import { CURRENT_VERSION, program } from "./repository.js";
import { eventually } from "./shell.js";
import { account, person, soleCouncillor } from "./wallet.js";

/** Blocks in which the upgrade's transaction must be included. */
const NOTICE = 12;

const [alice, bob, carol] = ["alice", "bob", "carol"].map(person);

test(
  "polkadot.js pays through Kestrel, before and after an upgrade",
  { timeout: 600_000 },
  async (t) => {
    // A quorum is three, so nothing is finalized unless both clients agree.
    const network = await Network.start(
      ["kestrel", "kestrel", "ordo", "ordo"],
      [account(alice.id, 10n ** 18n), soleCouncillor(alice), programOf(1)],
    );
    t.after(() => network.stop());
    assert.equal((await network.finalizedHashes(2)).length, 1);

    const api = await connect(t, network.nodes[0]);
    await payNewAccount(api, alice, bob, 1);

    const at = (await api.rpc.chain.getHeader()).number.toNumber() + NOTICE;
    const { dispatchError } = await sendUntilFinal(
      alice,
      api.tx.upgrade.schedule(program(CURRENT_VERSION), at),
    );
    assert.equal(dispatchError, undefined);
    assert.equal((await network.finalizedHashes(at + QUOTE_BLOCKS)).length, 1);

    // The same connection carries on, having been told of the new version.
    const number = await payNewAccount(api, alice, carol, 2);
    assert.equal(api.runtimeVersion.specVersion.toNumber(), CURRENT_VERSION);
    const totals: any = await api.query.transactionPayment.totals();
    assert.ok(totals.inherited.toBigInt() > 0n, "the stored total was migrated");
    assert.equal((await network.finalizedHashes(number)).length, 1);

    for (const index of [1, 2]) {
      const node = network.nodes[index];
      const subject = {
        url: node.url,
        operatorUrl: `ws://${readFileSync(`${node.folder}/data/operator-address`, "utf8").trim()}`,
        pages: node.client === "kestrel" ? `http://127.0.0.1:${node.port + 1}` : undefined,
        seed: person(`validator ${index}`).seed,
        log: () => node.log(),
      };
      await t.test(`${node.client} refuses its folder to others`, () =>
        refusesItsFolderToOthers(node),
      );
      for (const [name, probe] of Object.entries(PROBES)) {
        await t.test(`${node.client} ${name}`, () => probe(subject));
      }
      await t.test(`${node.client} names what it takes, and counts its nonce`, async () => {
        const next = await node.rpc("system_accountNextIndex", alice.id);
        const transfer = await api.tx.balances
          .transferKeepAlive(bob.id, 1)
          .signAsync(alice.pair, { nonce: next });
        assert.equal(
          await node.rpc("author_submitExtrinsic", transfer.toHex()),
          transfer.hash.toHex(),
        );
        assert.equal(await node.rpc("system_accountNextIndex", alice.id), next + 1);
        const isInBlock = async () =>
          (await api.query.system.account<any>(alice.id)).nonce.gtn(next);
        await eventually("the transfer was in a block", isInBlock);
        await network.finalizedHashes((await api.rpc.chain.getHeader()).number.toNumber());
      });
    }
    await t.test("what a killed Kestrel leaves verifies, and rebuilds a node", async () => {
      await network.nodes[1].kill();
      await verifiesAndRebuilds(network.nodes[1]);
    });
  },
);
