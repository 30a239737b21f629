import { once } from "node:events";
import { connect } from "node:net";
import { WebSocket } from "ws";
import { Code } from "./answers.js";
import { Port } from "./layout.js";

export interface Reply {
  result?: any;
  error?: { code: number; data?: string };
}

const NO_ANSWER: Reply = { error: { code: Code.NoAnswer } };

/** JSON-RPC over a WebSocket. It tells of each answer before it reads the next message. */
export class Link {
  isClosed = false;
  readonly closed: Promise<void>;
  onNotice = (_method: string, _subscription: string, _result: any) => {};
  private readonly waiting = new Map<number, (reply: Reply) => void>();
  private ids = 0;

  private constructor(private readonly socket: WebSocket) {
    socket.on("message", (data) => {
      const { id, method, params, ...reply } = JSON.parse(String(data));
      if (method) return this.onNotice(method, params.subscription, params.result);
      this.waiting.get(id)?.(reply);
      this.waiting.delete(id);
    });
    this.closed = new Promise((resolve) =>
      socket.on("close", () => {
        this.isClosed = true;
        this.waiting.forEach((answer) => answer(NO_ANSWER));
        resolve();
      }),
    );
  }

  /** Gives nothing if the node is not listening. That is cheap, so it can be tried often. */
  static async open(host: string, port = Port.Rpc): Promise<Link | undefined> {
    try {
      const plain = connect({ host, port, noDelay: true });
      await once(plain, "connect");
      const socket = new WebSocket(`ws://${host}:${port}`, { createConnection: () => plain });
      socket.on("error", () => {});
      await once(socket, "open");
      return new Link(socket);
    } catch {
      return undefined;
    }
  }

  /** One call to the operator's listener (spec R4), which is open whenever the other is. */
  static async callAsOperator(host: string, method: string): Promise<Reply> {
    const link = await Link.open(host, Port.Operator);
    const reply = (await link?.call(method)) ?? NO_ANSWER;
    link?.socket.close();
    return reply;
  }

  call(method: string, params: unknown[] = [], onReply = (_: Reply) => {}): Promise<Reply> {
    return new Promise((resolve) => {
      const answer = (reply: Reply) => {
        onReply(reply);
        resolve(reply);
      };
      if (this.isClosed) return answer(NO_ANSWER);
      this.waiting.set(++this.ids, answer);
      this.socket.send(JSON.stringify({ jsonrpc: "2.0", id: this.ids, method, params }));
    });
  }
}
