/** From a message's signatures to held votes (F2). Under load another thread checks them. */

import { ensure } from "../core/codec/scale.js";
import { PROPOSAL, voteMessage, type Vote } from "../core/codec/votes.js";
import { signedPart } from "../core/checks.js";
import type { Node } from "../node/node.js";
import { waive } from "../steps.js";
import type { DeferredVotes } from "./deferred.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import { UncheckedVotes } from "./unchecked.js";

/** Fewer take the node's own thread for under 3% of the time. */
const THREADED_VOTES_PER_SECOND = 1000;
const FORGED = "a vote has a bad signature";

export class VoteChecks {
  private readonly unchecked = new UncheckedVotes();

  constructor(
    private readonly node: Node,
    private readonly deferred: DeferredVotes,
    /** With whether they have completed a quorum. */
    private readonly onNewVotes: (areDeciding: boolean) => void,
  ) {}

  /** `retry` gives it the message again. */
  check(peer: Peer, message: Message<"votes">, included: number[], retry: () => void): void {
    const { set, rounds, slots } = this.node.consensus;
    const { setId, round, kind, targetNumber, signatures } = message;
    const earlier = rounds.target(message);
    let members = earlier ? included.filter((member) => !earlier.votes.has(member)) : included;
    if (members.length === 0) return;
    // One string for all, which then compares by its address.
    const targetHash = earlier?.hash ?? message.targetHash;
    const name = `${setId}/${round}/${kind}/${targetNumber}/${targetHash}`;
    const isBusy = 2 * set.keys.length * (1000 / slots.millis) >= THREADED_VOTES_PER_SECOND;
    // Only what the peer would not be charged for is checked outside its turn.
    const mayWait =
      isBusy && peer.isVetted && round <= rounds.current + 1 && !this.unchecked.isFull;
    if (mayWait) members = this.unchecked.notWaiting(name, members, retry);
    let place = 0;
    const votes = members
      .map((member) => {
        const signature = signatures.at((place = included.indexOf(member, place)))!;
        return { kind, targetHash, targetNumber, round, setId, key: set.keys[member], signature };
      })
      .filter((vote) => rounds.wants(vote));
    if (votes.length === 0) return;
    if (!mayWait) return this.checkHere(peer, votes);
    const take = (valid: Vote[], isForged: boolean) =>
      peer.heed(() => {
        this.node.now();
        this.hold(peer, valid);
        ensure(!isForged, FORGED);
      });
    this.unchecked.add({ name, members, votes, take });
  }

  private checkHere(peer: Peer, votes: Vote[]): void {
    const [startMillis, firsts] = [performance.now(), peer.firsts];
    const valid = signedPart(votes, voteMessage);
    this.hold(peer, valid);
    ensure(valid.length === votes.length, FORGED);
    if (peer.firsts === firsts) return;
    const millis = performance.now() - startMillis;
    waive(millis);
    this.deferred.spend(millis);
  }

  /** For valid votes of one ballot. */
  private hold(peer: Peer, votes: Vote[]): void {
    const { consensus, pairing } = this.node;
    const { rounds } = consensus;
    if (votes.length === 0) return;
    const [ballot] = votes;
    const { round, kind } = ballot;
    const [voters, hadQuorum] = [rounds.poll(round, kind).byMember.size, rounds.hasQuorum(ballot)];
    for (const vote of votes) consensus.takeVote(vote, true);
    // A peer is always first with its own vote, and a fed node hears little else from most.
    const earliness = 1 - voters / consensus.set.keys.length;
    if (round <= rounds.current + 1)
      peer.firsts += earliness * (rounds.poll(round, kind).byMember.size - voters);
    this.onNewVotes(!hadQuorum && rounds.hasQuorum(ballot));
    // Other votes change nothing that cannot wait for the node's timer.
    const mayDecide = kind === PROPOSAL || (!hadQuorum && rounds.mayHaveSeenAQuorum(round, kind));
    if (mayDecide || consensus.logsChanged || pairing) this.node.wake();
  }
}
