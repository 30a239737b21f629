// The only validator's key finalizes two chains. A node that followed one meets the other.

import { Port } from "../../bugs/harness/node.js";
import { Site } from "../../bugs/harness/site.js";
import { staged, within } from "../../bugs/harness/staging.js";
import { forgerFrom, otherThan, type Trial } from "./trial.js";

const ALARM_SECONDS = 60;

export const conflictingFinality: Trial = {
  name: "conflicting-finality",
  promise: 43,
  async play(client, hold) {
    const site = await Site.open();
    const validator = site.add(otherThan(client), { keys: site.keys }).start();
    const [node, copy] = [0, 1].map(() => site.add(client, { peers: [validator] }).start());
    await copy.reach(3);
    const forkPoint = await copy.finalized();
    await copy.stop("SIGTERM");
    await node.reach(forkPoint + 6);
    await validator.stop();
    const forger = await forgerFrom(site, copy);
    const height = await node.finalized();
    await forger.start().reach(height + 3);
    const own = await node.ask("chain_getBlockHash", height);
    if (own === (await forger.ask("chain_getBlockHash", height))) throw new Error("no fork");
    hold(!(await node.status()).alarm, "there is no alarm before it meets the other chain");

    await forger.stop("SIGTERM");
    forger.configure({ "network.boot_nodes": [`${node.host}:${Port.Peers}`] });
    forger.start();
    const hasAlarm = async () => (await node.status())?.alarm;
    hold(await within(ALARM_SECONDS, hasAlarm), "it raises an alarm");
    hold((await node.ask("chain_getBlockHash", height)) === own, "it keeps its finalized chain");

    await Promise.all([forger.stop(), node.stop()]);
    node.start();
    const status = await staged("it starts again", () => node.status());
    hold(status.alarm, "the evidence outlives a kill");
  },
};
