// One key of four has been down for a thousand blocks when a second goes, and finality stops. The first
// is then moved, with its history, to a node that is running.

import assert from "node:assert/strict";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const ABSENT_BLOCKS = 1000;
const SECONDS_TO_RESUME = 15;

export const oldHistory: Case = {
  bug: "old-history-leaves-stall",
  failsWith: "its log is untrusted",
  title: "a key that has long been down resumes by its history on a running node",
  clients: ["kestrel"],
  async play(client) {
    // Short slots, only so that those blocks pass soon.
    const preset = { slotMillis: 100, timings: [250, 100, 500], pace: 5 };
    const site = await Site.open({ validators: 4, preset });
    const [key, own, ...others] = site.keys;
    const rest = site.add("ordo", { keys: others }).start();
    const target = site.add(client, { keys: [own], peers: [rest] }).start();
    const old = site.add(client, { keys: [key], peers: [rest] }).start();
    await old.reach(40);
    await staged("the key votes", async () => (await old.status()).keys[0].voting);
    await old.stop("SIGTERM");
    const end = (await target.finalized()) + ABSENT_BLOCKS;
    await staged("the others go on", () => target.hasCaughtUpTo(end), 180);
    await rest.stop("SIGTERM");

    const files = ["--file", `${old.home}/moved.key`, "--history", `${old.home}/moved.json`];
    await old.command("keys", "remove", "--key", key.id, ...files);
    await target.command("keys", "import", ...files);
    const moved = async () => (await target.status()).keys.find((it: any) => it.key === key.id);
    await staged("the key has come", moved);
    const isTrusted = await within(SECONDS_TO_RESUME, async () => (await moved()).trusted);
    assert.ok(isTrusted, "its log is untrusted, so it can end no stall");
  },
};
