/** A tunnel, as the node's thread sees it: as much of a socket as a link uses. */

import { EventEmitter } from "node:events";
import { isDeepStrictEqual } from "node:util";
import type { Key } from "../../core/codec/block.js";
import type { Stream } from "../link.js";
import {
  RECEIPT_BYTES,
  type Ends,
  type News,
  type Order,
  type Post,
  type Standing,
} from "./post.js";

/** A vote waits behind at most so much of the other lane, besides what the system holds. */
const HIGH_WATER_BYTES = 2 ** 15;

/** It emits `secure` once the handshake is done, and then what a socket does. */
export class Connection extends EventEmitter implements Stream, Ends {
  identity?: Key;
  remoteAddress?: string;
  remotePort?: number;
  localAddress?: string;
  destroyed = false;
  /** With the last few kilobytes, which the wire may have written already. */
  writableLength = 0;
  writableCorked = 0;
  writableNeedDrain = false;
  private corked: Buffer[] = [];
  private unread: Buffer[] = [];
  private takenBytes = 0;
  private isFlowing = true;
  private hasEnded = false;
  private standing?: Standing;

  constructor(
    readonly id: number,
    private readonly post: Post<Order, News>,
  ) {
    super();
  }

  stand(standing: Standing): void {
    if (this.destroyed || isDeepStrictEqual(standing, this.standing)) return;
    this.standing = standing;
    this.post.note({ type: "stand", id: this.id, standing });
  }

  cork(): void {
    this.writableCorked = 1;
  }

  write(bytes: Buffer): void {
    this.corked.push(bytes);
    this.writableLength += bytes.length;
    this.writableNeedDrain ||= this.writableLength >= HIGH_WATER_BYTES;
    if (!this.writableCorked) this.uncork();
  }

  uncork(): void {
    const { corked } = this;
    [this.corked, this.writableCorked] = [[], 0];
    if (this.destroyed || corked.length === 0) return;
    this.post.data(this.id, corked.length === 1 ? corked[0] : Buffer.concat(corked));
  }

  noteWritten(bytes: number): void {
    this.writableLength -= bytes;
    if (!this.writableNeedDrain || this.writableLength >= HIGH_WATER_BYTES) return;
    this.writableNeedDrain = false;
    this.emit("drain");
  }

  isPaused(): boolean {
    return !this.isFlowing;
  }

  pause(): void {
    this.isFlowing = false;
  }

  resume(): void {
    this.isFlowing = true;
    if (this.unread.length > 0 || this.hasEnded) queueMicrotask(() => this.flow());
  }

  /** A copy is kept, since a vote or a header that is cut out of it keeps it all. */
  push(data: Buffer): void {
    this.unread.push(Buffer.from(data));
    this.flow();
  }

  /** What has come is read first. */
  end(): void {
    this.hasEnded = true;
    this.flow();
  }

  private flow(): void {
    if (this.isFlowing) this.read();
    if (this.isFlowing && this.hasEnded) this.destroy();
  }

  read(): void {
    const { unread } = this;
    if (this.destroyed || unread.length === 0) return;
    this.unread = [];
    const data = unread.length === 1 ? unread[0] : Buffer.concat(unread);
    this.takenBytes += data.length;
    if (this.takenBytes >= RECEIPT_BYTES) {
      this.post.note({ type: "taken", id: this.id, bytes: this.takenBytes });
      this.takenBytes = 0;
    }
    this.emit("data", data);
  }

  destroy(error?: Error): void {
    if (this.destroyed) return;
    this.destroyed = true;
    this.post.note({ type: "close", id: this.id });
    process.nextTick(() => {
      if (error) this.emit("error", error);
      this.emit("close");
    });
  }
}
