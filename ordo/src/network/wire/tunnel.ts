/** One connection in the wire's thread: its handshake (N1), and its bytes both ways. */

import type { Socket } from "node:net";
import { connect, TLSSocket, type SecureContext } from "node:tls";
import { inTurns } from "../../intake.js";
import { attentiveMillis, SHARES } from "../../steps.js";
import { GROUPINGS, originOf } from "../addresses.js";
import { HANDSHAKE_MILLIS, remoteIdentity } from "../handshake.js";
import { RECEIPT_BYTES, type News, type Order, type Post, type Standing } from "./post.js";

/** N1: of key updates and tickets, and one more for each second. */
const MAX_IDLE_RECORDS = 64;
/** With so much that the node has yet to take, the rest is left in the socket. */
const [VETTED_AHEAD_BYTES, STRANGERS_AHEAD_BYTES] = [2 ** 18, 2 ** 15];

/** A subnet's unanswered callers wait apart, or in a crowd all would begin before any could finish. */
export function queueOf({ remoteAddress = "", bytesWritten }: Socket): string {
  return `${GROUPINGS[1](originOf(remoteAddress))}/${bytesWritten > 0}`;
}

export class Tunnel {
  standing?: Standing;
  private socket?: TLSSocket;
  private isSecure = false;
  private failure?: string;
  private aheadBytes = 0;
  private writtenBytes = 0;

  constructor(
    private readonly id: number,
    readonly plain: Socket,
    private readonly post: Post<News, Order>,
  ) {
    plain.on("error", ({ message }) => (this.failure ??= message));
    plain.on("close", () => {
      if (this.isDialled || this.isSecure) post.note({ type: "closed", id, failure: this.failure });
    });
  }

  private get isDialled(): boolean {
    return this.id > 0;
  }

  private get isVetted(): boolean {
    return this.standing?.isVetted ?? this.isDialled;
  }

  close(failure?: string): void {
    if (!this.plain.destroyed) this.failure = failure;
    this.plain.destroy();
  }

  /** N4: TLS reads only in the sender's turns, so handshakes and records are paid for too. */
  secure(secureContext: SecureContext): void {
    const { plain } = this;
    const intake = inTurns(plain, (turn) => {
      if (this.isVetted) SHARES.vetted.run(turn, this.standing?.origin ?? queueOf(plain));
      else SHARES.strangers.run(turn, queueOf(plain));
    });
    const options = { requestCert: true, rejectUnauthorized: false, secureContext };
    const socket = (this.socket = this.isDialled
      ? connect({ ...options, socket: intake })
      : new TLSSocket(intake, { ...options, isServer: true }));
    const timer = this.timeHandshake();
    // A socket that no TLS server has made tells of a bad record only by the last of these.
    for (const event of ["end", "error", "_tlsError"]) {
      socket.on(event, (error?: NodeJS.ErrnoException) => {
        const failure = `the TLS handshake failed: ${error?.code ?? "closed"}`;
        this.close(this.isSecure ? error?.message : failure);
      });
    }
    socket.once(this.isDialled ? "secureConnect" : "secure", () => {
      clearInterval(timer);
      this.open(socket);
    });
  }

  private timeHandshake(): NodeJS.Timeout {
    let dueMillis = attentiveMillis() + HANDSHAKE_MILLIS;
    const timer = setInterval(() => {
      if (attentiveMillis() < dueMillis) return;
      // A caller whose bytes wait for their turn is not the one that is slow.
      const isWaiting = !this.isDialled && this.plain.readableLength > 0;
      if (isWaiting) dueMillis = attentiveMillis() + HANDSHAKE_MILLIS;
      else this.close("no handshake came in time");
    }, HANDSHAKE_MILLIS / 20);
    this.plain.on("close", () => clearInterval(timer));
    return timer;
  }

  private open(socket: TLSSocket): void {
    const { id, post } = this;
    if (this.plain.destroyed) return;
    this.isSecure = true;
    const { remoteAddress, remotePort, localAddress } = this.plain;
    const ends = { remoteAddress, remotePort, localAddress };
    post.note({ type: "secure", id, identity: remoteIdentity(socket), ends });
    this.limitIdleRecords(socket);
    socket.on("data", (chunk: Buffer) => {
      post.data(id, chunk);
      this.aheadBytes += chunk.length;
      if (!this.hasRoom) socket.pause();
    });
  }

  /** Each may ask for an answer, which is held outside every budget. A key update shows only as a new secret. */
  private limitIdleRecords(socket: TLSSocket): void {
    const openedMillis = attentiveMillis();
    let count = 0;
    const note = () => {
      const seconds = (attentiveMillis() - openedMillis) / 1000;
      if (++count <= MAX_IDLE_RECORDS + seconds) return;
      this.close("it sent too many TLS records with no data");
      socket.destroy();
    };
    socket.on("keylog", note).on("session", note);
  }

  private get hasRoom(): boolean {
    return this.aheadBytes < (this.isVetted ? VETTED_AHEAD_BYTES : STRANGERS_AHEAD_BYTES);
  }

  noteTaken(bytes: number): void {
    this.aheadBytes -= bytes;
    if (this.hasRoom) this.socket!.resume();
  }

  write(data: Buffer): void {
    const socket = this.socket!;
    if (!(this.standing?.isPrompt ?? this.isDialled) && !socket.writableCorked) {
      socket.cork();
      queueMicrotask(() => SHARES.strangers.run(() => socket.uncork(), queueOf(this.plain)));
    }
    // A copy, so that a peer that does not read holds only its own bytes.
    socket.write(Buffer.from(data), this.noteWritten.bind(this, data.length));
  }

  private noteWritten(bytes: number): void {
    this.writtenBytes += bytes;
    if (this.writtenBytes < RECEIPT_BYTES) return;
    this.post.note({ type: "taken", id: this.id, bytes: this.writtenBytes });
    this.writtenBytes = 0;
  }
}
