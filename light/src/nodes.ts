// Several nodes of one chain, of which one is asked for as long as it answers.

import { demand } from "./bytes.js";
import { Pace } from "./pace.js";
import {
  HttpWire,
  NodeError,
  type Request,
  SocketWire,
  type WebSocketClass,
  type Wire,
  WRONG_CHAIN,
} from "./wire.js";

export interface NodeOptions {
  genesisHash: string;
  /** Their `ws://`, `wss://`, `http://` or `https://` addresses, in the order to try them. */
  nodes: string[];
  /** Needed for WebSockets before Node.js 22: the class of the package `ws`. */
  WebSocket?: WebSocketClass;
  /** After so long with no answer the next node is asked. Keep it above a slot and 2 s. */
  patienceMillis?: number;
  /** Hears of each failure that is followed by another try. */
  onTrouble?: (node: string, error: Error) => void;
}

/** As a wire's. */
export type Send = (...requests: Request[]) => Promise<any>;

const PATIENCE_MILLIS = 10_000;
const [FIRST_PAUSE_MILLIS, LAST_PAUSE_MILLIS] = [50, 2000];

/**
 * Refused, outbid, beaten, and a wrong request or parameter. Any other code, such as a gateway's
 * own, may follow a payment that ran.
 */
const LASTING = [1010, 1014, 4007, -32600, -32602];
/** Another node may have that history, method or chain, but this one will not. */
const LACKING = [4002, -32601, -32603, WRONG_CHAIN];
const TOO_MANY_CALLS = -32005;

interface Connection {
  wire: Wire;
  /** Since when it has brought nothing but refusals. */
  refusingSince?: number;
}

export class Nodes {
  private readonly connections = new Map<string, Connection>();
  private readonly paces: Pace[];
  private attempts = 0;
  private current = 0;
  private isClosed = false;

  constructor(private readonly options: NodeOptions) {
    const { genesisHash, nodes, WebSocket = globalThis.WebSocket } = options;
    demand(/^0x[0-9a-f]{64}$/i.test(genesisHash), "genesisHash must be 0x and 64 hex digits");
    demand(Array.isArray(nodes) && nodes.length > 0, "nodes must list at least one address");
    for (const url of nodes) {
      demand(/^(ws|http)s?:\/\//.test(url) && URL.canParse(url), `${url} is no node's address`);
      demand(WebSocket || url.startsWith("http"), `${url} needs the option WebSocket`);
    }
    this.options = { ...options, nodes: [...new Set(nodes)], WebSocket };
    this.paces = this.options.nodes.map(() => new Pace());
    // So that the first payment need not wait for a handshake.
    this.connectionTo(nodes[0]);
  }

  /** The work must be safe to repeat. It ends only with an answer, a lasting error or the signal. */
  async attempt<T>(work: (send: Send) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const { nodes, onTrouble } = this.options;
    const lacking = new Map<number, NodeError>();
    const age = this.attempts++;
    let index = this.current;
    for (let tries = 1, pause = FIRST_PAUSE_MILLIS; ; tries++) {
      signal?.throwIfAborted();
      demand(!this.isClosed, "the client is closed");
      let millis = 0;
      try {
        const send: Send = (...requests) => this.sendInTurn(index, age, requests, signal);
        const answer = await unlessAborted(work(send), signal);
        this.current = index;
        return answer;
      } catch (error: any) {
        signal?.throwIfAborted();
        if (error instanceof NodeError && LACKING.includes(error.code)) {
          lacking.set(index, error);
          const all = [...lacking.values()];
          if (all.length === nodes.length) throw all.find(({ code }) => code === 4002) ?? error;
        } else if (error instanceof NodeError && LASTING.includes(error.code)) {
          throw error;
        }
        if (!this.isClosed) onTrouble?.(nodes[index], error);
        millis = Math.min(Number(error.data?.retry_after_millis) || 0, 30_000);
      }
      do index = (index + 1) % nodes.length;
      while (lacking.has(index));
      if (tries % nodes.length === 0) {
        millis = Math.max(millis, pause * (0.5 + Math.random() / 2));
        pause = Math.min(2 * pause, LAST_PAUSE_MILLIS);
      }
      await unlessAborted(new Promise((done) => setTimeout(done, millis)), signal);
    }
  }

  /** Asks each node but the present one once, and gives the answers that come. */
  async askOthers(request: Request, signal?: AbortSignal): Promise<any[]> {
    const { nodes, onTrouble } = this.options;
    const age = this.attempts++;
    const asked = [...nodes.keys()]
      .filter((index) => index !== this.current)
      .map((index) =>
        this.sendInTurn(index, age, [request], signal).then(
          (answer) => [answer],
          (error) => (onTrouble?.(nodes[index], error), []),
        ),
      );
    return (await unlessAborted(Promise.all(asked), signal)).flat();
  }

  private async sendInTurn(index: number, age: number, requests: Request[], signal?: AbortSignal) {
    const slowDown = await this.paces[index].turn(age);
    signal?.throwIfAborted();
    try {
      return await this.send(this.options.nodes[index], requests);
    } catch (error) {
      if (error instanceof NodeError && error.code === TOO_MANY_CALLS) slowDown();
      throw error;
    }
  }

  /** A connection that only refuses is ended, since a balancer may lead the next one elsewhere. */
  private async send(url: string, requests: Request[]): Promise<unknown> {
    const connection = this.connectionTo(url);
    try {
      const answer = await connection.wire.send(requests);
      connection.refusingSince = undefined;
      return answer;
    } catch (error) {
      if (error instanceof NodeError && !LASTING.includes(error.code)) {
        const since = (connection.refusingSince ??= performance.now());
        if (performance.now() - since >= this.patienceMillis) connection.wire.close();
      }
      throw error;
    }
  }

  private get patienceMillis(): number {
    return this.options.patienceMillis ?? PATIENCE_MILLIS;
  }

  private connectionTo(url: string): Connection {
    demand(!this.isClosed, "the client is closed");
    let connection = this.connections.get(url);
    if (!connection || connection.wire.hasEnded) {
      const { genesisHash, WebSocket } = this.options;
      const to = { url, genesisHash, patienceMillis: this.patienceMillis };
      const wire = url.startsWith("ws") ? new SocketWire(to, WebSocket!) : new HttpWire(to);
      this.connections.set(url, (connection = { wire }));
    }
    return connection;
  }

  close(): void {
    this.isClosed = true;
    this.paces.forEach((pace) => pace.close());
    this.connections.forEach(({ wire }) => wire.close());
  }
}

function unlessAborted<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  if (!signal) return work;
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}
