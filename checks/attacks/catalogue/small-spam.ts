// Spammers pool 17,000 small transactions behind nonce gaps, with tips that they will never pay.
// Meanwhile an exchange sends 2,000 withdrawals from one account, out of order and through every
// node. It tries a refused withdrawal again a slot later, but trusts a node that accepted one.
//
// Must hold: every withdrawal is finalized, and pays the right sum (spec X11).

import type { Hex } from "../../history/scale.js";
import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import { call, TSR } from "../protocol/transactions.js";

const SPAMMERS = 17;
/** The exchange shuffles this many withdrawals at a time. */
const WINDOW = 100;

export const smallSpam: Attack = {
  name: "small-spam",
  summary: "Small transactions that can never run, against a wallet that pipelines its nonces",
  async run(scene: Scene) {
    const { network, target, random } = scene;
    const [spamEach, withdrawals] = scene.isShort ? [100, 300] : [1000, 2000];
    const [exchange, ...spammers] = network.takeAccounts(1 + SPAMMERS);
    const nothing = call.put(Buffer.alloc(0));
    let spam = 0;
    for (const spammer of spammers) {
      const sign = (_: unknown, index: number) =>
        spammer.transaction(network.genesis, 1 + index, nothing, TSR);
      spam += await scene.submit(Array.from({ length: spamEach }, sign));
    }
    scene.mustHappen(spam > 0, "no spam was pooled");

    const customer = random.bytes(32);
    const transactions = Array.from({ length: withdrawals }, (_, nonce) =>
      exchange.transaction(network.genesis, nonce, call.transfer(customer, TSR)),
    );
    const retries = await pipeline(scene, transactions);
    const paid = async () => Number((await target.finalizedAccount(customer)).free / TSR);
    await waitFor(scene.isShort ? 60_000 : 24_000, async () => (await paid()) === withdrawals);
    const total = await paid();
    scene.mustHold(total === withdrawals, `finalized ${total} of ${withdrawals} withdrawals`);
    return `had ${spam} spam transactions accepted; the wallet was refused ${retries} times`;
  },
};

/** Sends them over half of the attack, and counts the refusals. */
async function pipeline(scene: Scene, transactions: Hex[]): Promise<number> {
  const { nodes } = scene.network;
  const mostTries = scene.isShort ? 2 : 3;
  let refusals = 0;
  const send = async (transaction: Hex, delaySlots: number) => {
    await scene.sleepSlots(delaySlots);
    for (let tries = 0; tries < mostTries; tries++) {
      const [reply] = await scene.random.pick(nodes).submit([transaction]);
      if (reply.result) return;
      refusals++;
      await scene.sleepSlots(1);
    }
  };
  const slotsEach = scene.slots / 2 / transactions.length;
  const delay = (nonce: number) => (nonce + scene.random.below(WINDOW)) * slotsEach;
  await Promise.all(transactions.map((transaction, nonce) => send(transaction, delay(nonce))));
  return refusals;
}
