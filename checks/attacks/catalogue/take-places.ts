// One address opens connections under thirty identities, and thirty of its neighbours in the same
// /24 open one each. Eight newcomers then arrive, each from a subnet of its own, and the attackers
// all come again to push them out. Everyone behaves well once connected.
//
// Must hold: every newcomer gets and keeps a place, and the attackers are left with at most 8 of the
// node's 25 (spec N4).

import { setTimeout as sleep } from "node:timers/promises";
import type { Peer } from "../harness/peer.js";
import type { Attack, Scene } from "../harness/scene.js";

const IDENTITIES = 30;
const NEWCOMERS = 8;
const MAX_PLACES = 8;
/** A node with no room greets a newcomer, and closes up to 2 s later (spec N5). */
const SETTLING_MILLIS = 4000;

export const takePlaces: Attack = {
  name: "take-places",
  summary: "One address and its neighbours try to take all of a node's places for peers",
  async run(scene: Scene) {
    const addresses = [
      ...Array(IDENTITIES).fill(scene.address()),
      ...Array.from({ length: IDENTITIES }, (_, index) => scene.address(0, 2 + index)),
    ];
    const elsewhere = Array.from({ length: NEWCOMERS }, () => `${scene.network.takeSubnet()}.0.1`);
    const attackers = await arrive(scene, addresses);
    scene.mustHappen(attackers.length > 0, "the attacker could not connect");
    const unopposed = countOpen(attackers);
    const newcomers = await arrive(scene, elsewhere);
    attackers.push(...(await arrive(scene, addresses)));

    const [held, admitted] = [countOpen(attackers), countOpen(newcomers)];
    scene.mustHold(held <= MAX_PLACES, `left one subnet ${held} places`);
    scene.mustHold(admitted === NEWCOMERS, `kept ${admitted} of ${NEWCOMERS} newcomers`);
    return `held ${unopposed} places while nobody else asked, and ${held} in the end`;
  },
};

async function arrive(scene: Scene, addresses: string[]): Promise<Peer[]> {
  const peers = [];
  for (const from of addresses) peers.push(await scene.connect({ from }));
  await sleep(SETTLING_MILLIS);
  return peers.filter((peer) => peer !== undefined);
}

function countOpen(peers: Peer[]): number {
  return peers.filter(({ isOpen }) => isOpen).length;
}
