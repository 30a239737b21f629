package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.crypto.Signature;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.peers.Misbehaviour;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Votes;

/** N7: sends each follower the held votes that it is not known to have. */
public final class VoteGossip {
  /** Beyond this, a peer's word that it has votes for yet another ballot is not noted. */
  private static final int MAX_BALLOTS_PER_PEER = 128;

  private final PeerContext context;
  private final Consensus consensus;
  private final VerificationQueue<Vote> unchecked;
  private final Timer sendTimer;
  private final Timer forgetTimer;
  private final SequencedMap<PeerId, Map<Ballot, BitSet>> known = new LinkedHashMap<>();
  private Position position = Position.ZERO;
  private long forgetMillis;

  public VoteGossip(PeerContext context) {
    this.context = context;
    this.consensus = context.consensus;
    this.unchecked = new VerificationQueue<>(context, SignatureCheck.OfVotes::new);
    this.sendTimer = context.newTimer();
    this.forgetTimer = context.newTimer();
  }

  public void receive(Peer peer, Votes message) {
    Position at = message.ballot().position();
    if (at.setId() != consensus.position().setId()) {
      return;
    }
    ValidatorSet set = context.currentSet();
    if (!message.fits(set.size())) {
      throw new Misbehaviour("its bitmaps do not fit the set");
    }
    if (!isNear(at.round(), consensus.position()) && !keeps(at.round())) {
      return;
    }
    Map<Ballot, BitSet> ballots = knownTo(peer);
    if (ballots.size() < MAX_BALLOTS_PER_PEER || ballots.containsKey(message.ballot())) {
      BitSet has = ballots.computeIfAbsent(message.ballot(), _ -> new BitSet());
      has.or(BitSet.valueOf(message.have()));
      has.or(BitSet.valueOf(message.included()));
    }
    List<Vote> votes = message.votes(set);
    votes.removeIf(vote -> !consensus.wouldHold(vote));
    context.charge(peer, unchecked.offer(peer.id, votes) * Prices.SIGNATURE);
  }

  /** Returns the good votes. */
  public List<Vote> checked(SignatureCheck.OfVotes check, int good) {
    return unchecked.checked(check.peer(), check.votes(), good);
  }

  public void held(boolean own) {
    sendTimer.paced(own ? 0 : context.params.gossipMillis() / 40);
  }

  public void peerMoved() {
    sendTimer.now();
    dropFarRounds();
  }

  public void forget(Peer peer) {
    known.remove(peer.id);
  }

  public void advance() {
    if (!consensus.position().equals(position)) {
      position = consensus.position();
      Position last = new Position(position.setId(), position.round() - 1);
      known.values().forEach(ballots -> ballots.keySet().removeIf(b -> last.isAfter(b.position())));
      forgetMillis = context.now() + context.slots(PeerContext.RETRY_SLOTS);
      sendTimer.now();
    }
    if (forgetTimer.fires()) {
      if (context.now() >= forgetMillis) {
        known.clear();
        forgetMillis = context.now() + context.slots(PeerContext.RETRY_SLOTS);
        sendTimer.now();
      }
      forgetTimer.at(forgetMillis);
    }
    if (sendTimer.fires()) {
      sendHeldVotes();
    }
  }

  private void dropFarRounds() {
    consensus.dropRoundsUnless(round -> isNear(round, consensus.position()) || keeps(round));
  }

  private boolean keeps(long round) {
    for (Peer peer : context.connections.values()) {
      if (peer.status().followsVotes() && isNear(round, peer.status().position())) {
        return true;
      }
    }
    return false;
  }

  private boolean isNear(long round, Position other) {
    return other.setId() == consensus.position().setId() && Math.abs(round - other.round()) <= 1;
  }

  private void sendHeldVotes() {
    List<Peer> followers = Followers.of(context);
    for (long round = Math.max(1, position.round() - 1); round <= position.round() + 1; round++) {
      for (TargetVotes held : consensus.heldVotes(round)) {
        BitSet have = held.members();
        for (Peer peer : followers) {
          Position theirs = peer.status().position();
          if (theirs.setId() == position.setId() && round >= theirs.round() - 1) {
            sendUnknown(peer, held, have);
          }
        }
      }
    }
  }

  private void sendUnknown(Peer peer, TargetVotes held, BitSet have) {
    BitSet has = knownTo(peer).computeIfAbsent(held.ballot(), _ -> new BitSet());
    BitSet lacks = (BitSet) have.clone();
    lacks.andNot(has);
    if (lacks.isEmpty()) {
      return;
    }
    has.or(lacks);
    List<Signature> signatures = new ArrayList<>(lacks.cardinality());
    for (int member = lacks.nextSetBit(0); member >= 0; member = lacks.nextSetBit(member + 1)) {
      signatures.add(held.vote(member).signature());
    }
    int members = context.currentSet().size();
    context.send(peer, Votes.of(held.ballot(), members, have, lacks, signatures));
  }

  private Map<Ballot, BitSet> knownTo(Peer peer) {
    return known.computeIfAbsent(peer.id, _ -> new HashMap<>());
  }
}
