/** Carrying claims and withdrawals whole to a member, whose heartbeat gets them echoed (N12.1). */

import { asCarried } from "../core/consensus/commitments.js";
import type { Node } from "../node/node.js";
import { sample } from "./addresses.js";
import { chooseCarriers } from "./folding.js";
import { MAX_CLAIMS, MAX_HOPS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const KEPT_UNITS = 2;

type Value = Message<"claims">["values"][number];

export class ClaimGossip {
  /** What is left of each peer's last Claims. The first peer's turn is next. */
  private readonly kept = new Map<Peer, { values: Value[]; atTimer: number }>();
  private sentAtTimer = -Infinity;

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
  ) {
    peers.on("claims", this.takeClaims.bind(this));
    // No rule is waiting for the disk then, so each of the node's own claims has been logged.
    node.on("settled", () => this.carry());
  }

  takeClaims(peer: Peer, { values }: Message<"claims">): void {
    this.kept.set(peer, { values, atTimer: this.node.consensus.clock.timer });
  }

  private carry(): void {
    const { beaters, clock, slots } = this.node.consensus;
    const carriers = beaters.filter(({ admitted }) => admitted);
    for (const [peer, { atTimer }] of this.kept) {
      const isOld = clock.timer >= atTimer + KEPT_UNITS * slots.U;
      if (isOld || peer.closedBy) this.kept.delete(peer);
    }
    for (const signer of carriers) signer.carried ??= asCarried(this.take()?.challenge);
    if (clock.timer >= this.sentAtTimer + slots.U) this.send(carriers.length === 0);
  }

  private send(passesOn: boolean): void {
    const { claimants, clock } = this.node.consensus;
    const own = claimants.flatMap(({ value }) => value ?? []);
    if (own.length === 0 && !(passesOn && this.kept.size > 0)) return;
    const peers = chooseCarriers([...this.peers.connected].filter((it) => it.knows("claims")));
    const shuffled = sample(own, MAX_CLAIMS);
    const values: Value[] = [];
    for (let turn = 0; turn < MAX_CLAIMS && values.length < MAX_CLAIMS; turn++) {
      if (shuffled[turn]) values.push({ challenge: shuffled[turn], hops: MAX_HOPS });
      const taken = passesOn && values.length < MAX_CLAIMS && this.take(1);
      if (taken) values.push({ ...taken, hops: taken.hops - 1 });
    }
    if (values.length === 0 || peers.length === 0) return;
    for (const peer of peers) peer.send({ type: "claims", values });
    this.sentAtTimer = clock.timer;
  }

  /** The next peer's next value that is not on its way already. That peer then goes last. */
  private take(leastHops = 0): Value | undefined {
    if (this.kept.size === 0) return undefined;
    const { heartbeats, signers, tree } = this.node.consensus;
    const onTheWay = new Set([
      ...heartbeats.all.map(({ challenge }) => challenge),
      ...signers.map(({ carried }) => carried),
      ...(tree.head.header.echo ?? []),
    ]);
    const isOfUse = ({ challenge, hops }: Value) => hops >= leastHops && !onTheWay.has(challenge);
    for (const [peer, { values, atTimer }] of this.kept) {
      const [first, ...rest] = values.filter(isOfUse);
      this.kept.delete(peer);
      if (rest.length > 0) this.kept.set(peer, { values: rest, atTimer });
      if (first) return first;
    }
  }
}
