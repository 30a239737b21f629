package kestrel.engine.sync;

import java.util.List;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Favourites;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;

/** All that concerns getting blocks and justifications, and the one timer that drives it. */
public final class Sync {
  /**
   * Going through this many lookups earns a millisecond's rest, however many peers call for more.
   */
  private static final int LOOKUPS_PER_MILLI = 16;

  private final PeerContext context;
  private final Timer timer;
  public final PendingRequests requests;
  public final BlockIntake intake;
  public final BlockAnnouncer announcer;
  public final Favourites entrySources;
  public final JustificationSync justifications;
  private final CheckpointSync checkpoint;
  private final HeaderSync headers;
  private final BodyRebuilder rebuilder;
  private final BlockFetch fetch;

  public Sync(PeerContext context, RecentTransactions recent) {
    this.context = context;
    this.timer = context.newTimer();
    this.requests = new PendingRequests(context);
    this.intake = new BlockIntake(context);
    this.justifications = new JustificationSync(context, requests, timer);
    this.checkpoint = new CheckpointSync(context, requests, timer);
    this.headers = new HeaderSync(context, requests, intake, justifications, timer);
    this.entrySources = new Favourites(context, 1, 1);
    this.rebuilder = new BodyRebuilder(context, requests, intake, recent, entrySources);
    this.fetch = new BlockFetch(context, requests, intake, rebuilder, timer);
    this.announcer = new BlockAnnouncer(context, intake, recent);
  }

  public void receive(Peer peer, Announce announce) {
    Header header = announce.header();
    peer.knownBlocks.add(header.hash());
    if (header.number() <= context.finalizedNumber() || !canFinalize()) {
      return;
    }
    if (context.consensus.statusOf(header.hash()) == BlockStatus.UNKNOWN) {
      if (!intake.connects(header)) {
        headers.announcedOrphan(peer, header.id());
        return;
      }
      intake.headers(peer, List.of(header));
    }
    if (intake.wantsBody(header.hash())) {
      rebuilder.announced(peer, announce, fetch.lookupOfBody(header.hash()));
    }
  }

  /** Something has changed in what the node lacks, or in who may have it. */
  public void lookAgain() {
    timer.now();
  }

  public void forget(Peer peer) {
    requests.forget(peer);
    headers.forget(peer);
    justifications.forget(peer);
    rebuilder.forget(peer);
    lookAgain();
  }

  public void advance() {
    if (!timer.firesAfterResting(fetch.lookups() / LOOKUPS_PER_MILLI)
        || context.consensus.isDiverged()) {
      return;
    }
    timer.after(context.units(1));
    checkpoint.advance();
    if (canFinalize()) {
      intake.takeInEarlyBlocks();
      justifications.advance();
      headers.advance();
      fetch.advance(justifications.provedNumber());
    }
    context.settle();
  }

  /** F12: blocks that can never be finalized would only fill the disk. */
  private boolean canFinalize() {
    Expiry.Standing standing = context.consensus.expiry().standing();
    return standing == Expiry.Standing.TRUSTED || standing == Expiry.Standing.ON_THE_WAY;
  }
}
