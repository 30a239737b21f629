/** Makes Node's HTTP server ignore every offer to upgrade but a WebSocket's. */

import { IncomingMessage } from "node:http";
import type { Duplex } from "node:stream";

/** Node would take any offer to upgrade, such as `h2c`, for a WebSocket's. */
export class Request extends IncomingMessage {
  declare private offersUpgrade: boolean;

  get upgrade(): boolean {
    return this.offersUpgrade && this.headers.upgrade?.toLowerCase() === "websocket";
  }

  set upgrade(isOffered: boolean) {
    this.offersUpgrade = isOffered;
  }
}

interface Parser {
  incoming: Request | null;
  /** Gives how many bytes it took. */
  execute(bytes: Buffer): number | Error;
}

/** Node's parser stops after any request that makes an offer, and the server would drop the rest. */
function executeAll(this: Parser, bytes: Buffer): number | Error {
  const { execute } = Object.getPrototypeOf(this) as Parser;
  for (let total = 0; ;) {
    const taken = execute.call(this, bytes.subarray(total));
    if (typeof taken !== "number") return taken;
    total += taken;
    if (taken === 0 || total === bytes.length || this.incoming?.upgrade) return total;
  }
}

/** For a connection that the server has been given. */
export function readPastOffers(connection: Duplex): void {
  (connection as Duplex & { parser: Parser }).parser.execute = executeAll;
}
