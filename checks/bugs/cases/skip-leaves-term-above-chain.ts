// A validator restarts, and later every node loses its chain, and gives those blocks up. Before the new
// chain is as high as that restart, the validator freezes, and a standby takes its key. The standby is
// gone before the old process wakes, so that nothing is signed twice even if it fails.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { cableTo } from "../harness/cable.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

/** Well above what the new chain reaches before the standby's claim. */
const RESTART_HEIGHT = 180;
const BLOCKS_TO_BE_ADMITTED = 25;
/** By then no peer holds a vote or a heartbeat of the standby. */
const QUIET_BLOCKS = 8;
const SECONDS_TO_GIVE_WAY = 10;

const isVoting = async (node: Node) => (await node.status())?.keys[0].voting;
const votes = (node: Node) => staged(`${node.home} votes`, () => isVoting(node));

export const termAboveChain: Case = {
  bug: "skip-leaves-term-above-chain",
  title: "after a skip that gave up blocks, a process that was replaced still gives way",
  clients: ["ordo"],
  async play(client) {
    const site = await Site.open({ validators: 4, slotMillis: 300 });
    const [key, spare, ...others] = site.keys;
    const rest = site.add(client, { keys: others }).start();
    const cable = await cableTo(rest);
    const settings = { "network.boot_nodes": [cable.address] };
    const old = site.add(client, { keys: [key], settings }).start();
    await staged("the chain is long", () => old.hasCaughtUpTo(RESTART_HEIGHT), 120);
    await old.stop("SIGTERM");
    await old.start().reach((await rest.finalized()) + BLOCKS_TO_BE_ADMITTED);

    for (const node of [old, rest]) {
      await node.stop("SIGTERM");
      rmSync(`${node.home}/data/chain`, { recursive: true });
      await node.command("history", "skip", "--round", "1000000", "--give-up-above", "0");
    }
    rest.start();
    await old.start().reach(3);
    await votes(site.add(client, { keys: [spare], peers: [rest] }).start());

    old.process!.kill("SIGSTOP");
    cable.cut();
    const standby = site.add(client, { keys: [key], peers: [rest] }).start();
    await votes(standby);
    await standby.stop();
    await rest.reach((await rest.finalized()) + QUIET_BLOCKS);
    old.process!.kill("SIGCONT");
    cable.isCut = false;
    await old.reach(await rest.finalized());
    const hasGivenWay = await within(SECONDS_TO_GIVE_WAY, async () => !(await isVoting(old)));
    assert.ok(hasGivenWay, "it goes on voting, though its standby's claim is final");
  },
};
