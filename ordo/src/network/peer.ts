/** One connection, what is known of the node at its other end, and the requests put to it. */

import type { TLSSocket } from "node:tls";
import type { Hash, Header, Key } from "../codec/block.js";
import { byteLength, decode } from "../codec/scale.js";
import type { Justification } from "../codec/votes.js";
import { attentiveMillis } from "../steps.js";
import { isPrivate, originOf } from "./addresses.js";
import { Link } from "./link.js";
import { answerId, answerType, Message, type Answers } from "./messages.js";

export const MAX_OUTSTANDING = 16;
/** Others are asked long before this, but a late answer is still taken (N6). */
const REQUEST_TIMEOUT_MILLIS = 120_000;
/** More is flooding (N4). The 16 bodies that sync asks for just fit, with 65,535 transactions each. */
const MAX_ITEMS = 2 ** 20;
/** Roughly what a precommit or a header takes to hold, besides a header's bytes. */
const ITEM_BYTES = 500;

type Request<T extends keyof Answers> = Omit<Message<T>, "id"> & { type: T };

/** What all the peers of one origin may cost in a slot. */
export const ALLOWANCE = {
  /** So that made-up short ids cannot fill the memory of offers, and hide everyone else's. */
  newIds: 16_384,
  wantedBytes: 2 ** 26,
  /** Blocks past the first few of one author and slot. */
  rivals: 2,
};

export class Peer extends Link {
  readonly openedMillis = attentiveMillis();
  /** Where it really is, whatever its Hello says. */
  readonly remote: { host: string; port?: number; isPrivate: boolean; isHere: boolean };
  /** From its Hello. A proof is checked once its key matters, and then moves to `keys`. */
  greeting?: { address: string; keys: Key[]; unchecked: Map<Key, Buffer> };
  /** Its last Status, which every peer past the handshake has. */
  status!: Message<"status">;
  /** How far its wall clock was ahead of this node's, by that Status. */
  leadMillis = 0;

  /** The last blocks that it announced. */
  announced: Hash[] = [];
  /** The last header that it announced, or gave by number. Its ancestors are worth fetching. */
  lead?: Header;
  /** By round, kind and target (N7). */
  readonly knownVotes = new Map<string, { has: bigint; shown: bigint; asked: bigint }>();
  /** Its last Wants, and this node's last to it. */
  wants = { entries: false, offers: false, leastPriority: null as number | null, members: 0n };
  toldWants?: object;
  /** How many votes and heartbeats it was the first to bring, halved each slot. */
  firsts = 0;
  /** Those it sent whose targets are not yet live. Kept by peer, so a forgery hides no other. */
  justifications: Justification[] = [];
  /** Its requests that are not yet answered. */
  unanswered = 0;
  /** Set as it joins. */
  allowance!: typeof ALLOWANCE;
  /** A node that is dialled may send one Peers unasked (N5). More would wash out the address book. */
  peersDue: number;

  private readonly outstanding = new Map<number, (answer?: Message) => void>();
  private nextId = 0;

  constructor(
    socket: TLSSocket,
    readonly identity: Key,
    /** Set if this node dialled. */
    readonly dialled: string | undefined,
    receive: (peer: Peer, message: Message) => void,
  ) {
    super(socket, (bytes) => {
      const id = answerId(bytes);
      // N4: an answer that was not asked for is never decoded.
      if (id === undefined) receive(this, decode(Message, bytes, MAX_ITEMS));
      else this.outstanding.get(id)?.(decode(Message, bytes, MAX_ITEMS));
    });
    const { remoteAddress: host = "", remotePort: port } = socket;
    this.origin = originOf(host);
    const isHere = host === socket.localAddress || this.origin === "127.0.0.1";
    this.remote = { host, port, isPrivate: isPrivate(host), isHere };
    this.peersDue = dialled ? 1 : 0;
    socket.on("close", () => this.outstanding.forEach((settle) => settle()));
  }

  get name(): string {
    return this.dialled || this.greeting?.address || this.identity.slice(0, 10);
  }

  override get heldBytes(): number {
    return this.justifications.reduce((sum, { precommits, ancestry }) => {
      const headerBytes = byteLength(ancestry.map(({ bytes }) => bytes));
      return sum + ITEM_BYTES * (precommits.length + ancestry.length) + 4 * headerBytes;
    }, super.heldBytes);
  }

  get isBusy(): boolean {
    return this.outstanding.size >= MAX_OUTSTANDING;
  }

  /** Gives nothing if the peer is busy, is too slow, or goes away. */
  request<T extends keyof Answers>(request: Request<T>): Promise<Message<Answers[T]> | undefined> {
    if (this.isBusy || this.closedBy) return Promise.resolve(undefined);
    const id = this.nextId++ % 2 ** 32;
    this.send({ ...request, id } as unknown as Message);
    return new Promise((resolve) => {
      const settle = (answer?: Message) => {
        clearTimeout(timer);
        this.outstanding.delete(id);
        const fits = answer?.type === answerType(request.type);
        resolve(fits ? (answer as unknown as Message<Answers[T]>) : undefined);
      };
      const timer = setTimeout(settle, REQUEST_TIMEOUT_MILLIS);
      this.outstanding.set(id, settle);
    });
  }

  askForPeers(): void {
    this.peersDue++;
    this.send({ type: "getPeers" });
  }
}
