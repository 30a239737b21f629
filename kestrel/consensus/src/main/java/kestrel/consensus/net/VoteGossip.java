package kestrel.consensus.net;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import kestrel.codec.Ballot;
import kestrel.codec.Position;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Vote;
import kestrel.codec.wire.Hello;
import kestrel.codec.wire.Votes;
import kestrel.consensus.Consensus;
import kestrel.consensus.PeerId;
import kestrel.consensus.TargetVotes;
import kestrel.crypto.Signature;

/** N7: sends each follower the held votes that it is not known to have. */
final class VoteGossip {
  /** Beyond this, a peer's word that it has votes for yet another ballot is not noted. */
  private static final int MAX_BALLOTS_PER_PEER = 128;

  private final Context context;
  private final Consensus consensus;
  private final Unchecked<Vote> unchecked;
  private final Timer sendTimer;
  private final Timer forgetTimer;
  private final SequencedMap<PeerId, Map<Ballot, BitSet>> known = new LinkedHashMap<>();
  private Position position = Position.ZERO;
  private long forgetMillis;
  private static final long PACE = Long.getLong("pace", 25);
  private static final int EAGER = Integer.getInteger("eager", 1000);
  private static final long LAZY = Long.getLong("lazy", 500);
  private final Map<Ballot, TreeMap<Long, BitSet>> history = new HashMap<>();
  private long haveMillis;
  private long grewMillis;
  private final Map<PeerId, Map<Ballot, Integer>> told = new HashMap<>();

  VoteGossip(Context context) {
    this.context = context;
    this.consensus = context.consensus;
    this.unchecked = new Unchecked<>(context, Check.OfVotes::new);
    this.sendTimer = context.newTimer();
    this.forgetTimer = context.newTimer();
  }

  void receive(Peer peer, Votes message) {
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
    unchecked.offer(peer.id, votes);
  }

  /** Returns the good votes. */
  List<Vote> checked(Check.OfVotes check, int good) {
    return unchecked.checked(check.peer(), check.votes(), good);
  }

  void held(boolean own) {
    sendTimer.paced(own ? 0 : PACE);
  }

  void peerMoved() {
    sendTimer.now();
    dropFarRounds();
  }

  void forget(Peer peer) {
    known.remove(peer.id);
  }

  void advance() {
    if (!consensus.position().equals(position)) {
      position = consensus.position();
      Position last = new Position(position.setId(), position.round() - 1);
      known.values().forEach(ballots -> ballots.keySet().removeIf(b -> last.isAfter(b.position())));
      forgetMillis = context.now() + context.slots(Context.RETRY_SLOTS);
      sendTimer.now();
    }
    if (forgetTimer.fires()) {
      if (context.now() >= forgetMillis) {
        known.clear();
        forgetMillis = context.now() + context.slots(Context.RETRY_SLOTS);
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
    if (EAGER < 1000)
      Collections.shuffle(followers, new SplittableRandom(context.settings.identity().hashCode()));
    boolean tell = context.now() >= haveMillis;
    if (tell) haveMillis = context.now() + 100;
    if (EAGER < 1000) sendTimer.after(context.now() < grewMillis + LAZY + 100 ? 100 : 1000);
    for (long round = Math.max(1, position.round() - 1); round <= position.round() + 1; round++) {
      for (TargetVotes held : consensus.heldVotes(round)) {
        BitSet have = held.members();
        TreeMap<Long, BitSet> past = history.computeIfAbsent(held.ballot(), _ -> new TreeMap<>());
        if (past.isEmpty() || !past.lastEntry().getValue().equals(have)) {
          past.put(context.now(), have);
          grewMillis = context.now();
        }
        var old = past.floorEntry(context.now() - LAZY);
        BitSet ripe = old == null ? new BitSet() : (BitSet) old.getValue().clone();
        for (Hello.Proof proof : context.settings.proofs()) {
          int own = context.currentSet().indexOf(proof.key());
          if (own >= 0 && have.get(own)) ripe.set(own);
        }
        for (Peer peer : followers) {
          Position theirs = peer.status().position();
          if (theirs.setId() == position.setId() && round >= theirs.round() - 1) {
            boolean eager = followers.indexOf(peer) < EAGER;
            sendUnknown(peer, held, have, eager ? have : ripe, !eager && tell);
          }
        }
      }
    }
  }

  private void sendUnknown(Peer peer, TargetVotes held, BitSet have, BitSet ripe, boolean tell) {
    BitSet has = knownTo(peer).computeIfAbsent(held.ballot(), _ -> new BitSet());
    BitSet lacks = (BitSet) ripe.clone();
    lacks.andNot(has);
    Integer before = told.computeIfAbsent(peer.id, _ -> new HashMap<>()).get(held.ballot());
    if (lacks.isEmpty() && !(tell && !Integer.valueOf(have.cardinality()).equals(before))) {
      return;
    }
    has.or(lacks);
    told.get(peer.id).put(held.ballot(), have.cardinality());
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
