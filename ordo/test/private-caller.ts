/** Loaded into a node before it starts. A caller from 127.0.0.9 seems to be on its local network. */

import { subscribe } from "node:diagnostics_channel";
import type { Socket } from "node:net";

subscribe("net.server.socket", (message) => {
  const { socket } = message as { socket: Socket };
  if (socket.remoteAddress === "127.0.0.9") {
    Object.defineProperty(socket, "remoteAddress", { value: "10.0.0.9" });
  }
});
