// Strangers send Blocks answers that nobody asked for, full of empty transactions. Each is one byte
// on the wire, but costs a hash and an object to decode. A stranger that is dropped comes back.
//
// Must hold: the network carries on as if nothing were happening (spec N4).

import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { bytes } from "../protocol/transactions.js";
import { blocks, makeHeader } from "../protocol/wire.js";

export const decodeBomb: Attack = {
  name: "decode-bomb",
  summary: "Strangers send unasked answers that are cheap to send and dear to decode",
  async run(scene: Scene) {
    const header = makeHeader({ hash: scene.random.bytes(32), number: 0 }, 1, Buffer.alloc(32));
    const body = Array(65_000).fill(bytes(Buffer.alloc(0)));
    const bomb = blocks(0, Array(4).fill({ header, body }));
    await scene.flood(scene.isShort ? 8 : 100, 100, () => [bomb]);
    const { sentBytes, connections } = scene.traffic();
    return `sent ${megabytes(sentBytes)} over ${connections} connections`;
  },
};
