// JSON-RPC to one node that is believed, over a WebSocket or HTTP.

export const WRONG_CHAIN = -1;
const GENESIS: Request = ["chain_getBlockHash", 0];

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

export type Request = [method: string, ...params: unknown[]];

export interface Wire {
  /**
   * Has one node carry out the requests in order, and gives the last one's result. Rejects with a
   * `NodeError` if the node refuses any, or follows another chain, and with any other error if no
   * answer comes.
   */
  send(requests: Request[]): Promise<any>;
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

export interface Destination {
  url: string;
  genesisHash: string;
  patienceMillis: number;
}

const requestOf = ([method, ...params]: Request, id: number) => ({
  jsonrpc: "2.0",
  id,
  method,
  params,
});

function requireChain({ url, genesisHash }: Destination, genesis: unknown): void {
  if (genesis !== genesisHash.toLowerCase()) {
    throw new NodeError(WRONG_CHAIN, `${url} follows another chain`, genesis);
  }
}

function resultOf({ result, error }: Reply): unknown {
  if (error) throw new NodeError(error.code, error.message, error.data);
  return result;
}

/** Any request may reach another node, so each asks for the genesis too. */
export class HttpWire implements Wire {
  hasEnded = false;
  private readonly open = new Set<AbortController>();

  constructor(private readonly to: Destination) {}

  async send(requests: Request[]): Promise<unknown> {
    const batch = [GENESIS, ...requests].map(requestOf);
    const answer = await this.post(batch);
    const resultFor = (id: number) => {
      // A batch that is refused whole gets one error.
      const reply = Array.isArray(answer) ? answer.find((each) => each.id === id) : answer;
      if (!reply) throw new Error("an answer is missing");
      return resultOf(reply);
    };
    requireChain(this.to, resultFor(0));
    return batch.map(({ id }) => resultFor(id)).at(-1);
  }

  private async post(batch: object[]): Promise<Reply[] | Reply> {
    const request = new AbortController();
    const timer = setTimeout(() => request.abort(), this.to.patienceMillis);
    this.open.add(request);
    try {
      const response = await fetch(this.to.url, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify(batch),
        signal: request.signal,
      });
      if (!response.ok) throw new Error(`the answer is HTTP ${response.status}`);
      return await response.json();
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
  private checked?: Promise<void>;

  constructor(
    private readonly to: Destination,
    WebSocket: WebSocketClass,
  ) {
    this.socket = new WebSocket(to.url);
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

  /** A node may work on several calls of a connection at once, so they go one by one. */
  async send(requests: Request[]): Promise<unknown> {
    let result;
    for (const request of requests) {
      // The genesis is asked for beside the first call, so that it costs no round trip.
      const [checked, answer] = await Promise.allSettled([this.check(), this.call(request)]);
      if (checked.status === "rejected") throw checked.reason;
      if (answer.status === "rejected") throw answer.reason;
      result = answer.value;
    }
    return result;
  }

  private check(): Promise<void> {
    return (this.checked ??= this.call(GENESIS)
      .then((genesis) => requireChain(this.to, genesis))
      .catch((error) => {
        this.checked = undefined;
        throw error;
      }));
  }

  private async call(request: Request): Promise<unknown> {
    if (this.hasEnded) throw new Error("the connection has ended");
    const id = ++this.lastId;
    const heardBefore = this.heard;
    let timer;
    const reply = await new Promise<Reply | Error>((settle) => {
      this.open.set(id, settle);
      timer = setTimeout(() => {
        settle(new Error(`${request[0]} got no answer in time`));
        // A connection can die with no sign of it.
        if (this.heard === heardBefore) this.close();
      }, this.to.patienceMillis);
      const text = JSON.stringify(requestOf(request, id));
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
