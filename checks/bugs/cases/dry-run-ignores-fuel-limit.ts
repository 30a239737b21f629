// A call's tolls (spec H5) can pass its limit on fuel. A dry run must then say that it aborts.

import assert from "node:assert/strict";
import { call } from "../../attacks/protocol/transactions.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

const KEY_BYTES = 14;

/** With these, each nibble of the key of zeros lies at a full branch. */
function neighbours(): Buffer[] {
  return Array.from({ length: 2 * KEY_BYTES * 15 }, (_, index) => {
    const [nibble, digit] = [Math.floor(index / 15), 1 + (index % 15)];
    const key = Buffer.alloc(KEY_BYTES);
    key[nibble >> 1] = nibble % 2 ? digit : digit << 4;
    return key;
  });
}

export const dryRunOfAnAbort: Case = {
  bug: "dry-run-ignores-fuel-limit",
  failsWith: "the dry run was wrong",
  title: "a dry run says whether a call stays within its fuel",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ slotMillis: 500 });
    const node = site.add(client, { keys: site.keys }).start();
    await node.reach(1);
    const sign = (nonce: number, what: Buffer) =>
      site.payers[0].transaction(site.genesis, nonce, what);
    const puts = neighbours().map((key) => call.put(Buffer.of(1), key));
    for (const [nonce, half] of [puts.slice(0, 210), puts.slice(210)].entries()) {
      const { outcome } = await node.ask("tessera_submitAndWait", sign(nonce, call.batch(half)));
      if (outcome !== "succeeded") throw new Error("the items were not stored");
    }

    const costly = sign(2, call.put(Buffer.of(2), Buffer.alloc(KEY_BYTES)));
    const isHopeful = (await node.ask("system_dryRun", costly))?.startsWith("0x0000") ?? false;
    const { outcome } = await node.ask("tessera_submitAndWait", costly);
    assert.equal(isHopeful, outcome === "succeeded", "the dry run was wrong");
  },
};
