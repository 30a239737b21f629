package kestrel.engine.sync;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Event;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Favourites;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Status;

/** All that concerns getting blocks and justifications, and the one timer that drives it. */
public final class Sync {
  /**
   * Going through this many lookups earns a millisecond's rest, however many peers call for more.
   */
  private static final int LOOKUPS_PER_MILLI = 16;

  private final PeerContext context;
  private final Timer timer;
  private final Fetcher fetcher;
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
    this.fetcher = new Fetcher(context, timer);
    this.intake = new BlockIntake(context);
    this.justifications = new JustificationSync(context, fetcher);
    this.checkpoint = new CheckpointSync(context, fetcher);
    this.headers = new HeaderSync(context, fetcher, intake, justifications);
    this.entrySources = new Favourites(context, 1, 1);
    this.rebuilder = new BodyRebuilder(context, fetcher, intake, recent, entrySources);
    this.fetch = new BlockFetch(context, fetcher, intake, rebuilder);
    this.announcer = new BlockAnnouncer(context, intake, recent);
  }

  public void receive(Peer peer, Announce announce) {
    Header header = announce.header();
    peer.knownBlocks.add(header.hash());
    if (!lacks(header.id())) {
      return;
    }
    lookAgain();
    if (!canFinalize()) {
      return;
    }
    if (context.chain.statusOf(header.hash()) == BlockStatus.UNKNOWN) {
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

  /** Most peers stand where this node does, and a look goes through all of them. */
  public void heard(Status status) {
    if (lacks(status.head())
        || status.finalized().number() > justifications.provedNumber()
        || isFetching()) {
      lookAgain();
    } else {
      timer.paced(context.params.gossipMillis() / 2);
    }
  }

  /** Returns whether the answer was asked for. */
  public boolean receive(Peer peer, Answer answer) {
    return fetcher.receive(peer, answer);
  }

  /** D4. Only the driver, which has the chain below F, can judge the answer. */
  public void askForRivalFinality(Peer peer, long setId) {
    if (peer.isActive() && fetcher.roomAt(peer) > 0) {
      fetcher.askForJustifications(peer, setId, _ -> {});
    }
  }

  /** The peer does not pay for the bodies that it gives, or its votes would be read late. */
  public void inquire(Event.Inquiry inquiry) {
    List<Peer> free = context.peers().stream().filter(peer -> fetcher.roomAt(peer) > 0).toList();
    if (free.isEmpty()) {
      inquiry.listener().accept(Optional.empty());
      return;
    }
    Peer peer = free.get(Math.floorMod(inquiry.turn(), free.size()));
    fetcher.ask(
        peer,
        inquiry.withId(),
        Answer.class,
        answer -> {
          if (answer instanceof Blocks blocks) {
            blocks.items().stream()
                .flatMap(item -> Stream.ofNullable(item.body()))
                .forEach(body -> context.charge(peer, -Prices.ofReading(body)));
          }
          inquiry.listener().accept(Optional.of(answer));
        });
  }

  /** Something has changed in what the node lacks, or in who may have it. */
  public void lookAgain() {
    timer.now();
  }

  public void forget(Peer peer) {
    fetcher.forget(peer);
    headers.forget(peer);
    justifications.forget(peer);
    rebuilder.forget(peer);
    lookAgain();
  }

  public void advance() {
    if (!timer.firesAfterResting(fetch.lookups() / LOOKUPS_PER_MILLI)
        || context.chain.isDiverged()) {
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
    long decided = canFinalize() ? justifications.provedNumber() : 0;
    context.arrears.note(decided, intake.executedNumber(decided));
    context.settle();
  }

  private boolean isFetching() {
    return fetch.lookups() > 0
        || fetch.lacksBodies(justifications.provedNumber())
        || !context.chain.missingHeaders().isEmpty();
  }

  private boolean lacks(BlockId block) {
    return block.number() > context.finalizedNumber()
        && context.chain.statusOf(block.hash()).compareTo(BlockStatus.WHOLE) < 0;
  }

  /** F12: blocks that can never be finalized would only fill the disk. */
  private boolean canFinalize() {
    Expiry.Standing standing = context.chain.standing();
    return standing == Expiry.Standing.TRUSTED || standing == Expiry.Standing.ON_THE_WAY;
  }
}
