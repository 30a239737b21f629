/** Getting copies back after a start: from the keepers that it awaits (R5.5), and all others (R5.7). */

import type { Key } from "../core/codec/block.js";
import type { Node } from "../node/node.js";
import { weightOf } from "../pool/arrivals.js";
import type { Keeper } from "../pool/lists.js";
import { Recent } from "../core/recent.js";
import { report } from "../report.js";
import { attentiveMillis } from "../steps.js";
import { Errand } from "./errand.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import type { Seeking } from "./seeking.js";

const REPORT_EVERY_MILLIS = 60_000;
const REMEMBERED_PEERS = 4096;
/** Of what is taken from one peer that no list names, and from all such. A payment weighs 1 KiB. */
const [UNLISTED_WEIGHT, ALL_UNLISTED_WEIGHT] = [2 ** 23, 2 ** 27];

interface Standing {
  readonly kind: "awaited" | "listed" | "unlisted";
  /** Of what it may still give. */
  weightLeft: number;
}

export class Recall {
  private readonly errands = new Map<Errand, Standing>();
  /** The inquiries that hold the clients, and when each began. */
  private readonly holding = new Map<Errand, number>();
  private readonly inquired = new Recent<true, Key>(REMEMBERED_PEERS);
  private unlistedWeightLeft = ALL_UNLISTED_WEIGHT;
  private caughtUpMillis = Infinity;
  private reportedMillis = -Infinity;
  private reported?: string;
  private isEnding = false;
  private held?: Promise<void>;
  private release?: () => void;

  constructor(
    private readonly node: Pick<
      Node,
      "on" | "accepted" | "config" | "consensus" | "keepers" | "told"
    >,
    private readonly peers: Pick<Peers, "on" | "connected" | "insistOn" | "isSelf">,
    private readonly seeking: Pick<Seeking, "candidates">,
  ) {
    for (const keeper of node.keepers.awaited) this.begin(keeper, "awaited");
    for (const keeper of node.keepers.others) this.begin(keeper, "listed");
    peers.on("keptPage", this.takePage.bind(this));
    peers.on("joined", () => this.review());
    peers.on("lap", () => this.review());
    node.on("finalized", () => this.errands.size > 0 && this.review());
  }

  /** Why clients are refused, if they are. It is for the log alone. */
  get obstacle(): string | undefined {
    const { isRecalling, unreadable } = this.node.keepers;
    if (!isRecalling) return undefined;
    if (unreadable)
      return `this node cannot tell who has its copies, since it cannot read ${unreadable}`;
    const awaited = [...this.errands]
      .filter(([, { kind }]) => kind === "awaited")
      .map(([{ keeper, finalizedNumber }]) => {
        const name = keeper.address || keeper.identity;
        return finalizedNumber === undefined
          ? name
          : `${name} (until block ${finalizedNumber} is final here)`;
      });
    if (awaited.length === 0) return undefined;
    return `this node's data may be old, and it waits for its keepers' copies: ${awaited.join(", ")}`;
  }

  /** What clients must wait for, if anything. */
  get hold(): Promise<void> | undefined {
    if (!this.isHolding) return undefined;
    return (this.held ??= new Promise((resolve) => (this.release = resolve)));
  }

  private get isHolding(): boolean {
    return this.holding.size > 0 || this.node.keepers.isRecalling;
  }

  private begin(keeper: Keeper, kind: Standing["kind"]): void {
    const { accepted, consensus, keepers } = this.node;
    const dials = kind === "awaited" || (kind === "listed" && this.mayDial(keeper));
    const contact = dials ? this.peers.insistOn(keeper.address, keeper.mayBePrivate) : undefined;
    const errand = new Errand(this.node, this.peers, keeper, contact);
    const weightLeft = kind === "unlisted" ? UNLISTED_WEIGHT : accepted.table.rooms.capacity;
    this.errands.set(errand, { kind, weightLeft });
    if (keeper.name === keepers.name) this.inquired.obtain(keeper.identity, () => true);
    if (kind !== "awaited" && !consensus.caughtUp) this.holding.set(errand, attentiveMillis());
  }

  /** A node that has since been put behind sentries must not show itself to its past keepers. */
  private mayDial({ address }: Keeper): boolean {
    const { discovery, bootNodes, keepers, pinned } = this.node.config;
    const dialledAnyway = [...bootNodes, ...keepers, ...pinned.map((it) => it.address)];
    return discovery || dialledAnyway.includes(address);
  }

  private review(): void {
    const { consensus, keepers } = this.node;
    if (consensus.caughtUp) this.caughtUpMillis = Math.min(this.caughtUpMillis, attentiveMillis());
    for (const { identity } of this.seeking.candidates) {
      if (this.inquired.obtain(identity, () => undefined)) continue;
      this.begin({ identity, address: "", mayBePrivate: false, name: keepers.name }, "unlisted");
    }
    for (const [errand, standing] of this.errands) this.advance(errand, standing);
    if (keepers.isRecalling) this.endOrReport();
    if (this.isHolding) return;
    this.release?.();
    this.held = undefined;
  }

  private advance(errand: Errand, { kind }: Standing): void {
    errand.advance();
    const { hasFinished, contact } = errand;
    const isLetGo =
      kind === "awaited" ? hasFinished : !this.holdsOn(errand) && this.holding.delete(errand);
    if (isLetGo && contact) contact.insistence--;
    const hasLeft = kind === "unlisted" && !hasFinished && errand.isOutOfReach;
    if (hasLeft) this.inquired.delete(errand.keeper.identity);
    const isRead =
      kind !== "awaited" && !this.holding.has(errand) && errand.finalizedNumber !== undefined;
    if (hasFinished || hasLeft || isRead) this.errands.delete(errand);
  }

  private holdsOn(errand: Errand): boolean {
    const beganMillis = this.holding.get(errand);
    if (beganMillis === undefined || errand.hasFinished || errand.isOutOfReach) return false;
    const sinceMillis = errand.finalizedNumber === undefined ? beganMillis : this.caughtUpMillis;
    return attentiveMillis() < sinceMillis + errand.timeoutMillis;
  }

  private endOrReport(): void {
    const { keepers } = this.node;
    const { obstacle } = this;
    if (!obstacle && !this.isEnding) {
      this.isEnding = true;
      void keepers.note().then(() => {
        keepers.isRecalling = false;
        report("has its keepers' copies");
        this.review();
      });
    }
    const isRecent = performance.now() < this.reportedMillis + REPORT_EVERY_MILLIS;
    if (!obstacle || (obstacle === this.reported && isRecent)) return;
    [this.reported, this.reportedMillis] = [obstacle, performance.now()];
    report(
      `${obstacle}. Until then it gives no nonce, and accepts nothing. If one is gone for good, ` +
        `stop this node, delete ${keepers.paths.join(" and ")}, and take it out of rpc.keepers`,
    );
  }

  private takePage(peer: Peer, page: Message<"keptPage">): void {
    const { accepted, keepers } = this.node;
    const takers = [...this.errands].filter(([errand]) => errand.take(peer, page));
    for (const [errand, standing] of takers) {
      for (const transaction of page.transactions) {
        if (!this.spend(standing, weightOf(transaction))) {
          errand.finalizedNumber = peer.status.finalizedNumber;
          break;
        }
        const { hash } =
          standing.kind === "unlisted"
            ? accepted.restoreHearsay(transaction)
            : accepted.restore(transaction);
        if (keepers.isRecalling) keepers.rely(hash, keepers.atStart);
      }
    }
    if (takers.length > 0) this.review();
  }

  private spend(standing: Standing, weight: number): boolean {
    if ((standing.weightLeft -= weight) < 0) return false;
    return standing.kind !== "unlisted" || (this.unlistedWeightLeft -= weight) >= 0;
  }
}
