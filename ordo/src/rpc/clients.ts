/** The connections of RPC clients. Together they get one budget of memory, and one share of time. */

import type { Socket } from "node:net";
import type { Duplex } from "node:stream";
import { largestCrowd, overBudget, Room } from "../budget.js";
import { CHECKS_AHEAD } from "../core/checks.js";
import { DiskFault } from "../disk.js";
import { Intake } from "../intake.js";
import { originOf } from "../network/addresses.js";
import { ALL_PLACES } from "../node/open-files.js";
import { report } from "../report.js";
import { Presence } from "./presence.js";
import { FairQueue, inSlices, SHARES, type Steps } from "../steps.js";

/** Of one address, for sharing its time. */
const REMEMBERED_CONNECTIONS = 16;
const BUDGET_BYTES = 2 ** 27;
/** Past this much of requests that wait their turns, the rest are left in their senders' sockets. */
const READ_AHEAD_BYTES = 2 ** 23;
/** About 256 payments. */
const LONG_QUEUE_BYTES = 2 ** 18 + 2 ** 16;
const CHECK_EVERY_BYTES = 2 ** 22;
const CHECK_EVERY_MILLIS = 100;
const SUBSCRIPTION_BYTES = 2 ** 28;
/** Roughly what a waiting job costs besides its text. */
const JOB_BYTES = 1024;
/** And what each piece of an unfinished request costs, though it be one byte. */
const PIECE_BYTES = 256;
const TURN_MILLIS = 1;
/** Past this, nothing more is done for a client until it has read everything. */
const MAX_UNREAD_BYTES = 2 ** 20;
/** After this long, and a millisecond more for each 500 bytes, it is the first to go if memory is short. */
const READ_MILLIS = 10_000;
/** It then also goes if so many events wait. Each may hold a header or a justification, uncounted. */
const MAX_WAITING_EVENTS = 1024;

/** Work for a client. Each step yields how many bytes it has added to the answer. */
export type Work<T> = Generator<number, T>;

/** For steps that add nothing to an answer. */
export function* asWork<T>(steps: Steps<T>): Work<T> {
  for (let step = steps.next(); ; step = steps.next()) {
    if (step.done) return step.value;
    yield 0;
  }
}

interface Job {
  bytes: number;
  /** If it gives a promise, its bytes are held until that settles. */
  work: Work<void | Promise<void>>;
}

export class Client {
  readonly origin: string;
  readonly intake: Intake;
  readonly presence = new Presence();
  /** Shared by the clients of one origin. */
  turns = new FairQueue(REMEMBERED_CONNECTIONS);
  /** So is this count of their requests that wait. */
  unbegun = { count: 0 };
  /** Of its jobs, and of answers and notices that wait (R5). */
  keptBytes = 0;
  /** The part of that which is requests not yet begun. */
  aheadBytes = 0;
  /** Of HTTP answers that wait behind an unread one, where the socket cannot count them. */
  queuedBytes = 0;
  waitingEvents = 0;
  /** Set while it is behind with its reading. */
  readByMillis?: number;
  /** How much had been read when its last whole request came. */
  private wholeBytes = 0;
  /** In how many pieces the rest has come. */
  private pieces = 0;
  private current?: Job;
  /** These go first, so that none tells of an earlier state than an answer has. */
  private readonly notifications: Job[] = [];
  /** Calls that were postponed. They have waited for their turns once already. */
  private readonly resumed: Job[] = [];
  private readonly requests: Job[] = [];
  /** What can be begun for the last of those, ahead of their turns. */
  private readonly preparations: { job: Job; prepare(): void }[] = [];

  constructor(
    readonly socket: Socket,
    readonly clients: Clients,
  ) {
    this.origin = originOf(socket.remoteAddress ?? "");
    this.intake = new Intake(socket, () => clients.schedule(this));
    this.intake.on("drain", () => this.noteReading());
  }

  notePiece(): void {
    this.pieces++;
    this.clients.spend(PIECE_BYTES);
  }

  /** Before a WebSocket's message. Those of one turn, or else of one event, share a system call. */
  gather(): void {
    if (this.intake.writableCorked) return;
    this.intake.cork();
    process.nextTick(() => this.intake.uncork());
  }

  noteReading(): void {
    this.readByMillis = undefined;
    this.clients.schedule(this);
  }

  /** With an unfinished request, and the answers that it has not read. */
  get heldBytes(): number {
    const unfinishedBytes = this.intake.givenBytes - this.wholeBytes + PIECE_BYTES * this.pieces;
    return this.socket.destroyed ? 0 : unfinishedBytes + this.keptBytes + this.unreadBytes;
  }

  private get unreadBytes(): number {
    return this.intake.writableLength + this.queuedBytes;
  }

  takeRequest(bytes: number, work: Job["work"], prepare?: () => void): void {
    this.wholeBytes = this.intake.givenBytes;
    this.pieces = 0;
    this.enqueue(this.requests, bytes, work, prepare);
  }

  /** For a call that was postponed. */
  takeAgain<T>(work: Work<T>): Promise<T> {
    return new Promise((resolve) => {
      function* resolving() {
        resolve(yield* work);
      }
      this.enqueue(this.resumed, 0, resolving());
    });
  }

  takeNotification(work: Work<void>): void {
    this.enqueue(this.notifications, 0, work);
  }

  /** The notifications of one new head, or of one move of F. */
  takeEvent(work: Work<void>): void {
    this.waitingEvents++;
    this.takeNotification(this.telling(work));
  }

  private *telling(event: Work<void>): Work<void> {
    this.waitingEvents--;
    yield* event;
  }

  private enqueue(queue: Job[], bytes: number, work: Job["work"], prepare?: () => void): void {
    if (this.socket.destroyed) return;
    const job = { bytes: 0, work };
    queue.push(job);
    if (prepare) this.preparations.push({ job, prepare });
    if (queue === this.requests) this.readAhead(1, JOB_BYTES + bytes);
    this.charge(job, JOB_BYTES + bytes);
    this.clients.schedule(this);
  }

  private readAhead(count: number, bytes: number): void {
    this.unbegun.count += count;
    this.aheadBytes += bytes;
    this.clients.aheadBytes += bytes;
  }

  end(): void {
    this.presence.end();
    this.readAhead(-this.requests.length, -this.aheadBytes);
  }

  /** One with no request waiting is always read, so that no flood can shut it out. */
  private get mayRead(): boolean {
    if (this.socket.destroyed) return false;
    return this.requests.length === 0 || this.clients.aheadBytes < READ_AHEAD_BYTES;
  }

  private nextRequest(): Job | undefined {
    const job = this.requests.shift();
    if (job) this.readAhead(-1, -job.bytes);
    return job;
  }

  /** Does a little of its work. Returns false if there is none, or none that it is ready for. */
  step(): boolean {
    try {
      const hasRead = this.mayRead && this.intake.feed();
      if (hasRead) this.notePiece();
      return this.work() || hasRead;
    } catch (error) {
      // Whatever a request does costs its client the connection, and never ends the process.
      if (error instanceof DiskFault) throw error;
      this.clients.noteFailure(error);
      this.socket.destroy();
      return false;
    }
  }

  private work(): boolean {
    if (this.socket.destroyed || this.readByMillis) return false;
    const job = (this.current ??=
      this.notifications.shift() ?? this.resumed.shift() ?? this.nextRequest());
    if (!job) return false;
    if (this.preparations[0]?.job === job) this.preparations.shift();
    this.prepareOne();
    const { done, value } = job.work.next();
    if (done) this.finish(job, value);
    else this.charge(job, value);
    if (this.unreadBytes >= MAX_UNREAD_BYTES) {
      this.readByMillis = performance.now() + READ_MILLIS + this.unreadBytes / 500;
    }
    return true;
  }

  private prepareOne(): void {
    if (this.requests.length - this.preparations.length >= CHECKS_AHEAD) return;
    this.preparations.shift()?.prepare();
  }

  private finish(job: Job, sent: void | Promise<void>): void {
    this.current = undefined;
    const release = () => (this.keptBytes -= job.bytes);
    if (sent) void sent.then(release);
    else release();
  }

  private charge(job: Job, bytes: number): void {
    job.bytes += bytes;
    this.keptBytes += bytes;
    this.clients.spend(bytes);
  }
}

export class Clients {
  readonly subscriptions = new Room(SUBSCRIPTION_BYTES);
  aheadBytes = 0;
  private readonly all = new Map<Duplex, Client>();
  /** Those that may have work. Addresses share the time, and an address's clients share its part. */
  private readonly waiting = new Set<Client>();
  private readonly addresses = new FairQueue();
  private readonly timer = setInterval(() => this.check(), CHECK_EVERY_MILLIS);
  private uncheckedBytes = 0;
  private hasFailed = false;

  constructor(private readonly maxConnections = ALL_PLACES.clients) {}

  add(socket: Socket): Client {
    const client = new Client(socket, this);
    const neighbour = [...this.all.values()].find(({ origin }) => origin === client.origin);
    if (neighbour) [client.turns, client.unbegun] = [neighbour.turns, neighbour.unbegun];
    this.all.set(client.intake, client);
    socket.on("close", () => {
      this.all.delete(client.intake);
      client.end();
    });
    if (this.all.size > this.maxConnections) {
      this.all.delete(largestCrowd(this.all.values()).at(-1)!.intake.destroy());
    }
    return client;
  }

  /** Otherwise a request that has waited was held up by something else, and refusing it mends nothing. */
  get hasLongQueue(): boolean {
    return this.aheadBytes >= LONG_QUEUE_BYTES;
  }

  get(intake: Duplex): Client | undefined {
    return this.all.get(intake);
  }

  /** Only the first is told, so that no client can fill the log. */
  noteFailure(error: unknown): void {
    if (!this.hasFailed) report(`WARNING: closed an RPC client: ${(error as Error).stack}`);
    this.hasFailed = true;
  }

  schedule(client: Client): void {
    if (this.waiting.has(client)) return;
    this.waiting.add(client);
    client.turns.add(String(client.socket.remotePort), () => this.giveTurn(client));
    this.addresses.add(client.origin, () => client.turns.runNext());
    if (this.addresses.length === 1) void inSlices(this.working(), SHARES.clients, "rpc");
  }

  private *working(): Steps<void> {
    for (;;) {
      this.addresses.runNext();
      if (this.addresses.length === 0) return;
      yield;
    }
  }

  private giveTurn(client: Client): void {
    this.waiting.delete(client);
    const endMillis = performance.now() + TURN_MILLIS;
    let mayHaveMore = client.step();
    while (mayHaveMore && performance.now() < endMillis) mayHaveMore = client.step();
    // Its address pays for the writing too.
    client.intake.uncork();
    if (mayHaveMore) this.schedule(client);
  }

  /** Much can be queued between two timers. */
  spend(bytes: number): void {
    this.uncheckedBytes += bytes;
    if (this.uncheckedBytes > CHECK_EVERY_BYTES) this.check();
  }

  private check(): void {
    this.uncheckedBytes = 0;
    const heldBytes = [...this.all.values()].reduce((sum, it) => sum + it.heldBytes, 0);
    const late = [...this.all.values()].filter(
      (it) => (it.readByMillis ?? Infinity) < performance.now(),
    );
    const lateAheadBytes = late.reduce((sum, it) => sum + it.aheadBytes, 0);
    for (const { socket, aheadBytes, waitingEvents } of late) {
      const takesRoom = aheadBytes > 0 && lateAheadBytes >= READ_AHEAD_BYTES / 2;
      if (heldBytes > BUDGET_BYTES || takesRoom || waitingEvents >= MAX_WAITING_EVENTS)
        socket.destroy();
    }
    for (const { socket } of overBudget(this.all.values(), BUDGET_BYTES)) socket.destroy();
  }

  stop(): void {
    clearInterval(this.timer);
    for (const { socket } of this.all.values()) socket.destroy();
  }
}
