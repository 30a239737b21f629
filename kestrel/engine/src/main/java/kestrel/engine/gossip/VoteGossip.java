package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import kestrel.crypto.Signature;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantVotes;

/** N7, outward: sends each follower the votes that it wants, and shows it the rest. */
public final class VoteGossip {
  /** Beyond this, a peer's word that it has votes for yet another ballot is not noted. */
  private static final int MAX_BALLOTS_PER_PEER = 128;

  /** The others are only shown votes, and pay for those that they ask for. */
  private static final int MAX_STRANGERS_PUSHED_TO = 12;

  /** A vote waits for half of this at each of its three or four hops. */
  private static final long MAX_PUSH_MILLIS = 20;

  /** The same in the trees, where a node has few to send to (N17.3). */
  private static final long MAX_TREE_MILLIS = 10;

  /**
   * For one peer and ballot: the votes that it has or has been sent, those that it was shown, and
   * those that it has sent.
   */
  private record Known(BitSet has, BitSet shown, BitSet supplied) {}

  private enum Occasion {
    /** Only signatures that the peer is waiting for. */
    PUSH,
    /** The same, but only up and across the trees, and so more often (N17). */
    RISE,
    /** The same for children, now that a quorum is held. They have no use for less. */
    QUORUM,
    /** Also the other wanted ones, and news of those that it does not want. */
    SUMMARY,
    /** All that is held is shown again, in case the peer has dropped it (F10). */
    REPEAT
  }

  /** Never changed. */
  private static final BitSet NONE = new BitSet(0);

  private final PeerContext context;
  private final Consensus consensus;
  private final GatheredRound gathered;
  private final Timer pushTimer;
  private final Timer treeTimer;
  private final Timer quorumTimer;
  private final Timer summaryTimer;
  private final Timer repeatTimer;
  private final Map<Peer, Map<Ballot, Known>> known = new LinkedHashMap<>();
  private final Map<Ballot, BitSet> own = new HashMap<>();

  /** The votes that enter the trees at this node, checked or not. Only held ones are sent. */
  private final Map<Ballot, BitSet> handedIn = new HashMap<>();

  /** The members whose keys were proved by peers that ask this node to relay (N13.1). */
  private final BitSet asking = new BitSet();

  private Position position = Position.ZERO;
  private long movedMillis;
  private long pushes;
  private boolean hasNewOwn;
  private long repeatMillis;

  public VoteGossip(PeerContext context, GatheredRound gathered) {
    this.gathered = gathered;
    this.context = context;
    this.consensus = context.consensus;
    this.pushTimer = context.newTimer();
    this.treeTimer = context.newTimer();
    this.quorumTimer = context.newTimer();
    this.summaryTimer = context.newTimer();
    this.repeatTimer = context.newTimer();
  }

  public void noteHas(Peer peer, Votes message) {
    Map<Ballot, Known> ballots = known.getOrDefault(peer, Map.of());
    if (ballots.size() < MAX_BALLOTS_PER_PEER || ballots.containsKey(message.ballot())) {
      Known theirs = knownTo(peer, message.ballot());
      BitSet included = BitSet.valueOf(message.included());
      theirs.has.or(BitSet.valueOf(message.have()));
      theirs.has.or(included);
      theirs.supplied.or(included);
      if (!context.treePeers().isEmpty() && !included.isEmpty()) {
        noteHandedIn(peer, message.ballot(), included);
      }
    }
  }

  /** N17.2 and N17.3: the votes that may have no other way into the trees. */
  private void noteHandedIn(Peer peer, Ballot ballot, BitSet included) {
    if (!peer.tree.isChild() && !peer.route.asks()) {
      if (context.place.role() == Tree.Role.LEAF || peer.tree.theirs.isFed()) {
        return;
      }
      included.and(peer.membersIn(context.currentSet()));
    }
    handedIn.computeIfAbsent(ballot, _ -> new BitSet()).or(included);
    if (consensus.heldVotes(ballot.position().round()).stream()
        .anyMatch(held -> held.ballot().equals(ballot) && held.members().intersects(included))) {
      sendAlongTreesSoon();
    }
  }

  private boolean isHandedIn(Ballot ballot, int member) {
    return handedIn.getOrDefault(ballot, NONE).get(member);
  }

  /**
   * Whether the peer has sent this member's vote, or a quorum of its like. Bitmaps prove nothing.
   */
  public boolean hasSupplied(Peer peer, Ballot ballot, int member) {
    return known.getOrDefault(peer, Map.of()).get(ballot) instanceof Known theirs
        && covers(theirs.supplied, member);
  }

  /** Whether it need not, for what this node has shown it. */
  public boolean isExcused(Peer peer, Ballot ballot, int member) {
    if (!(known.getOrDefault(peer, Map.of()).get(ballot) instanceof Known theirs)) {
      return false;
    }
    BitSet all = (BitSet) theirs.shown.clone();
    all.or(theirs.supplied);
    return covers(all, member);
  }

  private boolean covers(BitSet members, int member) {
    return members.get(member) || members.cardinality() >= context.currentSet().threshold();
  }

  public void receive(Peer peer, WantVotes want) {
    if (want.position().setId() != consensus.position().setId()) {
      return;
    }
    BitSet members = want.members().within(context.currentSet().size());
    for (TargetVotes held : consensus.heldVotes(want.position().round())) {
      BitSet asked = held.members();
      asked.and(members);
      if (held.ballot().kind() == want.kind()
          && !asked.isEmpty()
          && peer.account.afford(Budget.GOSSIP, 1 + asked.cardinality() * Signature.BYTES / 1024)) {
        send(peer, held, asked);
      }
    }
  }

  /**
   * The vote of a member that asks may have no other way out, so it goes as the node's own (N7).
   */
  public void held(Vote vote, boolean isOwn) {
    int member = context.currentSet().indexOf(vote.voter());
    if (member >= 0 && (isOwn || asking.get(member))) {
      own.computeIfAbsent(vote.ballot(), _ -> new BitSet()).set(member);
      hasNewOwn = true;
      pushTimer.now();
    } else if (member >= 0 && isHandedIn(vote.ballot(), member)) {
      sendAlongTreesSoon();
    }
    sendSoon();
  }

  public void routesChanged() {
    asking.clear();
    context.peers().stream()
        .filter(peer -> peer.route.asks())
        .forEach(peer -> asking.or(peer.membersIn(context.currentSet())));
  }

  public void sendSoon() {
    // A slow round would otherwise send each vote in a message of its own, and so get slower.
    long periodMillis = context.params.gossipMillis();
    long pushMillis = Math.min(periodMillis / 25, MAX_PUSH_MILLIS);
    // Children would take a longer pause for a failure (N17.1).
    pushTimer.paced(context.place.children() > 0 ? pushMillis : context.load.stretch(pushMillis));
    summaryTimer.after(context.load.stretch(periodMillis * 2 / 5));
  }

  private void sendAlongTreesSoon() {
    if (!context.treePeers().isEmpty()) {
      treeTimer.paced(Math.min(context.params.gossipMillis() / 50, MAX_TREE_MILLIS));
    }
  }

  /** Children should not wait for the votes that complete a quorum. */
  public void checked(List<Vote> good) {
    if (context.place.children() > 0 && !good.isEmpty()) {
      Ballot ballot = good.getLast().ballot();
      int threshold = context.currentSet().threshold();
      for (TargetVotes held : consensus.heldVotes(ballot.position().round())) {
        if (held.ballot().equals(ballot)
            && held.size() >= threshold
            && held.size() - good.size() < threshold) {
          quorumTimer.now();
        }
      }
    }
  }

  public void forget(Peer peer) {
    known.remove(peer);
    handedIn
        .keySet()
        .removeIf(ballot -> known.values().stream().noneMatch(each -> each.containsKey(ballot)));
  }

  public void advance() {
    if (!consensus.position().equals(position)) {
      position = consensus.position();
      Position last = new Position(position.setId(), position.round() - 1);
      Predicate<Ballot> isOver = ballot -> last.isAfter(ballot.position());
      known.values().forEach(ballots -> ballots.keySet().removeIf(isOver));
      own.keySet().removeIf(isOver);
      handedIn.keySet().removeIf(isOver);
      routesChanged();
      movedMillis = context.now();
      repeatMillis = context.now() + context.units(PeerContext.RETRY_UNITS);
      sendSoon();
    }
    if (gathered.advance()) {
      known.values().forEach(ballots -> ballots.keySet().removeIf(ballot -> !isRelayed(ballot)));
      sendSoon();
    }
    if (repeatTimer.fires()) {
      if (context.now() >= repeatMillis) {
        repeatMillis = context.now() + context.units(PeerContext.RETRY_UNITS);
        sendHeldVotes(Occasion.REPEAT);
      }
      repeatTimer.at(repeatMillis);
    }
    if (summaryTimer.fires()) {
      sendHeldVotes(Occasion.SUMMARY);
    }
    if (pushTimer.fires()) {
      sendHeldVotes(Occasion.PUSH);
    }
    if (treeTimer.fires()) {
      sendHeldVotes(Occasion.RISE);
    }
    if (quorumTimer.fires()) {
      sendHeldVotes(Occasion.QUORUM);
    }
  }

  private void sendHeldVotes(Occasion occasion) {
    List<TargetVotes> held = new ArrayList<>();
    for (long round = Math.max(1, position.round() - 1); round <= position.round() + 1; round++) {
      held.addAll(consensus.heldVotes(round));
    }
    if (gathered.position() instanceof Position far) {
      held.addAll(consensus.heldVotes(far.round()));
    }
    List<BitSet> rising = held.stream().map(votes -> rising(votes.ballot())).toList();
    int strangers = 0;
    for (Peer peer : audienceOf(occasion)) {
      Position theirs = peer.status().position();
      if (!peer.relays() || theirs.setId() != position.setId()) {
        continue;
      }
      boolean isPushedTo =
          peer.isVetted() || peer.tree.isChild() || ++strangers <= MAX_STRANGERS_PUSHED_TO;
      BitSet wanted =
          isPushedTo ? peer.wants.members().within(context.currentSet().size()) : new BitSet();
      for (int i = 0; i < held.size(); i++) {
        Ballot ballot = held.get(i).ballot();
        if (ballot.position().round() >= theirs.round() - 1) {
          BitSet urgent = peer.tree.isUpward() ? rising.get(i) : ownFor(peer, ballot);
          sendIfDue(peer, held.get(i), wanted, urgent, occasion);
        }
      }
    }
  }

  private List<Peer> audienceOf(Occasion occasion) {
    return switch (occasion) {
      case RISE -> context.treePeers().stream().filter(peer -> peer.tree.isUpward()).toList();
      case QUORUM -> context.treePeers().stream().filter(peer -> peer.tree.isChild()).toList();
      case PUSH -> {
        // A child has the same from its first parent, unless that is slow.
        boolean isForAll = ++pushes % 2 == 0 || hasNewOwn;
        hasNewOwn = false;
        yield isForAll
            ? context.peers()
            : context.peers().stream()
                .filter(peer -> peer.tree.gives != Tree.Portion.VOTES)
                .toList();
      }
      case SUMMARY, REPEAT -> context.peers();
    };
  }

  /** With the node's own. */
  private BitSet rising(Ballot ballot) {
    BitSet all = (BitSet) own.getOrDefault(ballot, NONE).clone();
    all.or(handedIn.getOrDefault(ballot, NONE));
    return all;
  }

  /** N17.2: prevotes are enough for a quiet peer to judge its parents by, and to hear a twin. */
  private BitSet ownFor(Peer peer, Ballot ballot) {
    return peer.tree.theirs.isQuiet() && context.place.isFed() && ballot.kind() != VoteKind.PREVOTE
        ? NONE
        : own.getOrDefault(ballot, NONE);
  }

  private void sendIfDue(
      Peer peer, TargetVotes held, BitSet wanted, BitSet urgent, Occasion occasion) {
    boolean isQuiet = peer.tree.theirs.isQuiet();
    if (wanted.isEmpty()
        && urgent.isEmpty()
        && (isQuiet || (occasion != Occasion.SUMMARY && occasion != Occasion.REPEAT))) {
      return;
    }
    Known theirs = knownTo(peer, held.ballot());
    BitSet lacks = held.members();
    lacks.andNot(theirs.has);
    if (lacks.isEmpty() && occasion != Occasion.REPEAT) {
      return;
    }
    BitSet due = (BitSet) wanted.clone();
    due.or(urgent);
    due.and(lacks);
    lacks.andNot(theirs.shown);
    boolean isDue =
        switch (occasion) {
          case PUSH, RISE, QUORUM ->
              due.intersects(urgent) || (!due.isEmpty() && isWaiting(peer, held, theirs));
          case SUMMARY ->
              !due.isEmpty() || (!isQuiet && !lacks.isEmpty() && !mayShowLater(peer, held));
          case REPEAT -> !isQuiet || !due.isEmpty();
        };
    if (isDue) {
      send(peer, held, due);
    }
  }

  /** Whether a few more of these votes could move the peer on, and would reach it soon. */
  private boolean isWaiting(Peer peer, TargetVotes held, Known theirs) {
    return !peer.isCongested
        && peer.status().position().round() <= held.ballot().position().round()
        && theirs.has.cardinality() < context.currentSet().threshold();
  }

  /** A quorum's votes are of little use to a peer that has finalized their block, and moved on. */
  private boolean mayShowLater(Peer peer, TargetVotes held) {
    long dueMillis = movedMillis + 2 * context.params.gossipMillis();
    boolean mayWait =
        context.now() < dueMillis
            && held.size() >= context.currentSet().threshold()
            && peer.status().position().round() > held.ballot().position().round()
            && peer.status().finalized().number() >= held.ballot().target().number();
    if (mayWait) {
      summaryTimer.at(dueMillis);
    }
    return mayWait;
  }

  private void send(Peer peer, TargetVotes held, BitSet included) {
    BitSet have = held.members();
    // A far round's votes are sent only when asked for, and a member can make them without end.
    if (isRelayed(held.ballot())) {
      Known theirs = knownTo(peer, held.ballot());
      theirs.has.or(included);
      theirs.shown.or(have);
    }
    List<Signature> signatures =
        included.stream().mapToObj(each -> held.vote(each).signature()).toList();
    int members = context.currentSet().size();
    context.send(peer, Votes.of(held.ballot(), members, have, included, signatures));
  }

  private boolean isRelayed(Ballot ballot) {
    return ballot.position().round() <= consensus.position().round() + 1
        || ballot.position().equals(gathered.position());
  }

  private Known knownTo(Peer peer, Ballot ballot) {
    return known
        .computeIfAbsent(peer, _ -> new HashMap<>())
        .computeIfAbsent(ballot, _ -> new Known(new BitSet(), new BitSet(), new BitSet()));
  }
}
