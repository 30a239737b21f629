/** What the node's thread and the wire's tell each other. All that one has to say in a turn goes as one message. */

import type { MessagePort, Worker } from "node:worker_threads";
import type { Key } from "../../core/codec/block.js";
import { byteLength } from "../../core/codec/scale.js";

/** Either side says how much it has taken once that is so much. */
export const RECEIPT_BYTES = 2 ** 13;

export type Endpoint = { host: string; port: number };
export type Ends = { remoteAddress?: string; remotePort?: number; localAddress?: string };
/** How the connection's work is shared out (N4), once it has a place. Until then it may be closed for other callers. */
export type Standing = { origin: string; isVetted: boolean; isPrompt: boolean };

/** The node numbers the connections that it dials from 1 up, and the wire its callers from -1 down. */
export type Order =
  | { type: "listen"; endpoint: Endpoint }
  | { type: "stop" }
  | { type: "bar"; origin: string; millis: number }
  | { type: "dial"; id: number; endpoint: Endpoint }
  | { type: "stand"; id: number; standing: Standing }
  | { type: "taken"; id: number; bytes: number }
  | { type: "close"; id: number };

export type News =
  | { type: "listening"; failure?: string }
  | { type: "warning"; text: string }
  | { type: "secure"; id: number; identity?: Key; ends: Ends }
  | { type: "taken"; id: number; bytes: number }
  /** With no failure, the other side has ended it in good order. */
  | { type: "closed"; id: number; failure?: string };

/** A pair of numbers is a connection, and how many of the next bytes are its data. */
type Parcel<Note> = { items: (Note | number)[]; bytes: Uint8Array };

export class Post<Sent extends object, Heard extends object> {
  private items: Parcel<Sent>["items"] = [];
  private chunks: Buffer[] = [];

  constructor(
    private readonly port: MessagePort | Worker,
    /** Calls it when the turn is over. */
    private readonly later: (send: () => void) => void,
    takeNote: (note: Heard) => void,
    /** The data is a view of the whole message. */
    takeData: (id: number, data: Buffer) => void,
  ) {
    port.on("message", ({ items, bytes }: Parcel<Heard>) => {
      for (let index = 0, at = 0; index < items.length; index++) {
        const item = items[index];
        if (typeof item !== "number") {
          takeNote(item);
          continue;
        }
        const length = items[++index] as number;
        takeData(item, Buffer.from(bytes.buffer, at, length));
        at += length;
      }
    });
  }

  note(note: Sent): void {
    this.begin();
    this.items.push(note);
  }

  data(id: number, chunk: Buffer): void {
    this.begin();
    this.items.push(id, chunk.length);
    this.chunks.push(chunk);
  }

  private begin(): void {
    if (this.items.length === 0) this.later(() => this.send());
  }

  private send(): void {
    const { items, chunks } = this;
    [this.items, this.chunks] = [[], []];
    const bytes = Buffer.allocUnsafeSlow(byteLength(chunks));
    let at = 0;
    for (const chunk of chunks) {
      bytes.set(chunk, at);
      at += chunk.length;
    }
    this.port.postMessage({ items, bytes }, [bytes.buffer]);
  }
}
