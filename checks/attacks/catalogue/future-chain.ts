// A member seals a chain of 60 blocks, one for each of its turns far ahead, and prevotes its tip. It
// signs nothing twice, so it risks no stake, and it could do the same in every round with full blocks.
// Finality is stalled meanwhile, so that the chain stays live.
//
// Must hold: the node relays at most 10 of the blocks (spec N4).

import type { Hex } from "../../history/scale.js";
import { announceWhole, junkBlock, Onlooker, serveBlocks } from "../harness/member.js";
import type { Attack, Scene } from "../harness/scene.js";
import { type Block, makeHeader, prevote } from "../protocol/wire.js";

const BLOCKS = 60;
const MOST_RELAYED = 10;

export const futureChain: Attack = {
  name: "future-chain",
  summary: "A member votes for a long chain of its own blocks, whose slots are far ahead",
  stallsFinality: true,
  async run(scene: Scene) {
    const { network, target } = scene;
    const held = new Map<Hex, Block>();
    const onlooker = await Onlooker.join(scene);
    const peer = await scene.mustConnect({ onMessage: serveBlocks(held) });
    scene.stallFinality();
    await scene.sleepSlots(1);
    let tip = (await target.ask("tessera_status"))?.progress.head;
    scene.mustHappen(tip && peer.isOpen, "the target did not name its head");

    for (const slot of network.farSpareSlots(BLOCKS)) {
      const block = junkBlock(scene, (root) => makeHeader(tip, slot, root, network.spareKey));
      tip = block.header;
      held.set(tip.hash, block);
      peer.send(announceWhole(block));
    }
    peer.send(prevote(peer.status!, tip, network.spareKey, network.members));
    await scene.sleepSlots(2);
    scene.mustHappen(peer.isOpen, "the member's vote was refused");

    const relayed = [...held.values()].filter(({ header }) => onlooker.wasRelayed(header)).length;
    scene.mustHold(relayed <= MOST_RELAYED, `relayed ${relayed} blocks of the future`);
    return `sealed ${BLOCKS} blocks, of which ${relayed} were relayed`;
  },
};
