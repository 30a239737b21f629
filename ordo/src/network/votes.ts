/** Relaying votes (N7) and heartbeats (N8). */

import { ensure } from "../codec/scale.js";
import type { Heartbeat } from "../codec/votes.js";
import type { Target } from "../consensus/poll.js";
import { STALL_SLOTS } from "../consensus/slots.js";
import type { Node } from "../node/node.js";
import { frame, type Frames } from "./link.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";

const MAX_KNOWN_TARGETS = 4096;

function toBitmap(members: bigint, setSize: number): Buffer {
  const digits = 2 * Math.ceil(setSize / 8);
  return Buffer.from(members.toString(16).padStart(digits, "0"), "hex").reverse();
}

function fromBitmap(bitmap: Buffer, setSize: number): bigint {
  ensure(bitmap.length === Math.ceil(setSize / 8), "a bitmap has the wrong length");
  const members = BigInt("0x" + Buffer.from(bitmap).reverse().toString("hex"));
  ensure(members >> BigInt(setSize) === 0n, "a bitmap has spare bits set");
  return members;
}

function indices(bitmap: Buffer): number[] {
  const found = [];
  for (let index = 0; index < 8 * bitmap.length; index++) {
    if (bitmap[index >> 3] & (1 << (index & 7))) found.push(index);
  }
  return found;
}

function targetKey(round: number, kind: number, hash: string, number: number): string {
  return `${round}/${kind}/${number}/${hash}`;
}

export class VoteGossip {
  private newHeartbeats: { heartbeat: Heartbeat; from?: Peer }[] = [];
  /** When the round last changed, or what peers have was last forgotten. */
  private since = { setId: 0, round: 0, slot: 0 };

  constructor(
    private readonly node: Node,
    private readonly peers: Set<Peer>,
  ) {
    node.on("beat", (heartbeat) => this.newHeartbeats.push({ heartbeat }));
  }

  /** `earlier` is the peer's Status before its last, if it had one. */
  onStatus(peer: Peer, earlier?: Message<"status">): void {
    if (earlier && earlier.round > 0 && earlier.setId === peer.status.setId) return;
    peer.knownVotes.clear();
    this.sendHeartbeats(peer, this.node.consensus.heartbeats.all);
  }

  onSlot(): void {
    const { rounds, clock } = this.node.consensus;
    for (const round of rounds.held) {
      if (!this.isKept(round) && !this.isLogged(round)) rounds.polls.delete(round);
    }
    if (clock.timerSlot < this.since.slot + STALL_SLOTS) return;
    this.since.slot = clock.timerSlot;
    for (const peer of this.peers) peer.knownVotes.clear();
  }

  /** F10: no peer may have a vote that is in the node's own log, and it cannot be cast again. */
  private isLogged(round: number): boolean {
    const { signers, set } = this.node.consensus;
    return signers.some(({ log }) =>
      log.votes.some((it) => it.setId === set.id && it.round === round),
    );
  }

  private isKept(round: number): boolean {
    const { setId, round: own } = this.node.consensus.position;
    const isNear = ({ status }: Peer) => {
      return status.setId === setId && Math.abs(status.round - round) <= 1;
    };
    return round <= own + 1 || [...this.peers].some(isNear);
  }

  takeVotes(peer: Peer, message: Message<"votes">): void {
    const { consensus } = this.node;
    const { set, rounds } = consensus;
    const { setId, round, kind, targetHash, targetNumber, signatures } = message;
    if (setId !== set.id) return;
    const size = set.keys.length;
    const has = fromBitmap(message.have, size) | fromBitmap(message.included, size);
    const members = indices(message.included);
    ensure(members.length === signatures.length, "a bitmap does not match its signatures");
    if (round < rounds.current - 1 || !this.isKept(round)) return;
    this.noteKnown(peer, targetKey(round, kind, targetHash, targetNumber), has);
    const held = rounds.poll(round, kind).target(targetHash, targetNumber)?.votes;
    for (const [place, member] of members.entries()) {
      if (held?.has(member)) continue;
      const signed = { key: set.keys[member], signature: signatures[place] };
      const vote = { kind, targetHash, targetNumber, round, setId, ...signed };
      this.node.wake();
      ensure(consensus.takeVote(vote), "a vote has a bad signature");
    }
  }

  private noteKnown(peer: Peer, key: string, members: bigint): void {
    if (peer.knownVotes.size >= MAX_KNOWN_TARGETS) peer.knownVotes.clear();
    peer.knownVotes.set(key, (peer.knownVotes.get(key) ?? 0n) | members);
  }

  takeHeartbeats(peer: Peer, { heartbeats }: Message<"heartbeats">): void {
    const { consensus } = this.node;
    for (const heartbeat of heartbeats) {
      if (!consensus.heartbeats.wants(heartbeat)) continue;
      ensure(consensus.takeHeartbeat(heartbeat), "a heartbeat has a bad signature");
      this.newHeartbeats.push({ heartbeat, from: peer });
      this.node.wake();
    }
  }

  /** Sends these peers the votes that they may lack. The caller has sent the node's Status. */
  flush(peers: Peer[]): void {
    const { rounds, position, clock } = this.node.consensus;
    if (position.round !== this.since.round || position.setId !== this.since.setId) {
      this.forgetOldRounds();
      this.since = { ...position, slot: clock.timerSlot };
    }
    for (const round of [position.round - 1, position.round, position.round + 1]) {
      for (const [kind, poll] of (rounds.polls.get(round) ?? []).entries()) {
        for (const target of poll.targets.values()) this.sendTarget(peers, round, kind, target);
      }
    }
    const beats = this.newHeartbeats.splice(0);
    for (const peer of beats.length > 0 ? this.peers : []) {
      const others = beats.filter(({ from }) => from !== peer).map(({ heartbeat }) => heartbeat);
      this.sendHeartbeats(peer, others);
    }
  }

  private forgetOldRounds(): void {
    const { setId, round } = this.node.consensus.position;
    for (const { knownVotes } of this.peers) {
      for (const key of knownVotes.keys()) {
        if (setId !== this.since.setId || parseInt(key) < round - 1) knownVotes.delete(key);
      }
    }
  }

  private sendTarget(peers: Peer[], round: number, kind: number, target: Target): void {
    const { id: setId } = this.node.consensus.set;
    const key = targetKey(round, kind, target.hash, target.number);
    // Most peers lack the same votes, so each message is encoded once.
    const messages = new Map<bigint, Frames>();
    for (const peer of peers) {
      const { status } = peer;
      if (status.setId !== setId || status.round === 0 || round < status.round - 1) continue;
      const lacking = target.members & ~(peer.knownVotes.get(key) ?? 0n);
      if (lacking === 0n) continue;
      if (!messages.has(lacking)) messages.set(lacking, this.frameVotes(target, lacking));
      peer.send(messages.get(lacking)!);
      this.noteKnown(peer, key, lacking);
    }
  }

  private frameVotes(target: Target, members: bigint): Frames {
    const { length } = this.node.consensus.set.keys;
    const [have, included] = [target.members, members].map((it) => toBitmap(it, length));
    const votes = indices(included).map((member) => target.votes.get(member)!);
    const signatures = votes.map(({ signature }) => signature);
    return frame({ type: "votes", ...votes[0], have, included, signatures });
  }

  private sendHeartbeats(peer: Peer, heartbeats: Heartbeat[]): void {
    while (heartbeats.length > 0 && peer.status.round > 0) {
      peer.send({ type: "heartbeats", heartbeats: heartbeats.splice(0, 1000) });
    }
  }
}
