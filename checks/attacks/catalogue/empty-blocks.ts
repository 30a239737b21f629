// Each slot an account pools a transfer of all that it has, and behind that 4,100 transactions that
// look ready but will have nothing to pay with. All tip five fees, so an author tries them first.
//
// Must hold: honest payments, with no tip, still get into every block (spec X11).

import type { Attack, Scene } from "../harness/scene.js";
import { currentSlot, sleepUntil, slotStart } from "../harness/time.js";
import { call, OUTBIDDING_TIP } from "../protocol/transactions.js";

const FOLLOWERS = 4100;

export const emptyBlocks: Attack = {
  name: "empty-blocks",
  summary: "An account pools thousands of transactions behind one that empties it",
  async run(scene: Scene) {
    const { genesis, clock } = scene.network;
    const [sink, ...senders] = scene.network.takeAccounts(1 + (scene.isShort ? 1 : scene.slots));
    const rounds = senders.map((sender) =>
      [call.transferAll(sink.id), ...Array(FOLLOWERS).fill(call.put(Buffer.alloc(0)))].map(
        (action, nonce) => sender.transaction(genesis, nonce, action, OUTBIDDING_TIP),
      ),
    );
    let accepted = 0;
    for (const transactions of rounds) {
      // Just after a block, so that all are pooled before the first of them runs.
      await sleepUntil(slotStart(clock, currentSlot(clock) + 1) + clock.slotMillis / 20);
      accepted += await scene.submit(transactions);
    }
    scene.mustHappen(accepted > rounds.length, "nothing was pooled behind the transfers");
    await scene.sleepSlots(1);
    return `had ${accepted} of ${rounds.flat().length} transactions accepted`;
  },
};
