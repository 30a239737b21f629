/** Messages over a socket, in frames and two lanes (N2). */

import type { EventEmitter } from "node:events";
import { byteLength, encode, ensure, DecodeError, EMPTY } from "../core/codec/scale.js";
import { attentiveMillis, SHARES, type Share } from "../steps.js";
import { laneOf, MAX_MESSAGE_BYTES, Message } from "./messages.js";

const HEADER_BYTES = 3;
const LANE = 1;
const END = 2;
/** Smaller than a frame may be: a vote waits behind at most one of these. */
const FRAME_BYTES = 16_384 - HEADER_BYTES;
const CLOGGED_BYTES = 2 ** 23;
const MAX_BACKLOG_BYTES = 2 ** 26;
/** A peer whose messages have taken this long waits for the others, and for the node's own work. */
const TURN_MILLIS = 2;

/** A message, ready to be sent to any number of peers. */
export interface Frames {
  lane: number;
  frames: Buffer[];
  /** In lane 1, it gives way to any message that has not begun. */
  isBulk?: boolean;
}

export function frame(message: Message): Frames {
  return inFrames(encode(Message, message));
}

export function inFrames(
  bytes: Buffer,
  lane = laneOf(bytes[0]) ?? Number(bytes.length > 4 * FRAME_BYTES),
): Frames {
  const frames = [];
  for (let start = 0; start < bytes.length; start += FRAME_BYTES) {
    const part = bytes.subarray(start, start + FRAME_BYTES);
    const flags = start + part.length === bytes.length ? lane | END : lane;
    frames.push(Buffer.concat([Buffer.of(flags, part.length & 255, part.length >> 8), part]));
  }
  return { lane, frames };
}

/** As much of a socket as a link uses. */
export interface Stream extends EventEmitter {
  readonly writableLength: number;
  readonly writableCorked: number;
  readonly writableNeedDrain: boolean;
  write(bytes: Buffer): unknown;
  cork(): void;
  uncork(): void;
  read(): unknown;
  isPaused(): boolean;
  pause(): unknown;
  resume(): unknown;
  destroy(): unknown;
}

export class Link {
  /** Why the link closed, once it has. */
  closedBy?: string;
  /** This node dialled it, or it is a boot node, or has proved a member's key. Any other is a stranger (N14). */
  isVetted = false;
  /** Whom its work and its place count against (N4): a member's key, or else its address. */
  origin = "";
  private unread: Buffer = EMPTY;
  /** For each lane, the message so far, in a buffer that doubles. */
  private readonly partial = [0, 1].map(() => ({ bytes: EMPTY as Buffer, length: 0 }));
  private readonly slowLane: Buffer[] = [];
  private slowBytes = 0;
  private readonly bulk: Buffer[][] = [];
  private bulkBytes = 0;
  /** What it has sent waits to be read. */
  isAwaitingTurn = false;
  private heardMillis = attentiveMillis();

  /** `receive` may throw a DecodeError, which closes the link (N4). */
  constructor(
    private readonly socket: Stream,
    private readonly receive: (message: Buffer) => void,
    private readonly laneOfTag = laneOf,
  ) {
    socket.on("data", (chunk: Buffer) => this.take(chunk));
    socket.on("drain", () => this.feedSlowLane());
    socket.on("error", (error) => this.close(error.message));
    socket.on("close", () => this.close("closed by the peer"));
  }

  /** Of the thread, for reading its messages and answering them. */
  get share(): Share {
    return this.isVetted ? SHARES.vetted : SHARES.strangers;
  }

  get backlogBytes(): number {
    return this.socket.writableLength + this.slowBytes + this.bulkBytes;
  }

  /** Transactions can wait, so none are sent or offered on top of this. */
  get isClogged(): boolean {
    return this.backlogBytes - this.bulkBytes > CLOGGED_BYTES;
  }

  get hasRoomForBulk(): boolean {
    return this.backlogBytes <= CLOGGED_BYTES;
  }

  /** With the messages that it has begun, and not ended. */
  get heldBytes(): number {
    return this.backlogBytes + byteLength(this.partial.map(({ bytes }) => bytes));
  }

  /** N3. A peer whose bytes wait for their turn is not the one that is slow. */
  get silentMillis(): number {
    return this.isAwaitingTurn ? 0 : attentiveMillis() - this.heardMillis;
  }

  close(reason: string): void {
    this.closedBy ??= reason;
    this.socket.destroy();
  }

  send(message: Message | Frames): void {
    if (this.closedBy) return;
    if (this.backlogBytes > MAX_BACKLOG_BYTES) return this.close("it does not read");
    const { lane, frames, isBulk } = "frames" in message ? message : frame(message);
    this.cork();
    if (lane === 0) {
      for (const bytes of frames) this.socket.write(bytes);
    } else if (isBulk) {
      this.bulk.push(frames);
      this.bulkBytes += byteLength(frames);
    } else {
      this.enterSlowLane(frames);
    }
    this.feedSlowLane();
  }

  private enterSlowLane(frames: Buffer[]): void {
    this.slowLane.push(...frames);
    this.slowBytes += byteLength(frames);
  }

  /** What is sent before the next `await` shares a system call. */
  private cork(): void {
    if (this.socket.writableCorked) return;
    this.socket.cork();
    queueMicrotask(() => this.socket.uncork());
  }

  private feedSlowLane(): void {
    while (!this.socket.writableNeedDrain && !this.closedBy) {
      if (this.slowLane.length === 0 && this.bulk.length > 0) {
        this.bulkBytes -= byteLength(this.bulk[0]);
        this.enterSlowLane(this.bulk.shift()!);
      }
      const bytes = this.slowLane.shift();
      if (!bytes) return;
      this.slowBytes -= bytes.length;
      this.cork();
      this.socket.write(bytes);
    }
  }

  private take(chunk: Buffer): void {
    this.unread = this.unread.length > 0 ? Buffer.concat([this.unread, chunk]) : chunk;
    if (!this.isAwaitingTurn) this.awaitTurn();
  }

  private awaitTurn(): void {
    this.isAwaitingTurn = true;
    this.share.run(() => {
      this.gather();
      this.isAwaitingTurn = false;
      this.read();
      if (!this.isAwaitingTurn) this.socket.resume();
    }, this.origin);
    if (this.isAwaitingTurn) this.socket.pause();
  }

  /**
   * Takes all that came during the wait. A resumed socket gives one chunk and is paused again, so
   * a peer that writes little and often would get one message read for each turn of a flooder.
   */
  private gather(): void {
    if (this.socket.isPaused() && this.unread.length < FRAME_BYTES) this.socket.read();
  }

  private read(): void {
    this.heardMillis = attentiveMillis();
    const endMillis = performance.now() + TURN_MILLIS;
    this.heed(() => {
      while (this.unread.length >= HEADER_BYTES && !this.closedBy) {
        const bytes = this.unread;
        const end = HEADER_BYTES + bytes.readUInt16LE(1);
        ensure(bytes[0] <= (LANE | END) && end > HEADER_BYTES, "a bad frame");
        if (bytes.length < end) return;
        this.unread = bytes.subarray(end);
        this.takeFrame(bytes[0], bytes.subarray(HEADER_BYTES, end));
        if (performance.now() > endMillis) return this.awaitTurn();
      }
    });
  }

  /** For work on what came by this link. A DecodeError closes it (N4). */
  heed(work: () => void): void {
    try {
      work();
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      this.close(`it broke the protocol: ${error.message}`);
    }
  }

  private takeFrame(flags: number, payload: Buffer): void {
    const lane = flags & LANE;
    const partial = this.partial[lane];
    if (partial.length > 0 || !(flags & END)) {
      const length = partial.length + payload.length;
      ensure(length <= MAX_MESSAGE_BYTES[lane], "a message is too large");
      if (length > partial.bytes.length) partial.bytes = Buffer.concat([partial.bytes], 2 * length);
      partial.length += payload.copy(partial.bytes, partial.length);
      if (!(flags & END)) return;
      payload = partial.bytes.subarray(0, length);
      this.partial[lane] = { bytes: EMPTY, length: 0 };
    }
    ensure((this.laneOfTag(payload[0]) ?? lane) === lane, "a message is in the wrong lane");
    this.receive(payload);
  }
}
