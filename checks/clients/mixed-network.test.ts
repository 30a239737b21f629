import assert from "node:assert/strict";
import { test } from "node:test";
import { Network } from "./network.js";
import { connect, payNewAccount, sendUntilFinal } from "./payments.js";
import { program } from "./repository.js";
import { account, person, stored } from "./wallet.js";

/** Blocks in which the upgrade's transaction must be included. */
const NOTICE = 12;

const [alice, bob, carol] = ["alice", "bob", "carol"].map(person);

test(
  "polkadot.js pays through Kestrel, before and after an upgrade",
  { timeout: 300_000 },
  async (t) => {
    // A quorum is three, so nothing is finalized unless both clients agree.
    const network = await Network.start(
      ["kestrel", "kestrel", "ordo", "ordo"],
      [account(alice.id, 10n ** 18n), stored("upgrade.authority", alice.id)],
    );
    t.after(() => network.stop());
    assert.equal((await network.finalizedHashes(2)).length, 1);

    const api = await connect(t, network.nodes[0]);
    await payNewAccount(api, alice, bob, 1);

    const at = (await api.rpc.chain.getHeader()).number.toNumber() + NOTICE;
    const { dispatchError } = await sendUntilFinal(alice, api.tx.upgrade.schedule(program(2), at));
    assert.equal(dispatchError, undefined);
    assert.equal((await network.finalizedHashes(at + 1)).length, 1);

    // The same connection carries on, having been told of the new version.
    const number = await payNewAccount(api, alice, carol, 2);
    assert.equal(api.runtimeVersion.specVersion.toNumber(), 2);
    const totals: any = await api.query.transactionPayment.totals();
    assert.ok(totals.inherited.toBigInt() > 0n, "the stored total was migrated");
    assert.equal((await network.finalizedHashes(number)).length, 1);
  },
);
