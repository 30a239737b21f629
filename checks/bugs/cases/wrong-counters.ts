// Counters of a validator's key, on which its operator's alerts and books rest.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { cableTo } from "../harness/cable.js";
import type { Case } from "../harness/case.js";
import { type Node, Port } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged } from "../harness/staging.js";

const OUTAGE_ROUNDS = 20;

async function counter({ host }: Node, name: string): Promise<number> {
  const page = await (await fetch(`http://${host}:${Port.Status}/metrics`)).text();
  const [, value] = new RegExp(`^${name}\\S* (\\S+)$`, "m").exec(page) ?? [];
  if (!value) throw new Error(`there is no ${name}`);
  return Number(value);
}

/** One key of four, whose only peer has the others. */
async function validatorBesideQuorum() {
  const site = await Site.open({ validators: 4, slotMillis: 500 });
  const [own, ...others] = site.keys;
  const rest = site.add("ordo", { keys: others }).start();
  const cable = await cableTo(rest);
  const settings = { "network.boot_nodes": [cable.address] };
  const node = site.add("kestrel", { keys: [own], settings }).start();
  await node.reach(3);
  await staged("the key votes", async () => (await node.status()).keys[0].voting);
  return { site, rest, node, cable };
}

export const missedVotes: Case = {
  bug: "outage-misses-no-votes",
  failsWith: "missed votes were counted",
  title: "the rounds that pass while a validator is cut off count as missed",
  clients: ["kestrel"],
  async play() {
    const { rest, node, cable } = await validatorBesideQuorum();
    const missed = () => counter(node, "kestrel_key_missed_votes_total");
    const before = await missed();
    cable.cut();
    const end = (await rest.status()).round + OUTAGE_ROUNDS;
    await staged("the others go on", async () => (await rest.status()).round > end);
    cable.isCut = false;
    await node.reach((await rest.finalized()) + 5);
    const counted = (await missed()) - before;
    assert.ok(counted >= OUTAGE_ROUNDS / 2, `only ${counted} missed votes were counted`);
  },
};

export const rewardsAgain: Case = {
  bug: "rewards-count-again-after-sync",
  failsWith: "old rewards were counted again",
  title: "a validator that syncs its chain anew counts no earlier reward",
  clients: ["kestrel"],
  async play() {
    const { site, rest, node } = await validatorBesideQuorum();
    const rewards = () => counter(node, "kestrel_key_rewards_tsr_total");
    const [payer, payee] = site.payers;
    let nonce = 0;
    await staged("the key earns", async () => {
      const payment = payer.transaction(site.genesis, nonce, call.transfer(payee.id, TSR), TSR);
      if (!(await rest.submit(payment))) nonce++;
      return (await rewards()) > 0;
    });
    await staged("all are final", async () => (await rest.finalizedNonce(payer)) >= nonce);
    await node.stop("SIGTERM");
    rmSync(`${node.home}/data/chain`, { recursive: true });
    await node.start().reach(await rest.finalized());
    const counted = await rewards();
    assert.ok(counted === 0, `old rewards were counted again: ${counted}`);
  },
};
