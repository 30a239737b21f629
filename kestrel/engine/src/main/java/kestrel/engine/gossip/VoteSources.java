package kestrel.engine.gossip;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.MemberMask;

/**
 * N13: chooses the peers that each member's votes are wanted from.
 *
 * <p>A peer from which anything is wanted sends a message every few milliseconds of a round, so all
 * members are wanted from a few <em>suppliers</em>. Every peer shows which votes it has, wanted or
 * not, and those that have usually been first earn that role. The other suppliers are drawn by lot,
 * and change every few slots, because being first is easy to fake. Each member is wanted from the
 * two suppliers that have been first with its votes, and from a drawn one.
 */
public final class VoteSources {
  private static final int EARNED_SUPPLIERS = 4;
  private static final int SUPPLIERS = EARNED_SUPPLIERS + 2;
  private static final int SLOTS_OF_A_DRAWN_SUPPLIER = 4;
  private static final int EARNED_PLACES = 2;

  /** For the first peer to show a vote, the second, and so on. */
  private static final int[] POINTS = {64, 48, 32, 16};

  private static final class Source {
    final Peer peer;
    final long lot;
    final int[] merit = new int[ValidatorSet.MAX_MEMBERS];

    /** No merit puts it ahead of a peer in a lower tier. */
    int tier;

    int totalMerit;
    boolean isDrawn;

    /** Since the last rotation. */
    boolean hasShownAny;

    /**
     * A round passed with no word from it. If it has lost power, nothing else shows that so soon.
     */
    boolean hasSatOut;

    Source(Peer peer, long lot) {
      this.peer = peer;
      this.lot = lot;
    }
  }

  private final PeerContext context;
  private final Map<Peer, Source> sources = new HashMap<>();

  /** The first peers to send their own prevotes, in the latest round in which any has. */
  private final Set<Peer> prompt = new HashSet<>();

  private Position promptAt = Position.ZERO;
  private long setId;
  private long rotations;
  private Position rotatedAt = Position.ZERO;

  public VoteSources(PeerContext context) {
    this.context = context;
  }

  /** The peer has shown this member's vote, after so many other peers. */
  void showed(Peer peer, int member, int earlierPeers) {
    Source source = sourceOf(peer);
    source.hasShownAny = true;
    if (earlierPeers < POINTS.length && context.usesMeshWith(peer)) {
      source.merit[member] += POINTS[earlierPeers];
    }
  }

  /**
   * A fed node is shown little, but all peers send it their own prevotes (N17.2). Those that are
   * first have time to spare, and so are its suppliers if it loses its parents.
   */
  void sent(Peer peer, Ballot ballot, BitSet included) {
    if (context.usesMeshWith(peer) || ballot.kind() != VoteKind.PREVOTE || peer.tree.isParent()) {
      return;
    }
    if (ballot.position().isAfter(promptAt)) {
      promptAt = ballot.position();
      prompt.clear();
    }
    if (ballot.position().equals(promptAt)
        && prompt.size() < POINTS.length
        && included.intersects(peer.membersIn(context.currentSet()))
        && prompt.add(peer)) {
      int[] merit = sourceOf(peer).merit;
      Arrays.setAll(merit, member -> merit[member] + POINTS[prompt.size() - 1]);
    }
  }

  /** The peer has shown a vote that was wanted from it, and kept it back. */
  void withheld(Peer peer, int member) {
    sourceOf(peer).merit[member] = 0;
  }

  public void forget(Peer peer) {
    sources.remove(peer);
  }

  /** Once a slot: old merit fades, and some drawn places move. */
  void rotate() {
    rotations++;
    boolean hasRoundPassed = !rotatedAt.equals(context.consensus.position());
    rotatedAt = context.consensus.position();
    for (Peer peer : context.peers()) {
      Source source = sourceOf(peer);
      Arrays.setAll(source.merit, member -> source.merit[member] * 3 / 4);
      source.hasSatOut = hasRoundPassed && !source.hasShownAny;
      source.hasShownAny = false;
    }
  }

  Map<Peer, MemberMask> choose() {
    if (setId != context.consensus.position().setId()) {
      setId = context.consensus.position().setId();
      sources.clear();
    }
    List<Source> candidates = context.followsVotes() ? candidates() : List.of();
    if (candidates.isEmpty()) {
      return Map.of();
    }
    int members = context.currentSet().size();
    BitSet[] wanted = Stream.generate(BitSet::new).limit(candidates.size()).toArray(BitSet[]::new);
    List<Source> suppliers = moveSuppliersToFront(candidates);
    for (int member = 0; member < members; member++) {
      for (int place = 0; place < Math.min(EARNED_PLACES + 1, suppliers.size()); place++) {
        wanted[best(suppliers, wanted, member, place < EARNED_PLACES)].set(member);
      }
    }
    Map<Peer, BitSet> masks = new HashMap<>();
    for (int i = 0; i < wanted.length; i++) {
      masks.put(candidates.get(i).peer, wanted[i]);
    }
    List<Peer> followers = Followers.of(context);
    Peer asked = followers.get((int) (rotations % followers.size()));
    masks.computeIfAbsent(asked, _ -> new BitSet()).or(missingHeartbeats());
    return masks.entrySet().stream()
        .collect(toMap(Map.Entry::getKey, each -> MemberMask.of(each.getValue(), members)));
  }

  /**
   * The best ranked followers, as many tiers of them as it takes to fill the places. Within a rank,
   * members come first, since they must serve one another (N7), and then those that have time.
   */
  private List<Source> candidates() {
    List<Source> all = new ArrayList<>();
    for (Peer peer : context.peers()) {
      if (peer.status().followsVotes() && context.usesMeshWith(peer)) {
        Source source = sourceOf(peer);
        source.tier =
            4 * peer.rank()
                + (peer.isMemberOf(context.currentSet()) ? 0 : 2)
                + (peer.isShortOfTime() ? 1 : 0);
        all.add(source);
      }
    }
    int lastTier =
        all.stream()
            .mapToInt(source -> source.tier)
            .sorted()
            .limit(EARNED_PLACES + 1)
            .max()
            .orElse(0);
    all.removeIf(source -> source.tier > lastTier);
    return all;
  }

  private List<Source> moveSuppliersToFront(List<Source> all) {
    for (Source source : all) {
      source.totalMerit = Arrays.stream(source.merit).sum();
      source.isDrawn = false;
    }
    if (all.size() <= SUPPLIERS) {
      return all;
    }
    Comparator<Source> byTier =
        Comparator.<Source>comparingInt(source -> source.tier)
            .thenComparing(source -> source.hasSatOut);
    all.sort(
        byTier
            .thenComparingInt(source -> -source.totalMerit)
            .thenComparingLong(source -> source.lot));
    for (int place = EARNED_SUPPLIERS; place < SUPPLIERS; place++) {
      // They change in different slots.
      long draw = (rotations + 2L * place) / SLOTS_OF_A_DRAWN_SUPPLIER * SUPPLIERS + place;
      all.subList(place, all.size())
          .sort(byTier.thenComparingLong(source -> mix(source.lot - draw)));
      all.get(place).isDrawn = true;
    }
    return all.subList(0, SUPPLIERS);
  }

  private int best(List<Source> suppliers, BitSet[] wanted, int member, boolean byMerit) {
    long draw = byMerit ? 0 : 1 + rotations / SLOTS_OF_A_DRAWN_SUPPLIER;
    int best = 0;
    long bestScore = Long.MIN_VALUE;
    for (int i = 0; i < suppliers.size(); i++) {
      Source source = suppliers.get(i);
      long luck = mix(source.lot + (draw << 16) + member) >>> 32;
      long merit = byMerit ? source.merit[member] : source.isDrawn ? 1 : 0;
      long score = ((long) -source.tier << 56) + (merit << 32) + luck;
      if (score > bestScore && !wanted[i].get(member)) {
        best = i;
        bestScore = score;
      }
    }
    return best;
  }

  /** N8: a node of 0.3.0 or older must be asked for these, which each follower is in turn. */
  private BitSet missingHeartbeats() {
    ValidatorSet set = context.currentSet();
    BitSet missing = new BitSet();
    missing.set(0, set.size());
    context.consensus.heldHeartbeats().forEach(held -> missing.clear(set.indexOf(held.member())));
    int heard = set.size() - missing.cardinality();
    return heard > 0 && context.load.isFinalityLagging() ? missing : new BitSet();
  }

  private Source sourceOf(Peer peer) {
    return sources.computeIfAbsent(peer, _ -> new Source(peer, context.random.nextLong()));
  }

  /** SplitMix64's finalizer. */
  private static long mix(long value) {
    long once = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    long twice = (once ^ (once >>> 27)) * 0x94d049bb133111ebL;
    return twice ^ (twice >>> 31);
  }
}
