// One address opens connections under thirty identities, and thirty of its neighbours in the same
// /24 open one each. All behave well.
//
// Must hold: the address keeps at most 8 of the node's 25 places, and a newcomer from another
// subnet still gets one (spec N4).

import { setTimeout as sleep } from "node:timers/promises";
import type { Peer } from "../harness/peer.js";
import type { Attack, Scene } from "../harness/scene.js";

const IDENTITIES = 30;
const MAX_PLACES = 8;
/** A node with no room greets a newcomer, and closes up to 2 s later (spec N5). */
const SETTLING_MILLIS = 4000;

export const takePlaces: Attack = {
  name: "take-places",
  summary: "One address, and then its subnet, tries to take all of a node's places for peers",
  async run(scene: Scene) {
    const occupy = async (address: (index: number) => string) => {
      const peers: (Peer | undefined)[] = [];
      for (let index = 0; index < IDENTITIES; index++) {
        peers.push(await scene.connect({ from: address(index) }));
      }
      await sleep(SETTLING_MILLIS);
      return peers.filter((peer) => peer?.isOpen).length;
    };
    const byAddress = await occupy(() => scene.address());
    const byNeighbours = await occupy((index) => scene.address(0, 2 + index));
    scene.mustHappen(scene.traffic().connections > 0, "the attacker could not connect");
    scene.mustHold(byAddress <= MAX_PLACES, `gave one address ${byAddress} places`);

    const newcomer = await scene.connect({ from: `${scene.network.takeSubnet()}.0.1` });
    await sleep(SETTLING_MILLIS);
    scene.mustHold(newcomer?.isOpen, "had no place for a newcomer");
    return `one address kept ${byAddress} places, and its neighbours ${byNeighbours}`;
  },
};
