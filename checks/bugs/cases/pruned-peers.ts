// A node starts with an empty disk, and its only peer lacks the first blocks. That peer has joined,
// which leaves it as pruning does, but without the wait for 4,096 blocks.

import assert from "node:assert/strict";
import { CLIENTS, launcher } from "../../clients/repository.js";
import { Code } from "../../promises/common/answers.js";
import { command } from "../../promises/common/layout.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const SECONDS_TO_WAIT = 40;

export const prunedPeers: Case = {
  bug: "pruned-peers",
  failsWith: "it is at #",
  title: "a node with an empty disk catches up from peers that have let their first blocks go",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open({ slotMillis: 500 });
    const validator = site.add("kestrel", { keys: site.keys }).start();
    await validator.reach(20);
    const rpc = new URL(validator.url).host;
    const checkpoint = await command(launcher("kestrel"), "checkpoint", "--rpc", rpc);
    const peer = site.add("kestrel", { peers: [validator] });
    await peer.command("join", "--checkpoint", checkpoint);
    await peer.start().reach(20);
    const isPruned = async () =>
      (await peer.call("chain_getBlockHash", [1])).error?.code === Code.Pruned;
    await staged("the peer lacks block 1", isPruned, 5);

    const node = site.add(client, { peers: [peer] }).start();
    // One peer is the listener for second signatures.
    await staged("the node meets its peer", async () => (await node.status())?.peers > 1);
    const isBack = await within(SECONDS_TO_WAIT, () => node.hasCaughtUpTo(20));
    assert.ok(isBack, `after ${SECONDS_TO_WAIT} s it is at #${await node.finalized()}`);
  },
};
