// A member seals a thousand different blocks for its one slot, each with a body of 20 kB, and
// announces them whole. Nothing but its own patience limits their number.
//
// Must hold: the node relays or stores at most a tenth of them (spec N4).

import { setTimeout as sleep } from "node:timers/promises";
import { blake256 } from "../../history/crypto.js";
import { unhex } from "../../history/scale.js";
import { awaitTurn, Onlooker } from "../harness/member.js";
import type { Attack, Scene } from "../harness/scene.js";
import { bytes } from "../protocol/transactions.js";
import { announce, bodyRoot, type Header, wholeEntry } from "../protocol/wire.js";

const PEERS = 5;
const RIVALS = 1000;
const BODY_BYTES = 20_000;
/** Asking for every body would look like a flood. */
const SAMPLE_EVERY = 50;

export const rivalBlocks: Attack = {
  name: "rival-blocks",
  summary: "A member seals a thousand blocks for one slot",
  async run(scene: Scene) {
    const bodies = Array.from({ length: RIVALS }, () =>
      bytes(unhex(scene.random.bytes(BODY_BYTES))),
    );
    const onlooker = await Onlooker.join(scene);
    const connect = (_: unknown, index: number) =>
      scene.mustConnect({ from: scene.address(index) });
    const peers = await Promise.all(Array.from({ length: PEERS }, connect));
    const seal = await awaitTurn(scene);
    scene.mustHappen(peers[0].isOpen, "the member was dropped before its turn");

    const rivals: Header[] = [];
    for (const [index, transaction] of bodies.entries()) {
      rivals.push(seal(bodyRoot([blake256(transaction)])));
      peers[index % PEERS].send(announce(rivals[index], [wholeEntry(transaction)]));
      if (index % PEERS === 0) await sleep(1);
    }
    await scene.sleepSlots(1);

    const sample = rivals.filter((_, index) => (index + 1) % SAMPLE_EVERY === 0);
    let stored = 0;
    for (const header of sample) stored += Number(await onlooker.isBodyServed(header));
    const relayed = rivals.filter((header) => onlooker.wasRelayed(header)).length;
    scene.mustHold(relayed <= RIVALS / 10, `relayed ${relayed} of ${RIVALS} rivals`);
    scene.mustHold(
      stored <= sample.length / 10,
      `serves ${stored} of ${sample.length} sampled bodies`,
    );
    return `sealed ${RIVALS} rivals, of which ${relayed} were relayed`;
  },
};
