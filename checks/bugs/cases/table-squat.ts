// Hundreds of addresses each send a transfer of all that an account has, and behind it large
// transactions that will never pay. Blocks stay empty, and a new wallet is refused for want of room.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { call, MAX_VALUE_BYTES, type Signer } from "../../attacks/protocol/transactions.js";
import { CLIENTS } from "../../clients/repository.js";
import { Code } from "../../promises/common/answers.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

/** About 300 are enough, unless a busy machine lets blocks empty their accounts too soon. */
const SQUATTERS = 1000;
const AT_A_TIME = 4;
const HOSTS_IN_A_BLOCK = 128;
const [SMALLEST, LARGEST] = [8, 4 * MAX_VALUE_BYTES];
/** So that no sender holds so much of the pool that it is refused for that. */
const MOST_FROM_A_SENDER = 4 * LARGEST;
const HONEST_BYTES = 600;
/** A node lets them go after 64 blocks (spec R5), so all must be sent within that many slots. */
const SLOT_MILLIS = 2000;

export const tableSquat: Case = {
  bug: "table-squat",
  title: "transactions that never pay leave room for an honest one",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open({
      accounts: SQUATTERS + SQUATTERS / AT_A_TIME,
      slotMillis: SLOT_MILLIS,
    });
    const [squatters, wallets] = [site.payers.slice(0, SQUATTERS), site.payers.slice(SQUATTERS)];
    const node = site.add(client, { keys: site.keys }).start();
    await node.reach(3);

    const squat = async (sender: Signer, index: number) => {
      const from = site.strangerAt(Math.floor(index / HOSTS_IN_A_BLOCK), index % HOSTS_IN_A_BLOCK);
      const submit = (nonce: number, action: Buffer) =>
        node.submit(sender.transaction(site.genesis, nonce, action), from);
      await submit(0, call.transferAll(wallets[0].id));
      let [nonce, size, held] = [1, LARGEST, 0];
      while (size >= SMALLEST && held < MOST_FROM_A_SENDER) {
        const refusal = await submit(nonce, bulkyCall(size));
        if (refusal && refusal.code !== Code.NoRoom) return;
        if (refusal) size /= 2;
        else [nonce, held] = [nonce + 1, held + size];
      }
    };
    for (const [turn, wallet] of wallets.entries()) {
      const first = turn * AT_A_TIME;
      const batch = squatters.slice(first, first + AT_A_TIME);
      await Promise.all(batch.map((sender, at) => squat(sender, first + at)));
      await sleep(300);

      const put = wallet.transaction(site.genesis, 0, bulkyCall(HONEST_BYTES));
      const refusal = await node.submit(put, site.strangerAt(99, turn));
      const words = `after ${first} addresses, a put of ${HONEST_BYTES} bytes got`;
      assert.ok(refusal?.code !== Code.NoRoom, `${words} ${JSON.stringify(refusal)}`);
      if (refusal) throw new Error(refusal.message);
    }
  },
};

function bulkyCall(size: number): Buffer {
  if (size <= MAX_VALUE_BYTES) return call.put(Buffer.alloc(size));
  return call.batch(Array(size / MAX_VALUE_BYTES).fill(bulkyCall(MAX_VALUE_BYTES)));
}
