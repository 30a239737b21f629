// One address sends HTTP bodies that never end, in chunks of one byte. It replaces a connection that
// is closed.
//
// Must hold: only what every attack asks. Above all, no node exits (spec R4).

import type { Socket } from "node:net";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";

const CONNECTIONS = 2;
const HEAD = "POST / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
const CHUNKS = Buffer.from("1\r\n \r\n".repeat(1 << 16));

export const tinyChunks: Attack = {
  name: "tiny-chunks",
  summary: "One address sends HTTP bodies in chunks of one byte",
  async run(scene: Scene) {
    const sockets: Socket[] = [];
    let bytes = 0;
    await scene.keepUp(CONNECTIONS, 10, (index) => {
      if (!sockets[index]?.writable) {
        sockets[index] = scene.rpcSocket().resume();
        sockets[index].write(HEAD);
      }
      if (sockets[index].writableLength > HEAD.length) return;
      sockets[index].write(CHUNKS, (error) => (bytes += error ? 0 : CHUNKS.length));
    });
    scene.mustHappen(bytes > 0, "the attacker could not connect");
    return `sent ${megabytes(bytes)}`;
  },
};
