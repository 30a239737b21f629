// A member says that it is able to author its slot, and makes no block. Meanwhile it sends as many
// other words as the target will read: the opposite one, and ones for slots that are not near.
//
// Must hold: the slot's block comes from a backup, one width late (spec B8.1).

import type { Attack, Scene } from "../harness/scene.js";
import { sleepUntil, slotStart } from "../harness/time.js";
import * as wire from "../protocol/wire.js";

const MOST_WORDS = 64;
const FLOOD_MESSAGES = 2000;

export const emptyWord: Attack = {
  name: "empty-word",
  summary: "A member says that it is able to author, floods with words, and makes no block",
  leastSlotMillis: 3000,
  async run(scene: Scene) {
    const { clock, genesis, spareKey } = scene.network;
    const slot = scene.network.nextSpareSlot();
    const widthMillis = clock.slotMillis / 6;
    let lateMillis = Infinity;
    await scene.mustConnect({
      from: scene.address(1),
      onMessage(message) {
        if (message[0] !== wire.Tag.Announce || wire.readAnnounce(message).slot !== slot) return;
        lateMillis = Math.min(lateMillis, Date.now() - slotStart(clock, slot));
      },
    });
    const peer = await scene.mustConnect();
    const others = Array.from({ length: MOST_WORDS }, (_, index) =>
      wire.word(genesis, slot + 2 * index, false, spareKey),
    );

    await sleepUntil(slotStart(clock, slot - 0.5));
    peer.send(wire.words([wire.word(genesis, slot, true, spareKey)]));
    await sleepUntil(slotStart(clock, slot - 0.25));
    for (let sent = 0; sent < FLOOD_MESSAGES; sent++) peer.send(wire.words(others));
    await sleepUntil(slotStart(clock, slot + 1));

    // The key never votes, so only its word can have made the backup wait.
    scene.mustHappen(lateMillis >= widthMillis, "the member's word did not reach the backup");
    scene.mustHold(lateMillis < 2 * widthMillis, `had the slot's block ${lateMillis} ms late`);
    return `the backup's block came ${lateMillis} ms into the slot`;
  },
};
