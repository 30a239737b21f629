// A member seals 200 blocks for its one slot, and gives each a child in one of its far later slots, of
// which it has no end. A node that limits rivals may still take in one that has been built on.
// Finality is stalled meanwhile, so that the rivals stay live.
//
// Must hold: the node relays at most 50 of the rivals (spec N4).

import type { Hex } from "../../history/scale.js";
import { announceWhole, awaitTurn, junkBlock, Onlooker, serveBlocks } from "../harness/member.js";
import type { Attack, Scene } from "../harness/scene.js";
import { type Block, makeHeader } from "../protocol/wire.js";

const RIVALS = 200;
const MOST_RELAYED = 50;

export const rivalsWithChildren: Attack = {
  name: "rivals-with-children",
  summary: "A member builds on each of its many rivals, in slots that are far ahead",
  stallsFinality: true,
  async run(scene: Scene) {
    const { network } = scene;
    const held = new Map<Hex, Block>();
    const onlooker = await Onlooker.join(scene);
    const peer = await scene.mustConnect({ onMessage: serveBlocks(held) });
    const seal = await awaitTurn(scene);
    scene.mustHappen(peer.isOpen, "the member was dropped before its turn");

    scene.stallFinality();
    const rivals = network.farSpareSlots(RIVALS).map((slot) => {
      const rival = junkBlock(scene, seal);
      const child = junkBlock(scene, (root) =>
        makeHeader(rival.header, slot, root, network.spareKey),
      );
      held.set(rival.header.hash, rival);
      peer.send(announceWhole(rival), announceWhole(child));
      return rival.header;
    });
    await scene.sleepSlots(2);

    const relayed = rivals.filter((header) => onlooker.wasRelayed(header)).length;
    scene.mustHold(relayed <= MOST_RELAYED, `relayed ${relayed} rivals`);
    return `sealed ${RIVALS} rivals, of which ${relayed} were relayed`;
  },
};
