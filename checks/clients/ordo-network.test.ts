import assert from "node:assert/strict";
import { test } from "node:test";
import { askForWhatWalletsMiss } from "./missed.js";
import { Network } from "./network.js";
import { connect, payNewAccount, sendUntilFinal } from "./payments.js";
import { account, person } from "./wallet.js";

const [alice, bob, carol] = ["alice", "bob", "carol"].map(person);

test("polkadot.js pays through four Ordo validators", { timeout: 300_000 }, async (t) => {
  const network = await Network.start(Array(4).fill("ordo"), [account(alice.id, 10n ** 18n)]);
  t.after(() => network.stop());
  network.watchSignatures();
  assert.equal((await network.finalizedHashes(2)).length, 1);

  const api = await connect(t, network.nodes[0]);
  const number = await payNewAccount(api, alice, bob, 2);
  assert.equal((await network.finalizedHashes(number)).length, 1);

  const { dispatchError } = await sendUntilFinal(
    bob,
    api.tx.balances.transferKeepAlive(carol.id, 1),
  );
  assert.equal(api.registry.findMetaError(dispatchError!.asModule).name, "ExistentialDeposit");

  await askForWhatWalletsMiss(t, api, network.nodes[0], number);
});
