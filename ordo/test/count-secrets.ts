/** Loaded into a node before it starts. As a connection closes, it prints how many secrets TLS derived. */

import { TLSSocket } from "node:tls";

const { emit } = TLSSocket.prototype;
let secrets = 0;

TLSSocket.prototype.emit = function (this: TLSSocket, event: string, ...details: unknown[]) {
  if (event === "keylog") secrets++;
  if (event === "close") console.error(`${secrets} secrets`);
  return Reflect.apply(emit, this, [event, ...details]);
};
