// A client sends a batch whose answers pass every limit, and whose last call has an id of lists
// nested 20,000 deep. A node that refuses that call by its id must write the id out.
//
// Must hold: only what every attack asks. Above all, no node exits (spec R4).

import { rpcRequest } from "../harness/rpc.js";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";

const CODE_KEY = `0x${Buffer.from(":code").toString("hex")}`;
const ANSWER_BYTES = 32 << 20;
const DEPTH = 20_000;
const PATIENCE_MILLIS = 60_000;

export const nestedId: Attack = {
  name: "nested-id",
  summary: "A client ends a large batch with an id of deeply nested lists",
  async run(scene: Scene) {
    const code = await scene.target.ask("state_getStorage", CODE_KEY);
    scene.mustHappen(code, "the node did not give its program");
    const call = `${JSON.stringify(rpcRequest("state_getStorage", [CODE_KEY]))},`;
    const id = "[".repeat(DEPTH) + "]".repeat(DEPTH);
    const body = `[${call.repeat(Math.ceil(ANSWER_BYTES / code.length) + 1)}{"id":${id}}]`;

    const socket = scene.rpcSocket().resume();
    socket.write("POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n");
    socket.write(`Content-Length: ${body.length}\r\n\r\n${body}`);
    scene.mustHold(
      await waitFor(PATIENCE_MILLIS, () => socket.destroyed),
      "never finished the batch",
    );
    return `sent ${body.length} bytes, and got ${megabytes(socket.bytesRead)}`;
  },
};
