// A call's tolls (spec H5) can pass its limit on fuel. A dry run must then say that it aborts.

import assert from "node:assert/strict";
import { call } from "../../attacks/protocol/transactions.js";
import type { Hex } from "../../clients/repository.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

const KEY_BYTES = 14;
const ABORTED = -32602;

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
  title: "a dry run says whether a call stays within its fuel",
  clients: ["kestrel", "ordo"],
  async play(client) {
    const site = await Site.open({ slotMillis: 500 });
    const node = site.add("kestrel", { keys: site.keys }).start();
    const asked = client === "kestrel" ? node : site.add(client, { peers: [node] }).start();
    await node.reach(1);
    const sign = (nonce: number, what: Buffer) =>
      site.payers[0].transaction(site.genesis, nonce, what);
    const puts = neighbours().map((key) => call.put(Buffer.of(1), key));
    for (const [nonce, half] of [puts.slice(0, 210), puts.slice(210)].entries()) {
      const { outcome } = await node.ask("tessera_submitAndWait", sign(nonce, call.batch(half)));
      if (outcome !== "succeeded") throw new Error("the items were not stored");
    }

    await asked.reach(await node.finalized());

    const putAt = (key: Buffer) => sign(2, call.put(Buffer.of(2), key));
    const dryRun = (it: Hex) => asked.call("state_call", ["BlockBuilder_apply_extrinsic", it]);
    assert.equal((await dryRun(putAt(Buffer.of(1)))).result, "0x0000", "a cheap call succeeds");
    const costly = putAt(Buffer.alloc(KEY_BYTES));
    const answer = await dryRun(costly);
    const { outcome } = await node.ask("tessera_submitAndWait", costly);
    if (outcome === "succeeded") throw new Error("the tolls were too low");
    assert.equal(answer.error?.code, ABORTED, "the dry run was wrong");
  },
};
