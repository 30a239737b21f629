// Two cold validators with 600 keys are left one core between them, and are then given more payments
// than that carries. They may refuse those, or answer late, but finality must go on.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { post, rpcRequest } from "../../attacks/harness/rpc.js";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { command } from "../../promises/common/layout.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { within } from "../harness/staging.js";

const KEYS_OF_EACH = 300;
const SLOT_MILLIS = 500;
const PAYERS = 100;
const PAYMENTS_PER_SECOND = 1000;
const LOADED_SECONDS = 30;
const LONGEST_PAUSE_SLOTS = 10;

export const loadJump: Case = {
  bug: "load-jump-never-recovers",
  failsWith: "finality stood still under the load",
  title: "validators that are short of CPU go on finalizing under load",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({
      validators: 2 * KEYS_OF_EACH,
      accounts: PAYERS,
      slotMillis: SLOT_MILLIS,
    });
    const first = site.add(client, { keys: site.keys.slice(0, KEYS_OF_EACH) }).start();
    const second = site.add(client, { keys: site.keys.slice(KEYS_OF_EACH), peers: [first] });
    const nodes = [first, second.start()];
    for (const node of nodes) await node.reach(1);
    const [, core] = readFileSync("/proc/self/status", "utf8").match(/Cpus_allowed_list:\s*(\d+)/)!;
    for (const node of nodes) {
      // It fails if one of the node's threads ends meanwhile.
      const confine = () => command("taskset", "-acp", core, `${node.process!.pid}`);
      await confine().catch(confine).catch(confine);
    }

    void pay(site, nodes);
    for (const end = Date.now() + 1000 * LOADED_SECONDS; Date.now() < end;) {
      const before = await first.finalized();
      const seconds = (LONGEST_PAUSE_SLOTS * SLOT_MILLIS) / 1000;
      assert.ok(
        await within(seconds, async () => (await first.finalized()) > before),
        `finality stood still under the load, at #${before}`,
      );
    }
  },
};

/** Each payer keeps to one node, and none waits for an answer. */
async function pay({ genesis, payers }: Site, nodes: Node[]): Promise<never> {
  for (let nonce = 0; ; nonce++) {
    const pause = sleep((1000 * PAYERS) / PAYMENTS_PER_SECOND);
    for (const [place, node] of nodes.entries()) {
      const batch = payers
        .filter((_, index) => index % nodes.length === place)
        .map((payer) => payer.transaction(genesis, nonce, call.transfer(payers[0].id, TSR)))
        .map((payment, id) => rpcRequest("author_submitExtrinsic", [payment], id));
      void post(node.url, batch);
    }
    await pause;
  }
}
