/** Whatever ends HTTP on a connection waits for the answers to the requests before it (R1). */

import { STATUS_CODES, type Server, type ServerResponse } from "node:http";
import type { Duplex } from "node:stream";

/** Of what Node's server reports. Anything else gets 400. */
const STATUS_OF_ERROR: Record<string, number> = {
  ERR_HTTP_REQUEST_TIMEOUT: 408,
  HPE_CHUNK_EXTENSIONS_OVERFLOW: 413,
  HPE_HEADER_OVERFLOW: 431,
};

export function closeWith(connection: Duplex, status: number): void {
  if (!connection.writable) return;
  connection.end(`HTTP/1.1 ${status} ${STATUS_CODES[status]}\r\nConnection: close\r\n\r\n`);
}

export class Pipelines {
  private readonly unsent = new WeakMap<Duplex, Set<ServerResponse>>();
  /** The parser reports its error again for each piece that follows. */
  private readonly failed = new WeakSet<Duplex>();

  constructor(server: Server) {
    server.on("request", ({ socket }, response) => {
      const unsent = this.unsent.get(socket) ?? new Set();
      this.unsent.set(socket, unsent.add(response));
      response.on("close", () => unsent.delete(response));
    });
    server.on("clientError", ({ code = "" }: NodeJS.ErrnoException, connection) => {
      if (this.failed.has(connection)) return;
      this.failed.add(connection);
      this.afterAnswers(connection, () => closeWith(connection, STATUS_OF_ERROR[code] ?? 400));
    });
  }

  /** A request that has not come whole gets no answer. */
  afterAnswers(connection: Duplex, then: () => void): void {
    const last = [...(this.unsent.get(connection) ?? [])].findLast(({ req }) => req.complete);
    if (last) last.on("close", then);
    else then();
  }
}
