// JSON-RPC to one node that is believed, over a WebSocket or HTTP.

/** An error that a node answered with. `code` is one of the spec's (R3, R6). */
export class NodeError extends Error {
  constructor(
    readonly code: number,
    message: string,
    readonly data?: unknown,
  ) {
    super(`${code} ${message}${data === undefined ? "" : `: ${JSON.stringify(data)}`}`);
  }
}

export interface Wire {
  /** Rejects with a `NodeError` if the node refuses, and with any other if no answer comes. */
  call(method: string, params: unknown[]): Promise<any>;
  /** A wire that has ended is never used again. */
  readonly hasEnded: boolean;
  close(): void;
}

/** What is needed of the standard class, which the package `ws` has too. */
export type WebSocketClass = new (url: string) => {
  send(text: string): void;
  close(): void;
  addEventListener(type: "open" | "close" | "error" | "message", hear: (event: any) => void): void;
};

interface Reply {
  id: number;
  result?: unknown;
  error?: { code: number; message: string; data?: unknown };
}

const requestOf = (id: number, method: string, params: unknown[]) =>
  JSON.stringify({ jsonrpc: "2.0", id, method, params });

function resultOf({ result, error }: Reply): unknown {
  if (error) throw new NodeError(error.code, error.message, error.data);
  return result;
}

export class HttpWire implements Wire {
  hasEnded = false;
  private readonly open = new Set<AbortController>();

  constructor(
    private readonly url: string,
    private readonly patienceMillis: number,
  ) {}

  async call(method: string, params: unknown[]): Promise<unknown> {
    const request = new AbortController();
    const timer = setTimeout(() => request.abort(), this.patienceMillis);
    this.open.add(request);
    try {
      const response = await fetch(this.url, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: requestOf(1, method, params),
        signal: request.signal,
      });
      if (!response.ok) throw new Error(`${method} got HTTP ${response.status}`);
      return resultOf(await response.json());
    } finally {
      clearTimeout(timer);
      this.open.delete(request);
    }
  }

  close(): void {
    this.hasEnded = true;
    this.open.forEach((request) => request.abort());
  }
}

export class SocketWire implements Wire {
  hasEnded = false;
  private readonly socket: InstanceType<WebSocketClass>;
  private readonly open = new Map<number, (reply: Reply | Error) => void>();
  /** Requests that wait for the socket to open. */
  private unsent?: string[] = [];
  private lastId = 0;
  private heard = 0;

  constructor(
    url: string,
    private readonly patienceMillis: number,
    WebSocket: WebSocketClass,
  ) {
    this.socket = new WebSocket(url);
    this.socket.addEventListener("open", () => {
      this.unsent?.forEach((text) => this.socket.send(text));
      this.unsent = undefined;
    });
    this.socket.addEventListener("message", ({ data }) => this.hear(String(data)));
    this.socket.addEventListener("error", () => this.close());
    this.socket.addEventListener("close", () => this.close());
  }

  private hear(text: string): void {
    this.heard++;
    try {
      const reply: Reply = JSON.parse(text);
      this.open.get(reply.id)?.(reply);
    } catch {
      this.close();
    }
  }

  async call(method: string, params: unknown[]): Promise<unknown> {
    if (this.hasEnded) throw new Error("the connection has ended");
    const id = ++this.lastId;
    const heardBefore = this.heard;
    let timer;
    const reply = await new Promise<Reply | Error>((settle) => {
      this.open.set(id, settle);
      timer = setTimeout(() => {
        settle(new Error(`${method} got no answer in time`));
        // A connection can die with no sign of it.
        if (this.heard === heardBefore) this.close();
      }, this.patienceMillis);
      const text = requestOf(id, method, params);
      if (this.unsent) this.unsent.push(text);
      else this.socket.send(text);
    });
    clearTimeout(timer);
    this.open.delete(id);
    if (reply instanceof Error) throw reply;
    return resultOf(reply);
  }

  close(): void {
    if (this.hasEnded) return;
    this.hasEnded = true;
    this.socket.close();
    this.open.forEach((settle) => settle(new Error("the connection has ended")));
  }
}
