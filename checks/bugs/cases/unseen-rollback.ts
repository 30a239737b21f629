// A validator's log and mirror are both restored from a backup, and its operator runs `history trust`.
// No peer holds its later votes, so nothing tells it that it has signed since.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { CLIENTS, type Hex } from "../../clients/repository.js";
import { PRECOMMIT } from "../../promises/common/headers.js";
import { listen, type Listener } from "../../promises/common/listener.js";
import { getOrAdd } from "../../promises/common/maps.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";
import { within } from "../harness/staging.js";

const FORGOTTEN_BLOCKS = 20;
const SECONDS_TO_WAIT = 45;

export const unseenRollback: Case = {
  bug: "unseen-rollback",
  failsWith: "it voted for two blocks in",
  title: "a key whose old log and old mirror are trusted does not vote twice",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open({ slotMillis: 500 });
    const node = site.add(client, { keys: site.keys });
    const targets = new Map<string, Hex>();
    let conflict: string | undefined;
    const listener: Listener = {
      onVote({ set, round, kind, target }) {
        if (kind > PRECOMMIT) return;
        const place = `set ${set}, round ${round}, kind ${kind}`;
        if (getOrAdd(targets, place, () => target) !== target) conflict ??= place;
      },
    };
    const keepListening = async () => {
      for (let host = 0; ; host = (host + 1) % 250) {
        await listen(node.endpoint, site.genesis, site.strangerAt(0, host), listener);
        await sleep(200);
      }
    };
    keepListening();

    await node.start().reach(3);
    const backedUpAt = await node.finalized();
    await node.stop("SIGTERM");
    const backup = `${node.home}-backup`;
    cpSync(node.home, backup, { recursive: true });
    await node.start().reach(backedUpAt + FORGOTTEN_BLOCKS);
    await node.stop();
    if (conflict) throw new Error(`it voted twice before the restore, in ${conflict}`);

    rmSync(node.home, { recursive: true });
    cpSync(backup, node.home, { recursive: true });
    await node.command("history", "trust");
    node.start();
    await within(SECONDS_TO_WAIT, async () => (await node.status()) && conflict);
    assert.ok(!conflict, `it voted for two blocks in ${conflict}`);
  },
};
