// A validator is frozen, and its key is started on an empty machine, which votes and is then lost.
// The old process wakes, and finds the other's claim in the chain, or also its votes in a socket.

import assert from "node:assert/strict";
import { type Client, CLIENTS } from "../../clients/repository.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

/** By then no peer holds a vote or a heartbeat of the standby. */
const QUIET_BLOCKS = 6;
const SECONDS_TO_TAKE_OVER = 90;
const SECONDS_TO_GIVE_WAY = 15;
const SECONDS_TO_TAKE_BACK = 60;

type Key = { voting: boolean; trusted: boolean };

async function keyOf(node: Node): Promise<Key | undefined> {
  return (await node.status())?.keys[0];
}

/** Gives the old process, once it has woken and given way. */
async function failOver(client: Client, { isDropped }: { isDropped: boolean }): Promise<Node> {
  const site = await Site.open({ validators: 4 });
  const [key, ...otherKeys] = site.keys;
  const otherClient = CLIENTS.find((each) => each !== client)!;
  const rest = site.add(otherClient, { keys: otherKeys }).start();
  const old = site.add(client, { keys: [key], peers: [rest] }).start();
  await staged("the key votes", async () => (await keyOf(old))?.voting);
  await old.reach(4);

  old.process!.kill("SIGSTOP");
  if (isDropped) {
    await staged("its peer drops it", async () => (await rest.ask("system_health")).peers === 0);
  }
  const standby = site.add(otherClient, { keys: [key], peers: [rest] }).start();
  await staged("the standby runs", () => keyOf(standby));
  const hasTakenOver = async () => (await keyOf(standby))?.voting;
  assert.ok(await within(SECONDS_TO_TAKE_OVER, hasTakenOver), "the standby never voted");
  await standby.stop();
  await rest.reach((await rest.finalized()) + QUIET_BLOCKS);
  old.process!.kill("SIGCONT");

  const hasGivenWay = async () => {
    const state = await keyOf(old);
    return state && !state.voting && !state.trusted;
  };
  assert.ok(await within(SECONDS_TO_GIVE_WAY, hasGivenWay), "it went on with its old log");
  const saysWhy = () => old.log().includes("KEY IN USE ELSEWHERE");
  assert.ok(await within(SECONDS_TO_GIVE_WAY, saysWhy), "it did not say why it had stopped");
  return old;
}

async function takesTheKeyBack(old: Node): Promise<void> {
  const votesAgain = async () => (await keyOf(old))?.voting;
  assert.ok(await within(SECONDS_TO_TAKE_BACK, votesAgain), "it never took the key back");
}

export const failover: Case = {
  bug: "failover",
  title: "a process that was replaced gives way by itself, and later takes the key back",
  clients: CLIENTS,
  async play(client) {
    const old = await failOver(client, { isDropped: true });
    assert.ok(!(await old.status()).keys[0].contested, "it heard more than the claim");
    if (client === "kestrel") {
      const isTakenOver = () => old.log().includes("Now taken_over");
      assert.ok(await within(SECONDS_TO_GIVE_WAY, isTakenOver), "its condition did not say so");
    }
    await takesTheKeyBack(old);
  },
};

export const overheardFailover: Case = {
  bug: "failover",
  title: "a process that was replaced gives way if it may also have heard its standby",
  clients: CLIENTS,
  async play(client) {
    const old = await failOver(client, { isDropped: false });
    await takesTheKeyBack(old);
  },
};
