package kestrel.consensus.net;

/** All that concerns getting blocks and justifications, and the one timer that drives it. */
final class Sync {
  /**
   * Going through this many searches earns a millisecond's rest, however many peers call for more.
   */
  private static final int SEARCHES_PER_MILLI = 16;

  private final Context context;
  private final Timer timer;
  final Requests requests;
  final Intake intake;
  final BlockRelay relay;
  final JustificationSync justifications;
  private final HeaderSync headers;
  private final BlockFetch fetch;

  Sync(Context context, RecentTransactions recent) {
    this.context = context;
    this.timer = context.newTimer();
    this.requests = new Requests(context);
    this.intake = new Intake(context);
    this.justifications = new JustificationSync(context, requests, timer);
    this.headers = new HeaderSync(context, requests, intake, justifications, timer);
    this.fetch = new BlockFetch(context, requests, intake, timer);
    this.relay = new BlockRelay(context, requests, intake, fetch, headers, recent);
  }

  /** Something has changed in what the node lacks, or in who may have it. */
  void lookAgain() {
    timer.now();
  }

  void forget(Peer peer) {
    requests.forget(peer);
    headers.forget(peer);
    justifications.forget(peer);
    lookAgain();
  }

  void advance() {
    if (!timer.firesAfterResting(fetch.searches() / SEARCHES_PER_MILLI)
        || context.consensus.isDiverged()) {
      return;
    }
    timer.after(context.slots(1));
    intake.takeInEarlyBlocks();
    justifications.advance();
    headers.advance();
    fetch.advance();
    context.settle();
  }
}
