// One address opens 240 connections, and on each sends a Hello and then the start of a message in
// frames of one byte.
//
// Must hold: the network carries on as if nothing were happening (spec N4).

import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { hello, toFrames, unfinishedFrames } from "../protocol/wire.js";

const CONNECTIONS = 240;
const BYTES_EACH = 256 << 10;

export const tinyFrames: Attack = {
  name: "tiny-frames",
  summary: "One address sends messages in frames of one byte",
  async run(scene: Scene) {
    const greeting = toFrames(hello(scene.network.genesis));
    const burst = Buffer.concat([greeting, unfinishedFrames(1, BYTES_EACH)]);
    // A busy node may rightly refuse all of one address's crowd, so one connection goes ahead of it.
    const first = await scene.tlsSocket();
    first?.write(burst);
    const crowd = await Promise.all(Array.from({ length: CONNECTIONS }, () => scene.tlsSocket()));
    const sockets = [first, ...crowd].filter((socket) => socket !== undefined);
    scene.mustHappen(sockets.length > 0, "the attacker could not connect");
    crowd.forEach((socket) => socket?.write(burst));
    await scene.sleepSlots(scene.slots);
    return `sent ${megabytes(sockets.length * burst.length)} over ${sockets.length} connections`;
  },
};
