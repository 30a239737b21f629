// A stranger plants pairs of unsealed headers. The first of a pair is numbered just above the
// finalized block, on a made-up parent, so it is dead and goes unchecked (spec B4). The second names
// it but claims a far number, so it waits. The stranger leaves, comes back and sends only Status,
// each of which may set the node searching for thousands of missing parents.
//
// Must hold: the network carries on as if nothing were happening.

import { setTimeout as sleep } from "node:timers/promises";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { announce, makeHeader } from "../protocol/wire.js";

/** Few enough that a connection is not dropped for flooding. */
const PAIRS_PER_VISIT = 900;
const VISIT_MILLIS = 400;
const FAR_AHEAD = 4000;

export const junkHeaders: Attack = {
  name: "junk-headers",
  summary: "A stranger plants unsealed headers, then makes the node search for their parents",
  async run(scene: Scene) {
    let pairs = 0;
    for (let visit = 0; visit < (scene.isShort ? 4 : 16); visit++) {
      pairs += await plant(scene, scene.address(100 + visit));
    }
    scene.mustHappen(pairs > 0, "no header was sent");
    await scene.sleepSlots(1);
    await scene.flood(8, 200, (peer) => Array(20).fill(peer.status));
    return `sent ${2 * pairs} headers and then Status, ${megabytes(scene.traffic().sentBytes)} in all`;
  },
};

async function plant(scene: Scene, from: string): Promise<number> {
  const peer = await scene.connect({ from });
  const finalized = (await scene.target.ask("tessera_status"))?.progress.finalized;
  if (!peer?.isOpen || !finalized) return 0;
  const root = Buffer.alloc(32);
  for (let pair = 0; pair < PAIRS_PER_VISIT; pair++) {
    const dead = makeHeader({ hash: scene.random.bytes(32), number: finalized.number }, 1, root);
    const waiting = makeHeader({ hash: dead.hash, number: finalized.number + FAR_AHEAD }, 1, root);
    peer.send(announce(dead), announce(waiting));
  }
  await sleep(VISIT_MILLIS);
  peer.close();
  return PAIRS_PER_VISIT;
}
