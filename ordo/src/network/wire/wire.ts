/**
 * The peers' sockets and TLS, which have a thread of their own. Their system calls would take a third
 * of the node's. If that thread fails or hangs, the process ends. See journal/decisions/ordo/ordo-votes.md.
 */

import type { Worker } from "node:worker_threads";
import { ALL_PLACES } from "../../node/open-files.js";
import { report } from "../../report.js";
import { startWatched } from "../../watchdog.js";
import type { Identity } from "../identity.js";
import { Connection } from "./connection.js";
import { Post, type Endpoint, type News, type Order } from "./post.js";

export class Wire {
  isListening = false;
  private readonly connections = new Map<number, Connection>();
  private readonly post: Post<Order, News>;
  private readonly thread: Worker;
  private lastDial = 0;
  private settleListening?: (failure?: string) => void;

  /** `answer` gets each caller that has finished its handshake. */
  constructor(
    { tls }: Identity,
    private readonly answer: (caller: Connection) => void,
    maxCallers = ALL_PLACES.callers,
  ) {
    this.thread = startWatched("sockets", new URL("./thread.js", import.meta.url), {
      tls,
      maxCallers,
    });
    this.post = new Post(this.thread, queueMicrotask, this.hear.bind(this), (id, data) =>
      this.connections.get(id)?.push(data),
    );
    this.thread.unref();
  }

  async listen(endpoint: Endpoint): Promise<void> {
    this.thread.ref();
    this.post.note({ type: "listen", endpoint });
    const failure = await new Promise<string | undefined>((it) => (this.settleListening = it));
    if (failure) throw new Error(failure);
    this.isListening = true;
  }

  stop(): void {
    this.isListening = false;
    this.post.note({ type: "stop" });
    this.thread.unref();
  }

  /** Its callers are closed unread. */
  bar(origin: string, millis: number): void {
    this.post.note({ type: "bar", origin, millis });
  }

  dial(found: Promise<Endpoint>): Connection {
    const connection = this.add(++this.lastDial);
    found.then(
      (endpoint) =>
        connection.destroyed || this.post.note({ type: "dial", id: connection.id, endpoint }),
      (error) => connection.destroy(error),
    );
    return connection;
  }

  private add(id: number): Connection {
    const connection = new Connection(id, this.post);
    this.connections.set(id, connection);
    return connection.on("error", () => {}).on("close", () => this.connections.delete(id));
  }

  private hear(news: News): unknown {
    switch (news.type) {
      case "listening":
        return this.settleListening!(news.failure);
      case "warning":
        return report(news.text);
      case "secure":
        const connection = this.connections.get(news.id) ?? this.add(news.id);
        Object.assign(connection, news.ends, { identity: news.identity });
        return news.id > 0 ? connection.emit("secure") : this.answer(connection);
      case "taken":
        return this.connections.get(news.id)?.noteWritten(news.bytes);
      case "closed":
        const closed = this.connections.get(news.id);
        return news.failure ? closed?.destroy(new Error(news.failure)) : closed?.end();
    }
  }
}
