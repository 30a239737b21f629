// An operator's mistake: one member's key is started on two new nodes at the same moment. Just before
// its next turn each is given a different transaction, so that their blocks would differ.
//
// Must hold: no two blocks are sealed for a slot and rank, no two votes conflict, and once both
// nodes have caught up, they are not both voting with the key (spec S6).

import type { Attack, Scene } from "../harness/scene.js";
import { sleepUntil, slotStart, waitFor } from "../harness/time.js";
import { readAnnounce, readVotes, Tag } from "../protocol/wire.js";

const CATCHING_UP_MILLIS = 90_000;

export const twinKey: Attack = {
  name: "twin-key",
  summary: "One key is started on two nodes at once",
  oneTargetAtATime: true,
  async run(scene: Scene) {
    const { network, target } = scene;
    const signed = new Map<string, string>();
    const conflicts = new Set<string>();
    const hear = (duty: string, block: string) => {
      if ((signed.get(duty) ?? block) !== block) conflicts.add(duty);
      signed.set(duty, block);
    };
    await scene.mustConnect({
      onMessage(message) {
        if (message[0] === Tag.Announce) {
          const { slot, rank, hash } = readAnnounce(message);
          hear(`the seal of slot ${slot}, rank ${rank}`, hash);
        } else if (message[0] === Tag.Votes) {
          for (const { position, kind, member, target } of readVotes(message)) {
            hear(`member ${member}'s vote of kind ${kind} at ${position}`, target);
          }
        }
      },
    });

    const twins = [0, 1].map(() => network.addNode(target.client, [network.spareKey]));
    const statuses = () => Promise.all(twins.map((twin) => twin.ask("tessera_status")));
    const areCaughtUp = async () => (await statuses()).every((status) => status?.caughtUp);
    const caughtUp = await waitFor(CATCHING_UP_MILLIS, areCaughtUp);
    await sleepUntil(slotStart(network.clock, network.nextSpareSlot() - 0.2));
    const [sender] = network.takeAccounts(1);
    await Promise.all(twins.map((twin) => twin.submit([scene.firstTransfer(sender)])));
    await scene.sleepSlots(1);
    const voting = (await statuses()).filter((status) => status?.keys[0].voting).length;
    await Promise.all(twins.map((twin) => twin.kill()));

    conflicts.forEach((duty) => scene.mustHold(false, `signed twice: ${duty}`));
    scene.mustHold(voting < 2, "voted with the key on both nodes");
    scene.mustHappen(caughtUp, "the twins did not catch up");
    return `started the key on two nodes, of which ${voting} came to vote`;
  },
};
