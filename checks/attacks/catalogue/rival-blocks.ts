// A member seals 200 different blocks for its one slot, each with a body of 20 kB. It announces each
// whole. Since a node also fetches every head that a Status names (spec N6), it names each in a Status
// too, and serves it when asked. Finality is stalled meanwhile, by pausing the third node, because
// otherwise the rivals are dead within two seconds.
//
// Must hold: the node relays at most 50 of them, and stores no greater share (spec N4).

import { blake256 } from "../../history/crypto.js";
import { type Hex, unhex } from "../../history/scale.js";
import { awaitTurn, Onlooker, serveBlocks } from "../harness/member.js";
import type { Attack, Scene } from "../harness/scene.js";
import { bytes } from "../protocol/transactions.js";
import { announce, type Block, bodyRoot, wholeEntry } from "../protocol/wire.js";

const PEERS = 10;
const RIVALS = 200;
const MOST_KEPT = 50;
const BODY_BYTES = 20_000;
/** Time for the target to ask a peer for one head, before that peer names the next. */
const PAUSE_SLOTS = 0.25;
/** Asking for every body would look like a flood. */
const SAMPLE_EVERY = 10;

export const rivalBlocks: Attack = {
  name: "rival-blocks",
  summary: "A member seals block after block for one slot",
  stallsFinality: true,
  async run(scene: Scene) {
    const junk = () => bytes(unhex(scene.random.bytes(BODY_BYTES)));
    const transactions = Array.from({ length: RIVALS }, junk);
    const rivals = new Map<Hex, Block>();
    const onlooker = await Onlooker.join(scene);
    const connect = (_: unknown, index: number) =>
      scene.mustConnect({ from: scene.address(index), onMessage: serveBlocks(rivals) });
    const peers = await Promise.all(Array.from({ length: PEERS }, connect));
    const seal = await awaitTurn(scene);
    scene.mustHappen(peers[0].isOpen, "the member was dropped before its turn");

    scene.stallFinality();
    for (const [index, transaction] of transactions.entries()) {
      const header = seal(bodyRoot([blake256(transaction)]));
      rivals.set(header.hash, { header, body: [transaction] });
      const peer = peers[index % PEERS];
      peer.claimHead(header);
      peer.send(announce(header, [wholeEntry(transaction)]));
      if (peer === peers.at(-1)) await scene.sleepSlots(PAUSE_SLOTS);
    }
    await scene.sleepSlots(1);

    const headers = [...rivals.values()].map(({ header }) => header);
    let stored = 0;
    for (const header of headers.filter((_, index) => (index + 1) % SAMPLE_EVERY === 0)) {
      if (await onlooker.isBodyServed(header)) stored += SAMPLE_EVERY;
    }
    const relayed = headers.filter((header) => onlooker.wasRelayed(header)).length;
    scene.mustHold(relayed <= MOST_KEPT, `relayed ${relayed} rivals`);
    scene.mustHold(stored <= MOST_KEPT, `serves about ${stored} rivals, judging by a sample`);
    return `sealed ${RIVALS} rivals, of which ${relayed} were relayed`;
  },
};
