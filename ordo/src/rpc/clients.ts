/** The connections of RPC clients. Together they get one budget of memory, and only spare time. */

import type { Socket } from "node:net";
import { overBudget } from "../budget.js";
import { inSlices, inSpareTime, type Steps } from "../steps.js";

const BUDGET_BYTES = 2 ** 27;
const CHECK_EVERY_BYTES = 2 ** 22;
const CHECK_EVERY_MILLIS = 100;
/** Roughly what a waiting request costs besides its text. */
const REQUEST_BYTES = 512;

class Client {
  /** How much had been read when its last whole request came. */
  wholeBytes = 0;
  waitingBytes = 0;
  readonly requests = new Set<{ bytes: number; answer(): void }>();

  constructor(readonly socket: Socket) {}

  /** An unfinished request, those that wait, and the answers that it has not read. */
  get heldBytes(): number {
    const { bytesRead, writableLength, destroyed } = this.socket;
    return destroyed ? 0 : bytesRead - this.wholeBytes + this.waitingBytes + writableLength;
  }
}

export class Clients {
  private readonly all = new Map<Socket, Client>();
  /** Those with a request. They take turns, so that one's long queue delays no other. */
  private readonly waiting = new Set<Client>();
  private isAnswering = false;
  private readonly timer = setInterval(() => this.check(), CHECK_EVERY_MILLIS);
  private uncheckedBytes = 0;

  add(socket: Socket): void {
    this.all.set(socket, new Client(socket));
    socket.on("close", () => this.all.delete(socket));
  }

  /** Takes a whole request, and has it answered in its turn. */
  take(socket: Socket, length: number, answer: () => void): void {
    const client = this.all.get(socket);
    if (!client) return;
    const bytes = length + REQUEST_BYTES;
    client.wholeBytes = socket.bytesRead;
    client.waitingBytes += bytes;
    client.requests.add({ bytes, answer });
    this.waiting.add(client);
    if (!this.isAnswering) void inSlices(this.answering(), inSpareTime);
    this.isAnswering = true;
    this.spend(bytes);
  }

  private *answering(): Steps<void> {
    for (const client of this.waiting) {
      const [request] = client.requests;
      this.waiting.delete(client);
      if (client.socket.destroyed) continue;
      client.requests.delete(request);
      client.waitingBytes -= request.bytes;
      if (client.requests.size > 0) this.waiting.add(client);
      request.answer();
      yield;
    }
    this.isAnswering = false;
  }

  /** Much can be queued between two timers. */
  spend(bytes: number): void {
    this.uncheckedBytes += bytes;
    if (this.uncheckedBytes > CHECK_EVERY_BYTES) this.check();
  }

  private check(): void {
    this.uncheckedBytes = 0;
    for (const { socket } of overBudget(this.all.values(), BUDGET_BYTES)) socket.destroy();
  }

  stop(): void {
    clearInterval(this.timer);
    for (const socket of this.all.keys()) socket.destroy();
  }
}
