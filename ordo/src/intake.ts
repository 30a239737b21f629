/**
 * A connection, as the parsers of HTTP, WebSocket and TLS see it. What it costs to parse a byte
 * depends on how the sender frames it, so they get a little at a time, in the sender's turn (R4, N4).
 */

import type { Socket } from "node:net";
import { Duplex } from "node:stream";

const PIECE_BYTES = 4096;
const TURN_MILLIS = 1;

export class Intake extends Duplex {
  /** How much the parsers have been given. */
  givenBytes = 0;
  private unread?: Buffer;
  private isWanted = false;

  /** `wake` is called when `feed` may have something to do. */
  constructor(
    private readonly socket: Socket,
    private readonly wake: () => void,
  ) {
    super({ decodeStrings: false });
    socket.on("readable", wake);
    socket.on("end", wake);
    socket.on("error", () => this.destroy());
    socket.on("close", () => this.destroy());
    socket.on("timeout", () => this.emit("timeout"));
  }

  /** Gives the parsers the next piece. Returns false if there is none, or they are not ready. */
  feed(): boolean {
    if (!this.isWanted) return false;
    const bytes: Buffer | null = this.unread ?? this.socket.read();
    if (!bytes && !this.socket.readableEnded) return false;
    const piece = bytes && bytes.subarray(0, PIECE_BYTES);
    this.unread = bytes && bytes.length > PIECE_BYTES ? bytes.subarray(PIECE_BYTES) : undefined;
    this.givenBytes += piece?.length ?? 0;
    this.isWanted = false;
    if (this.push(piece)) this.isWanted = true;
    return true;
  }

  /** The HTTP server ends idle connections by this. */
  setTimeout(millis: number): void {
    this.socket.setTimeout(millis);
  }

  override _read(): void {
    this.isWanted = true;
    this.wake();
  }

  override _writev(writes: { chunk: Buffer; encoding: BufferEncoding }[], done: () => void): void {
    this.socket.cork();
    for (const [index, { chunk, encoding }] of writes.entries()) {
      this.socket.write(chunk, encoding, index === writes.length - 1 ? () => done() : undefined);
    }
    this.socket.uncork();
  }

  override _final(done: () => void): void {
    this.socket.end(() => this.destroy());
    done();
  }

  override _destroy(_: Error | null, done: () => void): void {
    this.socket.destroy();
    done();
  }
}

/** An intake that feeds itself, in the turns that `run` gives it. */
export function inTurns(socket: Socket, run: (turn: () => void) => void): Intake {
  let isDue = false;
  function wake(): void {
    if (isDue) return;
    isDue = true;
    // What is pushed from within a read waits in the stream, and would be parsed after the turn.
    queueMicrotask(() => run(turn));
  }
  function turn(): void {
    isDue = false;
    const endMillis = performance.now() + TURN_MILLIS;
    while (!socket.destroyed && !intake.isPaused() && intake.feed()) {
      if (performance.now() > endMillis) return wake();
    }
  }
  const intake = new Intake(socket, wake).on("resume", wake);
  return intake;
}
