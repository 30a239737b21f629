// A validator's key is replaced, and its lock runs out. A node that was away all that time comes back
// with that old key and a chain that it has forged for its only peer. Then it is given a checkpoint.

import { call, Signer, TSR } from "../../attacks/protocol/transactions.js";
import { Port } from "../../bugs/harness/node.js";
import { Site } from "../../bugs/harness/site.js";
import { staged, within } from "../../bugs/harness/staging.js";
import { elections, stakerOf } from "../../clients/stake.js";
import { person } from "../../clients/wallet.js";
import { progressOf } from "../common/answers.js";
import { forgerFrom, otherThan, settle, type Trial } from "./trial.js";

const TERMS = { period: 1, epoch: 6, lock: 30, seats: 1, minStake: 500n * TSR };
const FORGED_BLOCKS = 15;
const CATCHING_UP = 4001;

export const longAbsence: Trial = {
  name: "long-absence",
  promise: 60,
  async play(client, hold) {
    const site = await Site.open({
      state: ([member]) => elections(TERMS, [[member, 1000n * TSR]], 1000n * TSR),
    });
    const [oldKey, newKey] = [site.keys[0], new Signer(person("successor").seed)];
    const validator = site.add("ordo", { keys: [oldKey, newKey] }).start();
    const [node, copy] = [client, otherThan(client)].map((it) =>
      site.add(it, { peers: [validator] }).start(),
    );
    await Promise.all([node.reach(2), copy.reach(2)]);
    await node.stop("SIGTERM");
    await copy.reach((await validator.finalized()) + 1);
    await copy.stop("SIGTERM");
    const forger = (await forgerFrom(site, copy)).start();

    const { set } = await validator.status();
    const owner = new Signer(stakerOf(oldKey).owner.seed);
    await settle(site, validator, owner, call.register(site.genesis, owner.id, newKey));
    await staged("the new key takes over", async () => (await validator.status()).set > set);
    await validator.reach((await validator.finalized()) + TERMS.lock + 2);
    await forger.reach(0);

    node.configure({ "network.boot_nodes": [`${forger.host}:${Port.Peers}`] });
    node.start();
    const first = await staged("it answers", () => node.status());
    await staged("it meets the forger", async () => (await node.status()).peers > 0);
    await forger.reach((await forger.finalized()) + FORGED_BLOCKS);
    const status = await node.status();
    const [before, after] = [first, status].map((it) => progressOf(it).finalized.hash);
    hold(before === after, "it finalizes nothing");
    hold(status.expired && !status.caughtUp, "its status says that it has expired");
    hold(/checkpoint/i.test(node.log()), "its log asks for a checkpoint");
    const { error } = await node.call("chain_getFinalizedHead", []);
    hold(error?.code === CATCHING_UP, "it names no finalized block");

    await node.stop("SIGTERM");
    const { checkpoint, finalized } = await validator.status();
    const peers = [forger, validator].map(({ host }) => `${host}:${Port.Peers}`);
    node.configure({ checkpoint, "network.boot_nodes": peers });
    node.start();
    const isBack = await within(TERMS.lock, () => node.hasCaughtUpTo(finalized.number));
    hold(isBack, "with a checkpoint it catches up, though the forger is still its peer");
    const hash = await node.ask("chain_getBlockHash", finalized.number);
    hold(hash === finalized.hash, "it is then on the true chain");
  },
};
