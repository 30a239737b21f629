/** Choosing a leaf's two parents, and dropping those that fail it (N17.1). */

import type { Node } from "../node/node.js";
import { report } from "../report.js";
import { sample } from "./addresses.js";
import { byTime, type Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** Shares: of votes and words; and of transactions too. */
export const [VOTES, ALL] = [1, 2];
export const [HUB, ROOT] = [1, 2];
/** For how long it asks no more of one that has not given, and of one that has failed. */
const [REFUSAL_UNITS, FAILURE_UNITS] = [2, 16];
/** After so many dials in vain there is probably no near hub, so it dials only seldom. */
const [EAGER_DIALS, SELDOM_UNITS] = [32, 16];

/** Whatever it says, a peer that has proved no key is a leaf. */
export const roleOf = ({ isMember, tree }: Peer) => (isMember ? (tree?.role ?? 0) : 0);

export class Parents {
  /** Each has been asked for a share, which it may have yet to give. */
  asked: Peer[] = [];
  private readonly askedMillis = new WeakMap<Peer, number>();
  /** By member's key, so that reconnecting renews nothing. */
  private readonly shunnedToTimer = new Map<string, number>();
  private scouted?: string;
  private vainDials = 0;

  constructor(
    private readonly node: Pick<Node, "consensus">,
    private readonly peers: Pick<Peers, "connected" | "scout">,
    private readonly onLoss: () => void,
    private readonly now: () => number,
  ) {}

  review(isUsed: boolean): void {
    for (const [origin, timer] of this.shunnedToTimer)
      if (timer <= this.node.consensus.clock.timer) this.shunnedToTimer.delete(origin);
    for (const peer of this.asked) {
      if (isUsed) this.check(peer);
      else this.drop(peer, "this node uses no trees now", 0);
    }
    if (!isUsed) return;
    for (const share of [ALL, VOTES])
      if (this.asked.length < 2 || share === ALL) this.askFor(share);
  }

  private check(peer: Peer): void {
    const { T } = this.node.consensus.slots;
    const given = roleOf(peer) > 0 ? Math.min(peer.takes, peer.tree!.gives) : 0;
    if (peer.closedBy) return this.drop(peer, "its connection has closed", REFUSAL_UNITS);
    if (given < peer.given) return this.drop(peer, "it no longer gives its share", REFUSAL_UNITS);
    if (given < peer.takes && this.now() >= this.askedMillis.get(peer)! + T)
      return this.drop(peer, "it does not give what was asked", REFUSAL_UNITS);
    if (given > peer.given) report(`${peer.name} is a parent, with a share of ${given}`);
    peer.given = given;
    if (given === 0 || peer.silentMillis < T / 2) return;
    // If nothing comes from anyone, the fault is more likely the wire's thread, or this node's link.
    if ([...this.peers.connected].some(({ silentMillis }) => silentMillis < T / 5))
      this.drop(peer, "it is silent");
  }

  drop(peer: Peer, reason: string, shunnedUnits = FAILURE_UNITS): void {
    const { clock, slots } = this.node.consensus;
    if (peer.given > 0) {
      report(`${peer.name} is no longer a parent: ${reason}`);
      this.onLoss();
    }
    // As a parent it had no rival for being first, and must not lead the mesh for that.
    if (peer.given > 0) peer.firsts = 0;
    peer.takes = peer.given = 0;
    peer.wasTimely = false;
    this.asked = this.asked.filter((it) => it !== peer);
    this.shunnedToTimer.set(peer.origin, clock.timer + shunnedUnits * slots.U);
  }

  private askFor(share: number): void {
    if (this.asked.some(({ takes }) => takes === share)) return;
    const hasRoom = (peer: Peer) => roleOf(peer) > 0 && peer.tree!.room >= share;
    const second = share === ALL ? this.asked.find(hasRoom) : undefined;
    const peer = second ?? this.draw([...this.peers.connected].filter(hasRoom));
    if (!peer) return;
    if (!second) this.asked.push(peer);
    peer.takes = share;
    this.askedMillis.set(peer, this.now());
  }

  /** Roots have few places, which go to hubs, and to nodes whose clients wait for them. */
  private draw(withRoom: Peer[]): Peer | undefined {
    const free = withRoom.filter(({ isNear, closedBy, origin }) => {
      const isTaken =
        this.shunnedToTimer.has(origin) || this.asked.some((it) => it.origin === origin);
      return isNear && !closedBy && !isTaken;
    });
    const role = this.node.consensus.signers.length > 0 ? HUB : ROOT;
    const preferred = free.filter((peer) => roleOf(peer) === role);
    return sample(preferred.length > 0 ? preferred : free, free.length).sort(byTime)[0];
  }

  /** Once in each U. Among its random peers, one leaf in four has fewer than two near hubs. */
  scout(unit: number): void {
    const all = [...this.peers.connected];
    const scouted = this.scouted && all.find(({ dialled }) => dialled === this.scouted);
    if (scouted && scouted.takes === 0) scouted.close("of no use as a parent");
    this.scouted = undefined;
    if (this.asked.length === 2) this.vainDials = 0;
    if (this.asked.length === 2 || !all.some((peer) => roleOf(peer) > 0)) return;
    if (++this.vainDials > EAGER_DIALS && unit % SELDOM_UNITS !== 0) return;
    const roots = all.flatMap((from) => {
      const listed = from.isNear && roleOf(from) > 0 ? from.tree!.roots : [];
      const useful = listed.filter(({ isNear, room }) => isNear && room > 0);
      return useful.map(({ address }) => ({ address: String(address), from }));
    });
    // A list may be false, so every other dial goes elsewhere.
    this.scouted = this.peers.scout(unit % 2 ? [] : roots);
  }
}
