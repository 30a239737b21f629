/** JSON-RPC 2.0 over WebSocket and HTTP POST, on one port (R1). */

import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { WebSocketServer, type WebSocket } from "ws";
import { DiskFault } from "../disk.js";
import type { Node } from "../node/node.js";
import { report } from "../node/report.js";
import { Clients } from "./clients.js";
import { methods, type Methods } from "./methods.js";
import { RpcError } from "./params.js";
import { topics, type Topic } from "./subscriptions.js";

const MAX_CONNECTIONS = 1024;
const MAX_REQUEST_BYTES = 2 ** 24;
const MAX_BATCH = 4096;
const MAX_SUBSCRIPTIONS = 65_536;
const MAX_BATCH_BYTES = 2 ** 26;

/** One WebSocket client, and its subscriptions. */
class Session {
  private readonly stops = new Map<string, () => void>();
  private nextId = 1;
  /** Notifications wait here while a request is handled, so that they follow its answer. */
  private held?: string[];

  constructor(
    private readonly socket: WebSocket,
    private readonly clients: Clients,
  ) {
    socket.on("error", () => socket.terminate());
    socket.on("close", () => this.stops.forEach((stop) => stop()));
  }

  answer(handle: () => string | undefined): void {
    // Nobody would stop a subscription that began after the close.
    if (this.socket.readyState !== this.socket.OPEN) return;
    const held: string[] = (this.held = []);
    const answer = handle();
    this.held = undefined;
    for (const text of answer ? [answer, ...held] : held) this.send(text);
  }

  private send(text: string): void {
    if (this.held) return void this.held.push(text);
    this.socket.send(text);
    this.clients.spend(text.length);
  }

  subscribe({ notification: method, start }: Topic, params: unknown[]): string {
    if (this.stops.size >= MAX_SUBSCRIPTIONS) {
      throw new RpcError("internal", "too many subscriptions");
    }
    const subscription = String(this.nextId++);
    const notify = (result: unknown) =>
      this.send(JSON.stringify({ jsonrpc: "2.0", method, params: { subscription, result } }));
    const end = () => void this.unsubscribe(subscription);
    this.stops.set(subscription, start({ notify, end }, ...params));
    return subscription;
  }

  unsubscribe(subscription: string): boolean {
    this.stops.get(subscription)?.();
    return this.stops.delete(subscription);
  }
}

type Handler = (params: unknown[], session?: Session) => unknown;

export class RpcServer {
  private readonly http = createServer((request, response) => this.post(request, response));
  private readonly sockets = new WebSocketServer({ noServer: true, maxPayload: MAX_REQUEST_BYTES });
  private readonly clients = new Clients();
  private readonly handlers = new Map<string, Handler>();

  constructor(private readonly node: Node) {
    const names = () => ({ methods: [...this.handlers.keys()].sort() });
    const table: Methods = { ...methods(node), rpc_methods: names };
    for (const [name, method] of Object.entries(table)) {
      this.handlers.set(name, (params) => method(...params));
    }
    for (const [name, topic] of Object.entries(topics(node))) {
      const unsubscribe = topic.unsubscribe ?? name.replace("subscribe", "unsubscribe");
      this.handlers.set(name, (params, session) => needs(session).subscribe(topic, params));
      this.handlers.set(unsubscribe, ([id], session) => needs(session).unsubscribe(String(id)));
    }
    this.http.maxConnections = MAX_CONNECTIONS;
    this.http.on("connection", (socket) => this.clients.add(socket));
    this.http.on("upgrade", (request, stream, head) => {
      this.sockets.handleUpgrade(request, stream, head, (socket) => {
        const session = new Session(socket, this.clients);
        socket.on("message", (data: Buffer) => {
          const answer = () => session.answer(() => this.handle(String(data), session));
          this.clients.take(request.socket, data.length, answer);
        });
      });
    });
  }

  async start(): Promise<void> {
    await once(this.http.listen(this.node.config.rpc), "listening");
    this.http.on("error", (error) => report(`cannot accept a client: ${error.message}`));
  }

  stop(): void {
    this.http.close();
    this.clients.stop();
  }

  private post(request: IncomingMessage, response: ServerResponse): void {
    if (request.method !== "POST") return void response.writeHead(405, { allow: "POST" }).end();
    const chunks: Buffer[] = [];
    let bytes = 0;
    request.on("data", (chunk: Buffer) => {
      bytes += chunk.length;
      if (bytes > MAX_REQUEST_BYTES) request.destroy();
      else chunks.push(chunk);
    });
    const respond = () => {
      const answer = this.handle(Buffer.concat(chunks.splice(0)).toString());
      response.writeHead(answer ? 200 : 204, { "content-type": "application/json" }).end(answer);
      this.clients.spend(answer?.length ?? 0);
    };
    request.on("end", () => this.clients.take(request.socket, bytes, respond));
  }

  private handle(text: string, session?: Session): string | undefined {
    let request: unknown;
    try {
      request = JSON.parse(text);
    } catch {
      return failure(null, new RpcError("parse"));
    }
    if (!Array.isArray(request)) return this.call(request, session);
    if (request.length === 0 || request.length > MAX_BATCH) {
      return failure(null, new RpcError("request", `a batch has 1 to ${MAX_BATCH} calls`));
    }
    let bytes = 0;
    const answers = request.flatMap((one) => {
      const isFull = bytes > MAX_BATCH_BYTES;
      const answer = isFull
        ? failure(one?.id, new RpcError("internal", "the batch is too large"))
        : this.call(one, session);
      bytes += answer?.length ?? 0;
      return answer ?? [];
    });
    return answers.length > 0 ? `[${answers.join(",")}]` : undefined;
  }

  /** A call with no id is a notification, which gets no answer. */
  private call(request: unknown, session?: Session): string | undefined {
    const { jsonrpc, id, method, params } = (request ?? {}) as Record<string, unknown>;
    if (id != null && typeof id !== "string" && typeof id !== "number") {
      return failure(null, new RpcError("request"));
    }
    if (jsonrpc !== "2.0" || typeof method !== "string")
      return failure(id, new RpcError("request"));
    let answer;
    try {
      const handler = this.handlers.get(method);
      if (!handler) throw new RpcError("method");
      if (params && !Array.isArray(params)) throw new RpcError("params", "expected a list");
      const given = ((params ?? []) as unknown[]).map((param) => param ?? undefined);
      answer = JSON.stringify({ jsonrpc: "2.0", id, result: handler(given, session) ?? null });
    } catch (error) {
      if (error instanceof DiskFault) throw error;
      const known = error instanceof RpcError ? error : new RpcError("internal", `${error}`);
      answer = failure(id, known);
    }
    return id === undefined ? undefined : answer;
  }
}

function needs(session?: Session): Session {
  if (!session) throw new RpcError("method", "subscriptions need a WebSocket");
  return session;
}

function failure(id: unknown, error: RpcError): string {
  return JSON.stringify({ jsonrpc: "2.0", id: id ?? null, error });
}
