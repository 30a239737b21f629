/** The connections of RPC clients. Together they get one budget of memory, and one slice of time. */

import type { Socket } from "node:net";
import { overBudget } from "../budget.js";
import { inSlices, type Steps } from "../steps.js";

const BUDGET_BYTES = 2 ** 27;
const CHECK_EVERY_BYTES = 2 ** 22;
const CHECK_EVERY_MILLIS = 100;
/** Roughly what a waiting request costs besides its text. */
const REQUEST_BYTES = 512;

class Client {
  /** How much had been read when its last whole request came. */
  wholeBytes = 0;
  waitingBytes = 0;

  constructor(readonly socket: Socket) {}

  /** An unfinished request, those that wait, and the answers that it has not read. */
  get heldBytes(): number {
    const { bytesRead, writableLength, destroyed } = this.socket;
    return destroyed ? 0 : bytesRead - this.wholeBytes + this.waitingBytes + writableLength;
  }
}

export class Clients {
  private readonly all = new Map<Socket, Client>();
  /** In the order of arrival. */
  private readonly waiting = new Set<{ client: Client; bytes: number; answer(): void }>();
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
    if (this.waiting.add({ client, bytes, answer }).size === 1) void inSlices(this.answering());
    this.spend(bytes);
  }

  private *answering(): Steps<void> {
    for (const request of this.waiting) {
      request.client.waitingBytes -= request.bytes;
      if (!request.client.socket.destroyed) request.answer();
      this.waiting.delete(request);
      if (this.waiting.size > 0) yield;
    }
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
