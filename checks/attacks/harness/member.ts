// What the attacks of a dishonest member share: waiting for its turn, and finding out what became
// of its blocks.

import { blake256 } from "../../history/crypto.js";
import { type Hex, unhex } from "../../history/scale.js";
import { bytes } from "../protocol/transactions.js";
import * as wire from "../protocol/wire.js";
import type { Peer } from "./peer.js";
import type { Scene } from "./scene.js";
import { sleepUntil, slotStart, waitFor } from "./time.js";

const JUNK_BYTES = 20_000;
const ANSWER_MILLIS = 10_000;
/** So that the slot has begun by the target's clock too. */
const MARGIN_MILLIS = 20;

/**
 * Waits for the spare key's slot, and gives a way to seal children of the target's head. Until then
 * the key prevotes as others do, since a key that is not heard has the last turn (spec B8).
 * With `early` it returns half a slot ahead, which leaves time to be asked for a body before a
 * backup's block is final.
 */
export async function awaitTurn(
  scene: Scene,
  { early = false } = {},
): Promise<(bodyRoot: Buffer) => wire.Header> {
  const { network, target } = scene;
  const { members, spareKey, clock } = network;
  const voted = new Set<string>();
  const voter = await scene.mustConnect({
    from: `${network.takeSubnet()}.0.1`,
    onMessage(message, peer) {
      const [vote] = message[0] === wire.Tag.Votes ? wire.readVotes(message) : [];
      if (vote?.kind !== wire.PREVOTE || voted.has(vote.position)) return;
      voted.add(vote.position);
      peer.send(wire.voteAlike(message, spareKey, members.indexOf(spareKey), members.length));
    },
  });
  const slot = network.nextSpareSlot();
  // On a busy machine another author may still go first, so the head is taken before the slot.
  await sleepUntil(slotStart(clock, slot - (early ? 0.5 : 0.2)));
  const head = (await target.ask("tessera_status"))?.progress.head;
  scene.mustHappen(head, "the target did not name its head");
  if (!early) await sleepUntil(slotStart(clock, slot) + MARGIN_MILLIS);
  voter.close();
  return (bodyRoot) => wire.makeHeader(head, slot, bodyRoot, spareKey);
}

/** Seals a block whose body is one transaction of random bytes. */
export function junkBlock(scene: Scene, seal: (bodyRoot: Buffer) => wire.Header): wire.Block {
  const transaction = bytes(unhex(scene.random.bytes(JUNK_BYTES)));
  return { header: seal(wire.bodyRoot([blake256(transaction)])), body: [transaction] };
}

export function announceWhole({ header, body }: wire.Block): Buffer {
  return wire.announce(header, body.map(wire.wholeEntry));
}

/** Answers requests for these blocks, and tells of each that it serves. */
export function serveBlocks(held: Map<Hex, wire.Block>, onServed = (_: wire.Block) => {}) {
  return (message: Buffer, peer: Peer) => {
    if (message[0] !== wire.Tag.GetBlocks) return;
    const { id, hash } = wire.readGetBlocks(message);
    const block = hash && held.get(hash);
    peer.send(wire.blocks(id, block ? [block] : []));
    if (block) onServed(block);
  };
}

/** An innocent peer of the target, which sees what it relays and can ask what it has stored. */
export class Onlooker {
  private readonly announced = new Set<Hex>();
  private readonly answers = new Map<number, boolean>();
  private requests = 0;
  private peer!: Peer;

  static async join(scene: Scene): Promise<Onlooker> {
    const onlooker = new Onlooker();
    onlooker.peer = await scene.mustConnect({
      from: `${scene.network.takeSubnet()}.0.1`,
      onMessage: (message) => onlooker.hear(message),
    });
    return onlooker;
  }

  wasRelayed({ hash }: wire.Header): boolean {
    return this.announced.has(hash);
  }

  async isBodyServed({ hash }: wire.Header): Promise<boolean> {
    const id = ++this.requests;
    this.peer.send(wire.getBlocks(id, hash, 1));
    await waitFor(ANSWER_MILLIS, () => this.answers.has(id) || !this.peer.isOpen);
    return this.answers.get(id) ?? false;
  }

  private hear(message: Buffer): void {
    if (message[0] === wire.Tag.Announce) this.announced.add(wire.readAnnounce(message).hash);
    if (message[0] === wire.Tag.Blocks) {
      const { id, hasBody } = wire.readBlocks(message);
      this.answers.set(id, hasBody);
    }
  }
}
