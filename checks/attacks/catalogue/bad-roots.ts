// A member poses as the only root within reach, and passes on every vote until the target relies on
// it. It then passes on nothing, and swallows what it is given, but goes on saying that all is well.
// No quorum is without the target's keys. More connections prove the member's key, so that the target
// takes itself to be central, and its honest peer stops pushing its votes for it (spec N13.1).
//
// Must hold: finality goes on, every accepted payment is finalized, and the target stops relying on
// the root (spec N17).

import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import * as wire from "../protocol/wire.js";

/** A node that a busy machine has made drop the root shuns it for 16 slots. */
const TRUST_SLOTS = 40;
const MEMBER_PEERS = 8;
const BLOCKS = 6;
const PATIENCE_SLOTS = 12;
/** A parent must say something in each T/5, and T is a sixth of a slot. */
const BEATS_IN_A_SLOT = 60;
/** A node that knows of fewer may draw the lot to be a root itself, and is then fed with no parent. */
const ENOUGH_ROOTS = 32;

export const badRoots: Attack = {
  name: "bad-roots",
  summary: "The only root of the trees wins a validator's trust, and then passes on nothing",
  layout: "trees",
  async run(scene: Scene) {
    const { clock, spareKey, nodes } = scene.network;
    let theirs = { isFed: false, takes: 0 };
    let [isHonest, swallowed] = [true, 0];
    const root = await scene.mustConnect({
      prove: spareKey,
      advertise: `${scene.address()}:1`,
      features: wire.Features.Trees,
      onMessage(message, peer) {
        if (message[0] === wire.Tag.Tree) theirs = wire.readTree(message);
        if (message[0] === wire.Tag.Ping) peer.send(wire.answerTo(message));
        if (message[0] === wire.Tag.Votes && !isHonest) swallowed++;
      },
    });
    for (let index = 1; index < MEMBER_PEERS; index++) {
      await scene.mustConnect({ from: scene.address(10 + index), prove: spareKey });
    }
    const isReliedOn = () => theirs.isFed && theirs.takes > 0;
    const relay = (message: Buffer) => {
      if (message[0] === wire.Tag.Votes && isHonest) root.send(message);
    };
    for (const [index, node] of nodes.entries()) {
      if (node === scene.target) continue;
      await scene.mustConnect({ from: scene.address(1 + index), onMessage: relay }, node);
    }
    const madeUp = Array.from({ length: ENOUGH_ROOTS }, (_, i) => `${scene.address()}:${2 + i}`);
    const beat = () => root.send(wire.rootGiving(theirs.takes, madeUp));
    const beating = setInterval(beat, clock.slotMillis / BEATS_IN_A_SLOT);
    try {
      await waitFor(TRUST_SLOTS * clock.slotMillis, isReliedOn);
      scene.mustHappen(isReliedOn(), "the target never relied on the root");

      isHonest = false;
      const before = await finalized(scene);
      const hasRecovered = async () => !theirs.isFed && (await finalized(scene)) >= before + BLOCKS;
      await waitFor(PATIENCE_SLOTS * clock.slotMillis, hasRecovered);
      const blocks = (await finalized(scene)) - before;
      scene.mustHold(blocks >= BLOCKS, `finalized ${blocks} blocks in ${PATIENCE_SLOTS} slots`);
      scene.mustHold(!theirs.isFed, "still relies on a root that passes on nothing");
      return `was relied on, and then swallowed ${swallowed} messages of votes while ${blocks} blocks were finalized`;
    } finally {
      clearInterval(beating);
    }
  },
};

async function finalized({ target }: Scene): Promise<number> {
  return (await target.ask("tessera_status"))?.progress.finalized.number;
}
