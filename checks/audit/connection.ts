// JSON-RPC over a plain WebSocket. Everything that is answered goes into the record.

import type { Call, History, Source, Stream } from "./record.js";

const TIMEOUT_MILLIS = 20_000;

export class Connection {
  private readonly waiting = new Map<number, (reply?: any) => void>();
  private readonly listeners = new Map<string, (result: any) => void>();
  private ids = 0;
  readonly closed: Promise<unknown>;

  private constructor(
    private readonly socket: WebSocket,
    private readonly history: History,
    private readonly source: Source,
  ) {
    socket.onmessage = (event) => this.receive(JSON.parse(event.data));
    this.closed = new Promise((resolve) => (socket.onclose = resolve));
    void this.closed.then(() => this.waiting.forEach((resolve) => resolve()));
  }

  /** The source is asked for once the socket is open, since the node may restart meanwhile. */
  static open(url: string, history: History, source: () => Source) {
    return new Promise<Connection | undefined>((resolve) => {
      const socket = new WebSocket(url);
      socket.onopen = () => resolve(new Connection(socket, history, source()));
      socket.onerror = () => resolve(undefined);
    });
  }

  close(): void {
    this.socket.close();
  }

  /** Gives nothing if the node died, or did not answer in time. */
  call(method: string, ...params: unknown[]): Promise<Call | undefined> {
    return this.request(method, params, () => {});
  }

  subscribe(method: string, params: unknown[], listen: (result: any) => void = () => {}) {
    const sent = Date.now();
    return this.request(method, params, (id) => {
      const stream: Stream = { kind: "stream", ...this.source, method, params, sent, notices: [] };
      this.history.add(stream);
      this.listeners.set(id, (result) => {
        stream.notices.push({ at: Date.now(), result });
        listen(result);
      });
    });
  }

  private request(method: string, params: unknown[], accepted: (result: any) => void) {
    return new Promise<Call | undefined>((resolve) => {
      if (this.socket.readyState !== WebSocket.OPEN) return resolve(undefined);
      const id = ++this.ids;
      const sent = Date.now();
      const timer = setTimeout(() => {
        this.history.probe("protocol", false, `${this.source.node} left ${method} unanswered`);
        resolve(undefined);
      }, TIMEOUT_MILLIS);
      this.waiting.set(id, (reply) => {
        clearTimeout(timer);
        this.waiting.delete(id);
        if (!reply) return resolve(undefined);
        const { result, error } = reply;
        if (!error) accepted(result);
        const times = { sent, got: Date.now() };
        resolve(
          this.history.add({
            kind: "call",
            ...this.source,
            method,
            params,
            ...times,
            result,
            error,
          }),
        );
      });
      this.socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params }));
    });
  }

  private receive(message: any): void {
    if (!message.method) return this.waiting.get(message.id)?.(message);
    const listener = this.listeners.get(message.params.subscription);
    if (listener) return listener(message.params.result);
    this.history.probe("protocol", false, `${this.source.node} notified before giving the id`);
  }
}
