/** Finding one keeper, and reading the pages of what it keeps for this node (R5.5). */

import { ZERO_HASH, type Hash, type Key } from "../core/codec/block.js";
import type { Node } from "../node/node.js";
import { UNKNOWN } from "../pool/keepers.js";
import type { Keeper } from "../pool/lists.js";
import type { Contact } from "./addresses.js";
import { probeName } from "./keeping.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** A dial that leads to the wrong node again replaces a connection (N1), so later ones are few. */
const QUICK_DIALS = 16;
const [QUICK_DIAL_MILLIS, SLOW_DIAL_MILLIS] = [2000, 60_000];

export class Errand {
  /** Its F when its last page came. It has left out what is final up to there. */
  finalizedNumber?: number;
  private readonly isNamed: boolean;
  private hasNothing: boolean;
  private from: Hash = ZERO_HASH;
  private asked?: { peer: Peer; millis: number };
  private heir?: Key;
  private readonly probedMillis = new WeakMap<Peer, number>();
  private dials = 0;
  private nextDialMillis?: number;

  /** With no contact, the keeper can only be waited for. */
  constructor(
    private readonly node: Pick<Node, "consensus" | "told">,
    private readonly peers: Pick<Peers, "connected" | "isSelf">,
    readonly keeper: Keeper,
    readonly contact?: Contact,
  ) {
    this.isNamed = keeper.identity === UNKNOWN;
    this.hasNothing = peers.isSelf(keeper);
  }

  get timeoutMillis(): number {
    return 2 * this.node.consensus.slots.U + 2000;
  }

  get hasFinished(): boolean {
    return this.hasNothing || this.node.told.finalized.number >= (this.finalizedNumber ?? Infinity);
  }

  /** It is not connected, and its address is not dialled, or has not led to it. */
  get isOutOfReach(): boolean {
    const { contact, finalizedNumber } = this;
    if (finalizedNumber !== undefined || this.peer) return false;
    if (!contact) return true;
    return contact.identity ? contact.identity !== this.identity : contact.notBeforeMillis > 0;
  }

  /** One address may lead to several nodes, so only a named keeper is known by its address. */
  private get identity(): Key | undefined {
    return this.isNamed ? this.reached : this.keeper.identity;
  }

  private get reached(): Key | undefined {
    return this.contact?.pinned ?? this.contact?.identity;
  }

  private get peer(): Peer | undefined {
    return this.connected(this.identity) ?? this.connected(this.heir);
  }

  private connected(identity?: Key): Peer | undefined {
    return [...this.peers.connected].findLast((it) => !it.closedBy && it.identity === identity);
  }

  advance(): void {
    if (this.hasNothing || this.finalizedNumber !== undefined) return;
    const { peer, asked } = this;
    this.hasNothing = peer
      ? !peer.knows("keepers")
      : this.isNamed && this.peers.isSelf(this.contact);
    if (this.hasNothing) return;
    if (!peer) return this.search();
    if (asked?.peer.identity !== peer.identity) this.from = ZERO_HASH;
    if (asked?.peer !== peer || this.isOverdue(asked.millis)) this.ask(peer);
  }

  private isOverdue(sentMillis = -Infinity): boolean {
    return performance.now() >= sentMillis + this.timeoutMillis;
  }

  private ask(peer: Peer): void {
    this.asked = { peer, millis: performance.now() };
    peer.send({ type: "getKept", name: this.keeper.name, from: this.from });
  }

  /** The node that answers at its address may be its heir, or just one of several there. */
  private search(): void {
    const [other, now] = [this.connected(this.reached), performance.now()];
    if (!other) return;
    const { identity } = this.keeper;
    if (other.knows("keepers") && this.isOverdue(this.probedMillis.get(other))) {
      this.probedMillis.set(other, now);
      other.send({ type: "getKept", name: probeName(identity), from: identity });
    }
    this.nextDialMillis ??=
      now + (this.dials++ < QUICK_DIALS ? QUICK_DIAL_MILLIS : SLOW_DIAL_MILLIS);
    if (now < this.nextDialMillis) return;
    this.nextDialMillis = undefined;
    this.contact!.mayLeadElsewhere = true;
  }

  /** Says whether the page is the one that it waits for. */
  take(peer: Peer, { name, from, next }: Message<"keptPage">): boolean {
    const { keeper } = this;
    if (this.probedMillis.has(peer) && from === keeper.identity && next === from) {
      this.heir = peer.identity;
    }
    const isAwaited = this.asked?.peer === peer && name === keeper.name && from === this.from;
    if (!isAwaited || this.finalizedNumber !== undefined) return false;
    // It is listed so, since its address may lead elsewhere at a later recall.
    keeper.identity = peer.identity;
    if (!next) {
      this.finalizedNumber = peer.status.finalizedNumber;
    } else if (next > from) {
      this.from = next;
      this.ask(peer);
    }
    return true;
  }
}
