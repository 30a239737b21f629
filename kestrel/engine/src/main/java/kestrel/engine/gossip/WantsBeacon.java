package kestrel.engine.gossip;

import java.util.Map;
import java.util.Objects;
import kestrel.engine.peers.Favourites;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.engine.peers.TreeLink;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Wants;

/** N13: tells each peer what this node wants from it, whenever that changes. */
public final class WantsBeacon {
  private final PeerContext context;
  private final VoteSources voteSources;
  private final Favourites entrySources;
  private final Favourites offerSources;
  private final TransactionFetch transactions;
  private final Timer rotationTimer;
  private final Timer choiceTimer;
  private boolean followsVotes;

  public WantsBeacon(
      PeerContext context,
      VoteSources voteSources,
      Favourites entrySources,
      TransactionFetch transactions) {
    this.context = context;
    this.voteSources = voteSources;
    this.entrySources = entrySources;
    this.offerSources = transactions.offerSources;
    this.transactions = transactions;
    this.rotationTimer = context.newTimer();
    this.choiceTimer = context.newTimer();
  }

  /** The peers have changed, or what they can give. */
  public void reconsider() {
    choiceTimer.paced(context.params.gossipMillis() / 10);
  }

  /** Its place in the trees has changed, and a round may be waiting for that. */
  public void tellNow() {
    choiceTimer.now();
  }

  public void advance() {
    if (rotationTimer.fires()) {
      // In the middle of a slot, when the last round is over and the next block is not yet near.
      long slotMillis = context.params.slotMillis();
      rotationTimer.after(
          context.units(1) - (context.millisIntoSlot() + slotMillis / 2) % slotMillis);
      voteSources.rotate();
      entrySources.rotate();
      offerSources.rotate();
      choiceTimer.now();
    }
    if (followsVotes != context.followsVotes()) {
      followsVotes = context.followsVotes();
      reconsider();
    }
    if (choiceTimer.fires()) {
      tellPeers();
    }
  }

  /** The node has looked at its stock of transactions again. */
  public void stockTaken() {
    if (followsVotes
        && context.peers().stream()
            .anyMatch(peer ->
                !Objects.equals(peer.wanted.leastPriority(), transactions.leastPriority(peer)))) {
      reconsider();
    }
  }

  private void tellPeers() {
    entrySources.fill();
    offerSources.fill();
    Map<Peer, MemberMask> members = voteSources.choose();
    for (Peer peer : context.peers()) {
      Wants wants =
          !followsVotes
              ? Wants.NOTHING
              : new Wants(
                  entrySources.includes(peer) || listsBlocks(peer),
                  transactions.wantsOffersOf(peer),
                  transactions.leastPriority(peer),
                  peer.tree.isParent()
                      ? MemberMask.EVERYBODY
                      : members.getOrDefault(peer, MemberMask.NOBODY));
      if (!wants.equals(peer.wanted)) {
        peer.wanted = wants;
        context.send(peer, wants);
      }
    }
  }

  /** N17: a block may enter the trees anywhere, and spreads from there within its region. */
  private static boolean listsBlocks(Peer peer) {
    TreeLink link = peer.tree;
    return link.isFirstParent() || link.isFirstChild() || (link.isFellowRoot && peer.isNear());
  }
}
