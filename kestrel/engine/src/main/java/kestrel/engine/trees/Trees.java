package kestrel.engine.trees;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.api.TreePlace;
import kestrel.engine.gossip.Supply;
import kestrel.engine.gossip.VoteGossip;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.engine.peers.TreeLink;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;
import kestrel.protocol.wire.Votes;

/** N17.1: keeps the node's place in the trees, and tells each peer what it is to it. */
public final class Trees {
  private static final int WITNESSES = 3;
  private static final int WITNESS_UNITS = 4;
  private static final int LOOK_UNITS = 4;

  /** After a parent is lost, since others may have gone with it. */
  private static final int WARY_UNITS = 2;

  /** A new root takes this long to reach the others. */
  private static final int NEW_ROOT_UNITS = 2;

  /**
   * A root that nobody has chosen for this long makes way, and does not stand for as long again.
   */
  private static final int CHILDLESS_UNITS = 16;

  private final PeerContext context;
  private final PeerConnections roster;
  private final boolean isOn;
  private final Parents parents;
  private final ParentJudge judge;
  private final Children children;
  private final Roots roots;
  private final Fitness fitness;
  private final Timer beatTimer;
  private final Timer unitTimer;
  private final Timer reviewTimer;
  private final Deque<Peer> witnesses = new ArrayDeque<>();

  private boolean isUsed;
  private boolean isRoot;
  private long rootSinceMillis;
  private long hadChildMillis;
  private long mayStandMillis = Long.MIN_VALUE;
  private long units;

  public Trees(PeerContext context, PeerConnections roster, VoteGossip votes, Supply supply) {
    this.context = context;
    this.roster = roster;
    this.isOn = Feature.listedIn(context.settings.client()).contains(Feature.TREES);
    this.parents = new Parents(context);
    this.judge = new ParentJudge(context, parents, votes, supply);
    this.children = new Children(context);
    this.roots = new Roots(context, roster);
    this.fitness = new Fitness(context);
    this.beatTimer = context.newTimer();
    this.unitTimer = context.newTimer();
    this.reviewTimer = context.newTimer();
  }

  public void welcome(Peer peer) {
    if (speaksWith(peer)) {
      context.send(peer, peer.tree.ours);
      reviewSoon();
    }
  }

  public void receive(Peer peer, Tree tree) {
    if (speaksWith(peer)) {
      peer.tree.theirs = tree;
      reviewSoon();
    }
  }

  public void routesChanged() {
    reviewSoon();
  }

  public void heard(Peer peer, Votes votes) {
    judge.sample(peer, votes);
  }

  public void forget(Peer peer) {
    parents.drop(peer, ParentLoss.GONE);
    witnesses.remove(peer);
    reviewSoon();
  }

  /** Returns whether it has looked at the links again, which may change what is wanted and sent. */
  public boolean advance() {
    boolean isBeat = beatTimer.fires();
    boolean isUnit = unitTimer.fires();
    boolean isAsked = reviewTimer.fires();
    if (!isOn || !(isBeat || isUnit || isAsked)) {
      return false;
    }
    TreePlace before = context.place;
    if (isUnit) {
      unitTimer.after(context.units(1));
      reconsiderRole();
    }
    fitness.watchRounds();
    if (isBeat) {
      judge.beat();
      keepChildrenCompany();
    }
    boolean isChanged = before.parents() != parents.all().size() || before.isFed() != mayBeFed();
    boolean areLinksNew = (isUnit || isAsked || isChanged) && review(isUnit);
    if (isRoot || context.peers().stream().anyMatch(peer -> peer.tree.isInUse())) {
      beatTimer.after(context.params.gossipMillis() / 10);
    }
    return areLinksNew;
  }

  private void reviewSoon() {
    reviewTimer.paced(context.params.gossipMillis() / 50);
  }

  private boolean speaksWith(Peer peer) {
    return isOn && peer.understands(Feature.TREES);
  }

  private void reconsiderRole() {
    isUsed = context.followsVotes() && context.settings.discovery() && !isQuorumAtHand();
    fitness.judge(isUsed);
    if (!children.all().isEmpty()) {
      hadChildMillis = context.now();
    }
    if (isRoot) {
      boolean isChildless = context.now() - hadChildMillis >= context.units(CHILDLESS_UNITS);
      isRoot = fitness.hasTimeToSpare() && !isChildless && !roots.areEnoughWithoutThisOne();
      mayStandMillis = context.now() + context.units(CHILDLESS_UNITS);
    } else if (fitness.hasTimeToSpare()
        && context.now() >= mayStandMillis
        && roots.areTooFew(context.place.role() == Role.HUB && parents.first() != null)) {
      isRoot = true;
      rootSinceMillis = context.now();
      hadChildMillis = context.now();
    }
    if (isUsed) {
      dial();
    }
    if (++units % WITNESS_UNITS == 0) {
      witnesses.pollFirst();
    }
    roster.closeIdleTreeLinks();
  }

  /**
   * The mesh then takes one hop, and nothing is quicker. Peers that came for the trees do not
   * count, or a root would step down for having children.
   */
  private boolean isQuorumAtHand() {
    ValidatorSet set = context.currentSet();
    BitSet near = context.ownMembers();
    context.peers().stream()
        .filter(peer -> !peer.isOnlyForTrees())
        .forEach(peer -> near.or(peer.membersIn(set)));
    return near.cardinality() >= set.threshold();
  }

  private void dial() {
    if (isRoot) {
      roots.dialAll();
    } else if (context.settings.proofs().isEmpty()) {
      // What peers list is the room that members have.
      if (parents.lacks(Portion.ALL, true) || parents.lacks(Portion.VOTES, false)) {
        roots.dialNear(Portion.NOTHING);
      }
    } else if (fitness.hasTimeToSpare()) {
      if (parents.lacks(Portion.ALL, true)) {
        // Leaves cannot know what room there is, but any root does.
        roots.dialNear(units % LOOK_UNITS == 0 ? Portion.NOTHING : Portion.ALL);
      } else if (parents.lacks(Portion.VOTES, true)) {
        roots.dialNear(Portion.VOTES);
      }
    }
    boolean isShort =
        parents.lacks(Portion.ALL, false)
            || (units % 2 == 0 && parents.lacks(Portion.VOTES, false));
    if (isShort && !isRoot && context.place.role() == Role.LEAF && areTreesAbout()) {
      roster.dialAnyMember();
    }
  }

  private boolean areTreesAbout() {
    return context.peers().stream().anyMatch(peer -> peer.tree.role == Role.HUB);
  }

  /** Returns whether any link has changed. */
  private boolean review(boolean withLists) {
    for (Peer peer : context.peers()) {
      TreeLink link = peer.tree;
      link.role = peer.isMemberOf(context.currentSet()) ? link.theirs.role() : Role.LEAF;
      link.isFellowRoot = isRoot && link.role == Role.ROOT;
    }
    parents.review();
    if (isUsed && !isRoot) {
      parents.choose(fitness.hasTimeToSpare());
    } else {
      parents.dropAll();
    }
    Role role = role();
    boolean isNew = isRoot && context.now() - rootSinceMillis < context.units(NEW_ROOT_UNITS);
    children.review(isNew ? Role.LEAF : role);
    TreePlace place = new TreePlace(role, mayBeFed(), parents.all().size(), children.all().size());
    boolean isChanged = !place.equals(context.place);
    if (isChanged) {
      context.place = place;
      context.consensus.reasons().placed(place);
    }
    isChanged |= drawWitnesses();
    List<Peer> known = withLists ? roots.connected() : List.of();
    for (Peer peer : context.peers()) {
      if (speaksWith(peer)) {
        isChanged |= tell(peer, withLists ? roots.listFor(peer, known) : peer.tree.ours.roots());
      }
    }
    return context.setTreePeers() || isChanged;
  }

  private Role role() {
    if (isRoot) {
      return Role.ROOT;
    }
    if (!fitness.hasTimeToSpare()) {
      return Role.LEAF;
    }
    if (parents.first() instanceof Peer first && first.tree.role == Role.ROOT) {
      return Role.HUB;
    }
    // One root carries its children's votes, and it can take their payments from the mesh.
    boolean goesOn =
        context.place.role() == Role.HUB
            && parents.all().stream().anyMatch(parent -> parent.tree.role == Role.ROOT)
            && (!children.all().isEmpty() || !parents.lacks(Portion.ALL, true));
    return goesOn ? Role.HUB : Role.LEAF;
  }

  private boolean mayBeFed() {
    return (isRoot || (parents.first() != null && judge.trustsAParent()))
        && !parents.hasLostOneSince(context.now() - context.units(WARY_UNITS))
        && context.followsVotes()
        && context.consensus.areKeysAtWork()
        && fitness.doRoundsMove();
  }

  private boolean drawWitnesses() {
    witnesses.removeIf(peer -> peer.tree.isInUse() || !peer.relays() || peer.isQuiet());
    if (witnesses.size() < WITNESSES && context.place.isFed()) {
      List<Peer> others = new ArrayList<>(context.peers());
      others.removeIf(peer ->
          !peer.isVetted()
              || !peer.relays()
              || peer.isQuiet()
              || peer.tree.isInUse()
              || witnesses.stream().anyMatch(witness -> areOneParty(witness, peer)));
      while (witnesses.size() < WITNESSES && !others.isEmpty()) {
        Peer drawn = context.pick(others);
        witnesses.addLast(drawn);
        others.removeIf(peer -> areOneParty(drawn, peer));
      }
    }
    boolean isChanged = false;
    for (Peer peer : context.peers()) {
      isChanged |= peer.tree.isWitness != witnesses.contains(peer);
      peer.tree.isWitness = witnesses.contains(peer);
    }
    return isChanged;
  }

  /** A member can open any number of connections, and must not be every witness by that. */
  private boolean areOneParty(Peer one, Peer other) {
    ValidatorSet set = context.currentSet();
    return one.equals(other) || one.membersIn(set).intersects(other.membersIn(set));
  }

  /** Returns whether the link has changed. */
  private boolean tell(Peer peer, List<Tree.Root> known) {
    TreeLink link = peer.tree;
    TreePlace place = context.place;
    // Roots keep their places for hubs, so one that would be a hub says so to them.
    boolean stands = link.role == Role.ROOT && !isRoot && fitness.hasTimeToSpare();
    Tree tree =
        new Tree(
            stands ? Role.HUB : place.role(),
            place.isFed(),
            !context.usesMeshWith(peer) && !link.isWitness && !link.isInUse() && !peer.route.asks(),
            children.roomFor(peer),
            link.takes,
            link.gives,
            known);
    Tree before = link.ours;
    if (!tree.equals(before)) {
      link.ours = tree;
      context.send(peer, tree);
    }
    return before.takes() != tree.takes()
        || before.gives() != tree.gives()
        || before.isQuiet() != tree.isQuiet();
  }

  /** N17.3: silence must mean that this node has gone. */
  private void keepChildrenCompany() {
    for (Peer child : children.all()) {
      if (context.isConnected(child)
          && context.now() - child.sentMillis >= context.params.gossipMillis() / 10) {
        context.send(child, child.tree.ours);
      }
    }
  }
}
