// A peer with no key that only listens (spec N1 to N3), for headers and votes.

import { type Endpoint, Peer } from "../../attacks/harness/peer.js";
import { Tag } from "../../attacks/protocol/wire.js";
import { Cursor, hex, type Hex } from "../../history/scale.js";
import { type Header, readHeader, type Vote } from "./headers.js";
import { until } from "./time.js";

export interface Listener {
  mustLeave?(): boolean;
  onHeader?(header: Header): void;
  /** `member` is the voter's index in its set. */
  onVote(vote: Vote, member: number, signature: Hex): void;
}

/** Returns when the connection has closed, or could not be made. */
export async function listen(node: Endpoint, genesis: Hex, from: string, listener: Listener) {
  const onMessage = (message: Buffer) => {
    const fields = new Cursor(message.subarray(1));
    if (message[0] === Tag.Announce) listener.onHeader?.(readHeader(fields));
    if (message[0] === Tag.Votes) readVotes(fields, listener);
  };
  const peer = await Peer.open(node, genesis, { from, onMessage });
  await until(() => !peer?.isOpen || listener.mustLeave?.());
  peer?.close();
}

function readVotes(fields: Cursor, listener: Listener): void {
  const vote = {
    set: fields.number(8),
    round: fields.number(8),
    kind: fields.number(1),
    target: fields.hash(),
    number: fields.number(4),
  };
  const [_have, included] = [fields.bytes(), fields.bytes()];
  const signatures = fields.vec(() => hex(fields.take(64)));
  for (let member = 0; member < 8 * included.length; member++) {
    const isIncluded = included[member >> 3] & (1 << (member % 8));
    if (isIncluded) listener.onVote(vote, member, signatures.shift()!);
  }
}
