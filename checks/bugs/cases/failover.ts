// A validator is frozen, and its key is started on an empty machine, which votes and is then lost.
// The old process wakes, and hears nothing of the other but its claim in the chain.

import assert from "node:assert/strict";
import { CLIENTS } from "../../clients/repository.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

/** By then no peer holds a vote or a heartbeat of the standby. */
const QUIET_BLOCKS = 6;
const SECONDS_TO_GIVE_WAY = 15;
const SECONDS_TO_TAKE_BACK = 60;

async function keyOf(node: Node): Promise<{ voting: boolean; trusted: boolean } | undefined> {
  return (await node.status())?.keys[0];
}

export const failover: Case = {
  bug: "failover",
  isMended: true,
  title: "a process that was replaced gives way by itself, and later takes the key back",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open({ validators: 4 });
    const [key, ...otherKeys] = site.keys;
    const otherClient = CLIENTS.find((each) => each !== client)!;
    const rest = site.add(otherClient, { keys: otherKeys }).start();
    const old = site.add(client, { keys: [key], peers: [rest] }).start();
    await staged("the key votes", async () => (await keyOf(old))?.voting);
    await old.reach(4);

    old.process!.kill("SIGSTOP");
    // Or the standby's votes would wait in its socket, and it would give way for those.
    await staged("its peer drops it", async () => (await rest.ask("system_health")).peers === 0);
    const standby = site.add(otherClient, { keys: [key], peers: [rest] }).start();
    await staged("the standby votes", async () => (await keyOf(standby))?.voting);
    await standby.stop();
    await rest.reach((await rest.finalized()) + QUIET_BLOCKS);
    old.process!.kill("SIGCONT");

    const hasGivenWay = async () => {
      const state = await keyOf(old);
      return state && !state.voting && !state.trusted;
    };
    assert.ok(await within(SECONDS_TO_GIVE_WAY, hasGivenWay), "it went on with its old log");
    assert.ok(!(await old.status()).keys[0].contested, "it heard more than the claim");
    const saysWhy = () => old.log().includes("KEY IN USE ELSEWHERE");
    assert.ok(await within(SECONDS_TO_GIVE_WAY, saysWhy), "it did not say why it had stopped");
    if (client === "kestrel") {
      const isTakenOver = () => old.log().includes("Now taken_over");
      assert.ok(await within(SECONDS_TO_GIVE_WAY, isTakenOver), "its condition did not say so");
    }
    const votesAgain = async () => (await keyOf(old))?.voting;
    assert.ok(await within(SECONDS_TO_TAKE_BACK, votesAgain), "it never took the key back");
  },
};
