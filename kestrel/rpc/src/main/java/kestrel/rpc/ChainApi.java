package kestrel.rpc;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import kestrel.accepted.AcceptedTransactions;
import kestrel.chain.BlockImporter;
import kestrel.chain.NonceIndex;
import kestrel.chain.RecentBlockCache;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcLimits;

/** The methods that wallets and indexers use. The node adds its operator's methods to these. */
public final class ChainApi {
  private final Methods methods = new Methods();
  private final Subscriptions subscriptions;
  private final EarlySubmissions early;
  private final EventFeed feed;

  public ChainApi(
      ChainView view,
      BlockImporter importer,
      RecentBlockCache blocks,
      AcceptedTransactions accepted,
      NonceIndex nonces,
      Safekeeping safekeeping,
      Copies copies,
      Supplier<CompletableFuture<?>> whenRelaying,
      LongSupplier presentSlot,
      Executor afterWinner,
      Executor afterSlot,
      Executor admitting,
      Executor preparing,
      String version,
      IntSupplier peers,
      RpcLimits limits) {
    EncodedResults results = new EncodedResults();
    StateMethods state = new StateMethods(view, importer, results, limits.answerBytes());
    subscriptions = new Subscriptions(view, state);
    subscriptions.addTo(methods);
    state.addTo(methods);
    early = new EarlySubmissions(view, accepted.pool(), admitting);
    PoolMethods poolMethods =
        new PoolMethods(
            view,
            importer,
            accepted,
            safekeeping,
            copies,
            whenRelaying,
            presentSlot,
            afterWinner,
            new FinalityWaits(view, afterSlot),
            new HeldCalls(admitting),
            early);
    EventReader events = new EventReader(view.store(), blocks, importer.substitutes());
    NonceFates fates = new NonceFates(view, importer, nonces, events);
    fates.addTo(methods);
    new ReceiptWaits(poolMethods, fates, events, preparing, afterSlot).addTo(methods);
    feed = new EventFeed(view, events, presentSlot, afterSlot, limits.answerBytes());
    feed.addTo(methods);
    new ProgramMethods(view, importer, poolMethods).addTo(methods);
    new BlockMethods(view, results, events, presentSlot).addTo(methods);
    new FinalityProofs(view).addTo(methods);
    new FeeMethods(view, importer).addTo(methods);
    poolMethods.addTo(methods);
    new PendingTransactions(view, accepted.pool()).addTo(methods);

    methods.add("system_chain", _ -> view.name().name());
    methods.add("system_chainType", _ -> "Live");
    methods.add("system_name", _ -> "kestrel");
    methods.add("system_version", _ -> version);
    methods.add(
        "system_properties",
        _ ->
            Map.of(
                "ss58Format",
                Ss58.PREFIX,
                "tokenDecimals",
                12,
                "tokenSymbol",
                view.name().token()));
    methods.add(
        "system_health",
        _ ->
            Map.of(
                "peers", peers.getAsInt(),
                "isSyncing", !view.standing().caughtUp(),
                "shouldHavePeers", true));
  }

  public Methods methods() {
    return methods;
  }

  /**
   * Call it after each change of the view. It reads state, so keep it off the consensus thread.
   *
   * @return the number of the last finalized block that all subscribers are done with
   */
  public long tellSubscribers() {
    early.releaseIfCaughtUp();
    feed.wakeIfFinalityMoved();
    return subscriptions.advance();
  }
}
