import { once } from "node:events";
import { type OutgoingHttpHeaders, request } from "node:http";
import { text } from "node:stream/consumers";
import { WebSocket } from "ws";

const TIMEOUT_MILLIS = 30_000;

export interface Reply {
  result?: any;
  error?: { code?: number; message: string; data?: unknown };
}

export interface PostOptions {
  /** The address that it connects from. */
  from?: string;
  headers?: OutgoingHttpHeaders;
}

export function rpcRequest(method: string, params: unknown[] = [], id = 1) {
  return { jsonrpc: "2.0", id, method, params };
}

/** One HTTP POST on a connection of its own. Any failure comes back as an error reply. */
export function post(url: string, body: unknown, options: PostOptions = {}): Promise<any> {
  return new Promise((resolve, reject) => {
    const settings = {
      method: "POST",
      agent: false,
      localAddress: options.from,
      headers: { "content-type": "application/json", ...options.headers },
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    };
    request(url, settings, (response) => text(response).then(JSON.parse).then(resolve, reject))
      .on("error", reject)
      .end(JSON.stringify(body));
  }).catch((error) => ({ error: { message: String(error) } }));
}

/** JSON-RPC over a WebSocket. Once that closes, every call gets an error reply. */
export class Session {
  private readonly waiting = new Map<number, (reply: Reply) => void>();
  private readonly listeners = new Map<string, (notice: any) => void>();
  private ids = 0;

  private constructor(private readonly socket: WebSocket) {
    socket.on("message", (data) => {
      const { id, params, ...reply } = JSON.parse(String(data));
      if (params) this.listeners.get(params.subscription)?.(params.result);
      else this.waiting.get(id)?.(reply);
    });
    socket.on("error", () => socket.terminate());
    socket.on("close", () => this.waiting.forEach((answer) => answer(CLOSED)));
  }

  static async open(url: string, options: PostOptions = {}): Promise<Session> {
    const { from: localAddress, headers } = options;
    const socket = new WebSocket(url, { localAddress, headers, handshakeTimeout: TIMEOUT_MILLIS });
    await once(socket, "open");
    return new Session(socket);
  }

  get isOpen(): boolean {
    return this.socket.readyState === WebSocket.OPEN;
  }

  /** With a listener, the call is a subscription. */
  call(method: string, params: unknown[] = [], listen?: (notice: any) => void): Promise<Reply> {
    if (!this.isOpen) return Promise.resolve(CLOSED);
    const id = ++this.ids;
    this.socket.send(JSON.stringify(rpcRequest(method, params, id)));
    return new Promise((resolve) =>
      this.waiting.set(id, (reply) => {
        this.waiting.delete(id);
        if (listen && !reply.error) this.listeners.set(reply.result, listen);
        resolve(reply);
      }),
    );
  }

  close(): void {
    this.socket.terminate();
  }
}

const CLOSED: Reply = { error: { message: "the connection closed" } };
