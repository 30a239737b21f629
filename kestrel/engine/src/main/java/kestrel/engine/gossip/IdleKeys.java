package kestrel.engine.gossip;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Votes;

/**
 * Lets a restarted node claim its keys as soon as peers show that nobody else votes with them
 * (S13.2). It would otherwise wait 2T, in case such a vote had yet to be fetched.
 *
 * <p>What peers show is unproven. But no safety rests on that wait: it only keeps a backup that was
 * started by mistake from taking the keys over.
 */
public final class IdleKeys {
  private static final int WITNESSES = 3;

  private final PeerContext context;
  private final long startNumber;

  /** For each member, the last round that it has left and has shown a quorum's prevotes of. */
  private final Map<Peer, Position> shown = new HashMap<>();

  /** The last round in which anyone has shown a vote of this node's keys. */
  private Position voted = Position.ZERO;

  public IdleKeys(PeerContext context) {
    this.context = context;
    this.startNumber = context.finalizedNumber();
  }

  /** The message is of the current set. */
  public void noteShown(Peer peer, Votes message) {
    // With shorter slots, a key that is at work far away misses many a round.
    if (context.consensus.isCaughtUp() || context.params.slotsIn(1) > 1) {
      return;
    }
    Ballot ballot = message.ballot();
    ValidatorSet set = context.currentSet();
    BitSet have = BitSet.valueOf(message.have());
    if (ballot.position().isAfter(voted) && hasOwnKey(have, set)) {
      voted = ballot.position();
    }
    if (ballot.kind() == VoteKind.PREVOTE
        && ballot.target().number() > startNumber
        && have.cardinality() >= set.threshold()
        && peer.isMemberOf(set)
        && peer.status().position().isAfter(ballot.position())) {
      shown.put(peer, ballot.position());
      if (shown.values().stream().filter(round -> round.isAfter(voted)).count() >= WITNESSES) {
        context.consensus.noteKeysIdle();
        context.settle();
      }
    }
  }

  public void forget(Peer peer) {
    shown.remove(peer);
  }

  /** Until a signer has named the keys, any may be one of them. */
  private boolean hasOwnKey(BitSet members, ValidatorSet set) {
    return context.settings.proofs().isEmpty()
        || context.settings.proofs().stream()
            .mapToInt(proof -> set.indexOf(proof.key()))
            .anyMatch(member -> member >= 0 && members.get(member));
  }
}
