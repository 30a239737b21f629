/** Getting copies back from the keepers, after a start on old or lost data (R5.5). */

import { ZERO_HASH, type Hash } from "../codec/block.js";
import type { Node } from "../node/node.js";
import { weightOf } from "../pool/arrivals.js";
import { UNKNOWN, type Keeper } from "../pool/keepers.js";
import { report } from "../report.js";
import type { Contact } from "./addresses.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const REPORT_EVERY_MILLIS = 60_000;

interface Errand {
  readonly keeper: Keeper;
  /** Nothing if its address is of no use, so that it can only be waited for. */
  readonly contact?: Contact;
  from: Hash;
  asked?: { peer: Peer; millis: number };
  /** Of what it has given. */
  weight: number;
  /** Its F when its last page came. It has left out what is final up to there. */
  finalizedNumber?: number;
}

export class Recall {
  private readonly errands = new Set<Errand>();
  private reportedMillis = -Infinity;

  constructor(
    private readonly node: Pick<Node, "accepted" | "consensus" | "keepers" | "told">,
    private readonly peers: Pick<Peers, "on" | "connected" | "insistOn" | "isSelf">,
  ) {
    if (!node.keepers.isRecalling) return;
    for (const keeper of node.keepers.atStart) {
      const contact = peers.insistOn(keeper.address, keeper.mayBePrivate);
      this.errands.add({ keeper, contact, from: ZERO_HASH, weight: 0 });
    }
    peers.on("keptPage", this.takePage.bind(this));
    peers.on("joined", () => this.askAll());
    peers.on("lap", () => this.askAll());
  }

  /** Why clients must wait, if they must. */
  get obstacle(): string | undefined {
    if (!this.node.keepers.isRecalling) return undefined;
    const awaited = [...this.errands].map(({ keeper, finalizedNumber }) => {
      const name = keeper.address || keeper.identity;
      return finalizedNumber === undefined
        ? name
        : `${name} (until block ${finalizedNumber} is final here)`;
    });
    return `this node's data is old, and it waits for its keepers' copies: ${awaited.join(", ")}`;
  }

  private askAll(): void {
    for (const errand of this.errands) this.ask(errand);
    if (this.errands.size === 0 || performance.now() < this.reportedMillis + REPORT_EVERY_MILLIS)
      return;
    this.reportedMillis = performance.now();
    report(
      `${this.obstacle}. Until then it gives no nonce, and accepts nothing. If one is gone for ` +
        `good, stop this node, delete ${this.node.keepers.path}, and take it out of rpc.keepers`,
    );
  }

  private ask(errand: Errand): void {
    const { keeper, contact, from, asked, finalizedNumber } = errand;
    if (finalizedNumber !== undefined) {
      if (this.node.told.finalized.number >= finalizedNumber) this.finish(errand);
      return;
    }
    if (keeper.identity === UNKNOWN && this.peers.isSelf(contact)) return this.finish(errand);
    // Another node may have taken over the address, so the one that is listed comes first.
    const open = [...this.peers.connected].filter(({ closedBy }) => !closedBy);
    const peer =
      open.findLast(({ identity }) => identity === keeper.identity) ??
      open.findLast(({ identity }) => identity === contact?.identity);
    if (!peer) return;
    if (!peer.knows("keepers")) return this.finish(errand);
    const timeoutMillis = 2 * this.node.consensus.slots.U + 2000;
    if (asked?.peer === peer && performance.now() < asked.millis + timeoutMillis) return;
    errand.asked = { peer, millis: performance.now() };
    peer.send({ type: "getKept", name: keeper.name, from });
  }

  private takePage(peer: Peer, { name, from, transactions, next }: Message<"keptPage">): void {
    const { accepted, keepers } = this.node;
    const errand = [...this.errands].find(
      (it) => it.asked?.peer === peer && it.keeper.name === name && it.from === from,
    );
    if (!errand) return;
    // It is listed so, or a later recall would give it up if its address led back here.
    if (errand.keeper.identity === UNKNOWN) errand.keeper.identity = peer.identity;
    for (const transaction of transactions) {
      errand.weight += weightOf(transaction);
      if (errand.weight > accepted.table.rooms.capacity) break;
      keepers.rely(accepted.restore(transaction).hash, keepers.atStart);
    }
    if (next && next <= from) return;
    if (next) errand.from = next;
    else errand.finalizedNumber = peer.status.finalizedNumber;
    errand.asked = undefined;
    this.ask(errand);
  }

  private finish(errand: Errand): void {
    const { keepers } = this.node;
    if (errand.contact) errand.contact.insistence--;
    this.errands.delete(errand);
    if (this.errands.size > 0) return;
    void keepers.note().then(() => {
      keepers.isRecalling = false;
      report("has its keepers' copies");
    });
  }
}
