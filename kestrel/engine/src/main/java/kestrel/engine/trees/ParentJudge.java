package kestrel.engine.trees;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.gossip.Supply;
import kestrel.engine.gossip.VoteGossip;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Votes;

/**
 * Finds out a parent that is dead, slow or leaves things out (N17.1), by comparing it with what
 * comes in other ways. Peers send their own prevotes directly, so every round brings samples of
 * what a parent should be carrying.
 */
final class ParentJudge {
  /** Of a tenth of T each. */
  private static final int SILENT_BEATS = 6;

  private static final int LEAST_LATE_VOTES = 3;
  private static final int MOST_BARE_ROUNDS = 2;
  private static final int LEAST_FETCHED_TRANSACTIONS = 16;

  private record Sample(Ballot ballot, int member, long dueMillis) {}

  private static final class Conduct {
    final long sinceMillis;
    long heardMillis;
    int silentBeats;
    int timely;
    int late;

    /** A bit for each of the last eight rounds that had samples, set if it was late. */
    int lateRounds;

    boolean wasTimely;

    Conduct(long nowMillis) {
      this.sinceMillis = nowMillis;
    }
  }

  private final PeerContext context;
  private final Parents parents;
  private final VoteGossip votes;
  private final Supply supply;
  private final Map<Peer, Conduct> conducts = new HashMap<>();
  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Each peer gives one sample in a round. */
  private final Set<Peer> sampled = new HashSet<>();

  private Position position = Position.ZERO;
  private long countedMillis;

  /** The rounds that have ended since a parent last sent a vote. */
  private int bareRounds;

  /** When the mesh last ran beside the trees, and so may have been first by chance. */
  private long unfedMillis;

  ParentJudge(PeerContext context, Parents parents, VoteGossip votes, Supply supply) {
    this.context = context;
    this.parents = parents;
    this.votes = votes;
    this.supply = supply;
  }

  void sample(Peer peer, Votes message) {
    Ballot ballot = message.ballot();
    if (peer.tree.isParent()
        && !message.signatures().isEmpty()
        && !position.isAfter(ballot.position())) {
      bareRounds = 0;
    }
    if (conducts.isEmpty()
        || ballot.kind() != VoteKind.PREVOTE
        || position.isAfter(ballot.position())
        || peer.tree.isInUse()) {
      return;
    }
    BitSet its = peer.membersIn(context.currentSet());
    its.and(BitSet.valueOf(message.included()));
    if (!its.isEmpty() && sampled.add(peer)) {
      int fifths = context.load.isChainBusy() ? 2 : 1;
      long dueMillis = context.now() + fifths * context.params.gossipMillis() / 5;
      samples.add(new Sample(ballot, its.nextSetBit(0), dueMillis));
    }
  }

  /** Time is counted in beats, so that a pause of this node's own is one at most. */
  void beat() {
    List<Peer> all = parents.all();
    conducts.keySet().retainAll(all);
    all.forEach(parent -> conducts.computeIfAbsent(parent, _ -> new Conduct(context.now())));
    unfedMillis = context.place.isFed() ? unfedMillis : context.now();
    boolean isBusy = context.load.isLateNow();
    boolean hasRoundEnded = !position.equals(context.consensus.position());
    checkSamples(isBusy, hasRoundEnded);
    if (hasRoundEnded) {
      position = context.consensus.position();
      sampled.clear();
      // A node with few peers may have shown its parents every sample, and so has none to judge by.
      if (++bareRounds > MOST_BARE_ROUNDS) {
        conducts.values().forEach(conduct -> conduct.wasTimely = false);
      }
    }
    for (Peer parent : all) {
      Conduct conduct = conducts.get(parent);
      if (conduct == null) {
        continue;
      }
      conduct.silentBeats = conduct.heardMillis == parent.heardMillis ? conduct.silentBeats + 1 : 0;
      conduct.heardMillis = parent.heardMillis;
      if (conduct.silentBeats >= SILENT_BEATS && !isBusy && isAnyHeardSince(parent.heardMillis)) {
        parents.drop(parent, ParentLoss.SILENT);
      } else if (hasRoundEnded && isLateAgain(conduct) && parents.canSpare(parent)) {
        parents.drop(parent, ParentLoss.LATE);
      }
    }
    if (context.now() - countedMillis >= context.units(1)) {
      judgeTransactions();
    }
  }

  /** If nobody has been, the fault may well be with this node's own link. */
  private boolean isAnyHeardSince(long millis) {
    long laterMillis = millis + context.params.gossipMillis() / 4;
    return context.peers().stream().anyMatch(peer -> peer.heardMillis > laterMillis);
  }

  /** Where rounds are quick no sample comes due, so at a round's end the rest can earn credit. */
  private void checkSamples(boolean isBusy, boolean hasRoundEnded) {
    int asked = supply.takeAskedVotes();
    conducts.values().forEach(conduct -> conduct.late += isBusy ? 0 : asked);
    while (!samples.isEmpty() && (hasRoundEnded || samples.getFirst().dueMillis <= context.now())) {
      Sample sample = samples.removeFirst();
      if (!isHeld(sample)) {
        continue;
      }
      conducts.forEach((parent, conduct) -> {
        if (votes.hasSupplied(parent, sample.ballot, sample.member)) {
          conduct.timely++;
        } else if (!isBusy
            && sample.dueMillis <= context.now()
            && !votes.isExcused(parent, sample.ballot, sample.member)) {
          conduct.late++;
        }
      });
    }
  }

  private boolean isHeld(Sample sample) {
    return context.consensus.heldVotes(sample.ballot.position().round()).stream()
        .anyMatch(held -> held.ballot().equals(sample.ballot) && held.has(sample.member));
  }

  private static boolean isLateAgain(Conduct conduct) {
    if (conduct.late + conduct.timely == 0) {
      return false;
    }
    boolean isLate = conduct.late >= LEAST_LATE_VOTES && 2 * conduct.late > conduct.timely;
    conduct.lateRounds = (conduct.lateRounds << 1 | (isLate ? 1 : 0)) & 0xff;
    conduct.wasTimely = !isLate && (conduct.wasTimely || conduct.timely > conduct.late);
    conduct.late = 0;
    conduct.timely = 0;
    return (conduct.lateRounds & 0b11) == 0b11 || Integer.bitCount(conduct.lateRounds) >= 3;
  }

  /** Until one has shown that it delivers, the node keeps the mesh. So bad trees cost no time. */
  boolean trustsAParent() {
    return conducts.entrySet().stream()
        .anyMatch(each -> each.getKey().tree.isParent() && each.getValue().wasTimely);
  }

  /** A node that is choosy is sent less, and may fetch what its parent never had room for. */
  private void judgeTransactions() {
    Supply.Arrivals arrivals = supply.takeArrivals();
    if (parents.first() instanceof Peer first
        && conducts.get(first) instanceof Conduct conduct
        && Math.max(conduct.sinceMillis, unfedMillis) <= countedMillis - context.units(1)
        && !context.load.limitsIntake()
        && context.load.blocksHaveRoom()
        && arrivals.fetched() >= LEAST_FETCHED_TRANSACTIONS
        && 3 * arrivals.fetched() > arrivals.all()
        && parents.canSpare(first)) {
      parents.drop(first, ParentLoss.LEFT_OUT);
    }
    countedMillis = context.now();
  }
}
