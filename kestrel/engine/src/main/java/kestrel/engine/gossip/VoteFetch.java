package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantVotes;
import org.jspecify.annotations.Nullable;

/** N7, inward: has the votes that arrive checked, and asks for those that were only shown. */
public final class VoteFetch {
  /** Of one peer, round and kind. Past this, the oldest is forgotten. */
  private static final int MAX_TARGETS = 32;

  /** Strangers' bitmaps are followed up apart, so that they move nothing for vetted peers (N14). */
  private record Stage(Position position, VoteKind kind, boolean isVetted) {}

  /** What one peer has shown for one target, and which of that it has sent or been asked for. */
  private record Bitmap(BitSet shown, BitSet settled) {}

  /** The hunt for one stage's votes. Its arrays are by member. */
  private static final class Search {
    final Map<Peer, Map<Ballot, Bitmap>> bitmaps = new LinkedHashMap<>();
    final Map<Peer, BitSet> shownBy = new HashMap<>();
    final int[] showings;
    final long[] sinceMillis;
    final @Nullable Peer[] asked;

    Search(int members) {
      showings = new int[members];
      sinceMillis = new long[members];
      asked = new Peer[members];
    }
  }

  private final PeerContext context;
  private final Consensus consensus;
  private final VoteSources sources;
  private final GatheredRound gathered;
  private final Supply supply;
  private final VerificationQueue<Vote> unchecked;
  private final Timer timer;
  private final Timer forgetTimer;
  private final Map<Stage, Search> searches = new LinkedHashMap<>();

  public VoteFetch(
      PeerContext context, VoteSources sources, GatheredRound gathered, Supply supply) {
    this.supply = supply;
    this.gathered = gathered;
    this.context = context;
    this.consensus = context.consensus;
    this.sources = sources;
    this.unchecked = new VerificationQueue<>(context, SignatureCheck.OfVotes::new);
    this.timer = context.newTimer();
    this.forgetTimer = context.newTimer();
  }

  /** Returns whether the message is of a round that this node keeps. */
  public boolean receive(Peer peer, Votes message) {
    Position at = message.ballot().position();
    if (at.setId() != consensus.position().setId()) {
      return false;
    }
    ValidatorSet set = context.currentSet();
    if (!message.fits(set.size())) {
      throw new Misbehaviour("its bitmaps do not fit the set");
    }
    if (context.arrears.callForRest() || !keeps(at.round())) {
      return false;
    }
    List<Vote> votes = message.votes(set);
    votes.removeIf(vote -> !consensus.wouldHold(vote));
    noteBitmap(peer, message, votes);
    context.charge(peer, unchecked.offer(peer.id, votes) * Prices.SIGNATURE);
    return true;
  }

  /**
   * Returns the good votes, which must be held next. The peer pays nothing for those that the node
   * needs: the set and the rounds bound them, and on short slots they cost more than a peer has.
   */
  public List<Vote> checked(SignatureCheck.OfVotes check, int good) {
    List<Vote> votes = unchecked.checked(check.peer(), check.votes(), good);
    if (context.connections.get(check.peer()) instanceof Peer peer) {
      context.charge(peer, -Prices.SIGNATURE * votes.stream().filter(this::isNeeded).count());
    }
    return votes;
  }

  private boolean isNeeded(Vote vote) {
    return isNear(vote.ballot().position().round(), consensus.position())
        && consensus.wouldHold(vote);
  }

  public void dropFarRounds() {
    consensus.dropRoundsUnless(this::keeps);
    searches.keySet().removeIf(stage -> !isWorthAsking(stage.position));
  }

  public void forget(Peer peer) {
    for (Search search : searches.values()) {
      search.bitmaps.remove(peer);
      search.shownBy.remove(peer);
    }
  }

  public void advance() {
    if (forgetTimer.fires()) {
      // What came may have been dropped since (F10). Peers show it again, and it is asked for
      // again.
      forgetTimer.after(context.units(PeerContext.RETRY_UNITS));
      searches.values().forEach(search -> search.bitmaps.clear());
    }
    if (timer.firesAfterResting(context.params.gossipMillis() / 10)) {
      searches.keySet().removeIf(stage -> !isWorthAsking(stage.position));
      searches.forEach(this::askForOverdue);
    }
  }

  private void noteBitmap(Peer peer, Votes message, List<Vote> news) {
    Ballot ballot = message.ballot();
    if (!isWorthAsking(ballot.position())) {
      return;
    }
    Search search =
        searches.computeIfAbsent(
            new Stage(ballot.position(), ballot.kind(), peer.isVetted()),
            _ -> new Search(context.currentSet().size()));
    Bitmap bitmap =
        search
            .bitmaps
            .computeIfAbsent(peer, _ -> new BoundedMap<>(MAX_TARGETS))
            .computeIfAbsent(ballot, _ -> new Bitmap(new BitSet(), new BitSet()));
    BitSet included = BitSet.valueOf(message.included());
    BitSet have = BitSet.valueOf(message.have());
    bitmap.shown.or(have);
    bitmap.settled.or(included);
    // Nobody else is asked while these are checked. A forger pays with its connection.
    boolean isAwaited = !news.isEmpty() && context.place.parents() > 0 && isAwaited(ballot);
    for (Vote vote : news) {
      int member = context.currentSet().indexOf(vote.voter());
      if (isAwaited && peer.isVetted() && peer.equals(search.asked[member])) {
        supply.fetchedVote();
      }
      search.asked[member] = null;
      search.sinceMillis[member] = context.now();
    }
    // One member can make anyone first in any number of far rounds.
    boolean earnsMerit = isNear(ballot.position().round(), consensus.position());
    if (ballot.position().equals(consensus.position())) {
      sources.sent(peer, ballot, included);
    }
    BitSet shownBefore = search.shownBy.computeIfAbsent(peer, _ -> new BitSet());
    have.andNot(shownBefore);
    shownBefore.or(have);
    for (int member = have.nextSetBit(0); member >= 0; member = have.nextSetBit(member + 1)) {
      int earlier = search.showings[member]++;
      if (earlier == 0) {
        search.sinceMillis[member] = context.now();
      }
      if (!earnsMerit) {
        continue;
      }
      if (included.get(member) || !peer.wanted.members().names(member)) {
        sources.showed(peer, member, earlier);
      } else if (earlier == 0) {
        sources.withheld(peer, member);
      }
    }
    timer.after(context.params.gossipMillis() / 10);
  }

  /** As sync's {@code Lookup} would, but for a thousand votes at a time. */
  private void askForOverdue(Stage stage, Search search) {
    Map<Ballot, BitSet> held = new HashMap<>();
    consensus
        .heldVotes(stage.position.round())
        .forEach(each -> held.put(each.ballot(), each.members()));
    List<Peer> peers = new ArrayList<>(search.bitmaps.keySet());
    Collections.shuffle(peers, context.random);
    peers.sort(Comparator.comparingInt(Peer::rank));
    // Votes of a round that this node has left are in no hurry, and are relayed in none.
    boolean isPast = stage.position.round() < consensus.position().round();
    int leisure = isPast ? 6 : 1;
    for (Peer peer : peers) {
      BitSet asking = new BitSet();
      requireNonNull(search.bitmaps.get(peer))
          .forEach((ballot, bitmap) -> {
            BitSet lacking = (BitSet) bitmap.shown.clone();
            lacking.andNot(bitmap.settled);
            lacking.andNot(held.getOrDefault(ballot, bitmap.settled));
            for (int member = lacking.nextSetBit(0);
                member >= 0;
                member = lacking.nextSetBit(member + 1)) {
              if (asking.get(member) || takeTurn(search, member, peer, leisure)) {
                asking.set(member);
                bitmap.settled.set(member);
              }
            }
          });
      if (!asking.isEmpty()) {
        MemberMask members = MemberMask.of(asking, context.currentSet().size());
        context.send(peer, new WantVotes(stage.position, stage.kind, members));
      }
    }
  }

  /** Says whether the time has come to ask this peer for the member's vote. */
  private boolean takeTurn(Search search, int member, Peer peer, int leisure) {
    Peer earlier = search.asked[member];
    long waitMillis =
        earlier == null || peer.rank() < earlier.rank()
            ? context.timeoutMillis() / 2
            : context.timeoutMillis(earlier);
    long dueMillis = search.sinceMillis[member] + waitMillis * leisure;
    if (context.now() < dueMillis) {
      timer.at(dueMillis);
      return false;
    }
    if (earlier != null) {
      earlier.account.missed(search.sinceMillis[member]);
    }
    search.asked[member] = peer;
    search.sinceMillis[member] = context.now();
    return true;
  }

  private boolean isAwaited(Ballot ballot) {
    return !consensus.position().isAfter(ballot.position())
        && consensus.heldVotes(ballot.position().round()).stream()
                .filter(held -> held.ballot().kind() == ballot.kind())
                .mapToInt(TargetVotes::size)
                .sum()
            < context.currentSet().threshold();
  }

  private boolean isWorthAsking(Position at) {
    return !context.arrears.callForRest()
        && at.setId() == consensus.position().setId()
        && at.round() >= consensus.position().round() - 1
        && keeps(at.round());
  }

  private boolean keeps(long round) {
    return isNear(round, consensus.position())
        || (gathered.position() instanceof Position far && far.round() == round)
        || context.connections.values().stream()
            .filter(peer -> !peer.isLeaving())
            .map(Peer::status)
            .anyMatch(status -> status.followsVotes() && isNear(round, status.position()));
  }

  private boolean isNear(long round, Position other) {
    return other.setId() == consensus.position().setId() && Math.abs(round - other.round()) <= 1;
  }
}
