// A validator's log and mirror are both restored from a backup, and its operator runs `history trust`.
// No peer holds its later votes, so nothing tells it that it has signed since.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { CLIENTS } from "../../clients/repository.js";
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

    await node.start().reach(3);
    const backedUpAt = await node.finalized();
    await node.stop("SIGTERM");
    const backup = `${node.home}-backup`;
    cpSync(node.home, backup, { recursive: true });
    await node.start().reach(backedUpAt + FORGOTTEN_BLOCKS);
    await node.stop();

    let conflict: string | undefined;
    site.watch!.excuses = (deed) => {
      if (deed.startsWith("voted")) conflict ??= deed;
      return true;
    };
    rmSync(node.home, { recursive: true });
    cpSync(backup, node.home, { recursive: true });
    await node.command("history", "trust");
    node.start();
    await within(SECONDS_TO_WAIT, async () => (await node.status()) && conflict);
    assert.ok(!conflict, `it ${conflict}`);
  },
};
