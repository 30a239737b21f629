import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import type { Node } from "./node.js";

/** A way to this node that can be cut. Clearing `isCut` mends it. */
export async function cableTo({ endpoint }: Node) {
  const sockets: Socket[] = [];
  const cable = { isCut: false, address: "", cut };
  const server = createServer((caller) => {
    if (cable.isCut) return caller.destroy();
    const ends = [caller, connect(endpoint)];
    sockets.push(...ends);
    ends.forEach((end, at) => end.on("error", () => ends[1 - at].destroy()).pipe(ends[1 - at]));
  });
  await once(server.listen(0, endpoint.host), "listening");
  cable.address = `${endpoint.host}:${(server.address() as AddressInfo).port}`;
  function cut() {
    cable.isCut = true;
    sockets.splice(0).forEach((socket) => socket.destroy());
  }
  return cable;
}
