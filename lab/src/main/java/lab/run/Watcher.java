package lab.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Justification;
import kestrel.wallet.StorageItem;
import lab.network.NodeProcess;
import lab.network.RpcBlocks;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import lab.record.Recorder;
import lab.scenario.Reads;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Records what one node tells a client that follows it, and questions it after each restart. */
public final class Watcher {
  private static final long RETRY_MILLIS = 100;
  private static final long LEAST_STATUS_MILLIS = 2_000;
  private static final int STATUS_UNITS = 4;

  /** Every justification of a larger set would outweigh the rest of a host's record. */
  private static final int MAX_SEATS_FOR_JUSTIFICATIONS = 64;

  /** Some change in every block, some in a few, and some never. */
  private static final List<String> FOLLOWED_KEYS =
      Stream.of(
              StorageItem.NUMBER,
              StorageItem.FEE_TOTAL,
              StorageItem.UPGRADE_AT,
              StorageItem.COUNCIL)
          .map(item -> Hex.encode(item.key()))
          .toList();

  private final Site site;
  private final String node;
  private final URI uri;
  private final Home home;
  private final Recorder record;
  private final Activities activities;
  private final ChainRecord chain;
  private final boolean asksVersions;
  private final boolean explores;
  private final AtomicLong notices = new AtomicLong();
  private volatile @Nullable BlockId head;
  private volatile @Nullable BlockId finalized;
  private volatile @Nullable JsonNode status;
  private volatile @Nullable BlockId finalizedBeforeStart;
  private volatile boolean stopped;

  Watcher(
      Site site,
      String node,
      Home home,
      Recorder record,
      Activities activities,
      ChainRecord chain) {
    this.site = site;
    this.node = node;
    this.uri = home.plan().rpcUri();
    this.home = home;
    this.record = record;
    this.activities = activities;
    this.chain = chain;
    this.asksVersions = site.scenario().steps("upgrade").findAny().isPresent();
    this.explores = site.scenario().reads().stream().anyMatch(Reads::explores);
  }

  /** Null until the node has caught up since its last start. */
  public @Nullable BlockId head() {
    return head;
  }

  public @Nullable BlockId finalized() {
    return finalized;
  }

  /** The last answer of {@code tessera_status} since its last start. */
  public @Nullable JsonNode status() {
    return status;
  }

  /** For what the node had said before the lab itself was restarted. */
  void recall(BlockId block) {
    finalizedBeforeStart = block;
  }

  /** Notices after this are left out, so that the record can end on a justified block. */
  public void stop() {
    stopped = true;
  }

  void follow(NodeProcess process) {
    if (finalized != null) {
      finalizedBeforeStart = finalized;
    }
    head = null;
    finalized = null;
    status = null;
    activities.start(
        "watching " + node,
        () -> {
          while (process.isAlive() && !stopped) {
            try (RpcClient rpc = new RpcClient(uri)) {
              watch(rpc, process);
            } catch (CompletionException noAnswer) {
              Thread.sleep(RETRY_MILLIS);
            }
          }
        });
  }

  private void watch(RpcClient rpc, NodeProcess process) throws InterruptedException {
    askStatus(rpc);
    question(rpc);
    CountDownLatch lost = new CountDownLatch(1);
    subscribe(rpc, "chain_subscribeNewHeads", lost, (notice, sent) -> onHead(rpc, notice, sent));
    subscribe(
        rpc,
        "chain_subscribeFinalizedHeads",
        lost,
        (notice, sent) -> onFinalized(rpc, notice, sent));
    if (site.plan().seats() <= MAX_SEATS_FOR_JUSTIFICATIONS) {
      subscribe(
          rpc,
          "grandpa_subscribeJustifications",
          lost,
          (notice, sent) -> {
            chain.justified(node, notice);
            long number = Justification.decode(Json.bytes(notice)).target().number();
            record.write(notice("justification", sent).put("number", number));
          });
    }
    if (explores) {
      followState(rpc, lost);
    }
    long periodMillis = Math.max(LEAST_STATUS_MILLIS, STATUS_UNITS * site.unitMillis());
    while (!lost.await(periodMillis, MILLISECONDS) && process.isAlive() && !stopped) {
      askStatus(rpc);
    }
    Thread.sleep(RETRY_MILLIS);
  }

  private void followState(RpcClient rpc, CountDownLatch lost) {
    subscribe(
        rpc,
        "state_subscribeRuntimeVersion",
        lost,
        (version, sent) ->
            record.write(notice("version", sent).set("spec_version", version.get("specVersion"))));
    subscribe(
        rpc,
        "state_subscribeStorage",
        lost,
        (changes, sent) ->
            record.write(
                notice("storage", sent)
                    .putPOJO("keys", FOLLOWED_KEYS)
                    .set("at", changes.get("block"))
                    .set("changes", changes.get("changes"))),
        FOLLOWED_KEYS);
  }

  private ObjectNode notice(String feed, long sent) {
    return Recorder.answer("notice", node, sent)
        .put("feed", feed)
        .put("index", notices.getAndIncrement());
  }

  /** For the end of a run that explores. */
  void askWhatIsKept(RpcClient rpc) {
    if (explores && finalized instanceof BlockId last) {
      new Questions(node, rpc, record).keptJustifications(chain.upTo(last));
    }
  }

  /** Asks for {@code tessera_status} now, and records the answer. */
  public JsonNode askStatus(RpcClient rpc) {
    long sent = System.currentTimeMillis();
    ObjectNode answer = (ObjectNode) rpc.call("tessera_status").join();
    // The checker must see how far a node has got even while it is not caught up. It then cannot
    // tell what the node showed (spec R1), so that is judged here.
    for (String block : List.of("head", "finalized")) {
      if (answer.hasNonNull(block) != answer.path("caughtUp").asBoolean()) {
        record.problem(
            "%s must show %s just when it is caught up: %s".formatted(node, block, answer));
      }
      if (!answer.hasNonNull(block)) {
        answer.set(block, answer.path("progress").get(block));
      }
    }
    status = answer;
    record.write(
        Recorder.answer("status", node, sent)
            .set("status", answer.deepCopy().without(List.of("keys", "progress"))));
    return answer;
  }

  /** Whatever a node had finalized or signed must have outlived its restart. */
  private void question(RpcClient rpc) {
    if (!(finalizedBeforeStart instanceof BlockId before)) {
      return;
    }
    Questions ask = new Questions(node, rpc, record);
    try (RpcClient operators = new RpcClient(home.operatorUri())) {
      CompletableFuture.allOf(
              new Questions(node, operators, record).signingHistory(),
              ask.blockHash(before.number()),
              ask.read(before.hash(), StorageItem.LAST_BLOCK.key()),
              ask.read(before.hash(), StorageItem.FEE_TOTAL.key()),
              ask.read(before.hash(), StorageItem.FEE_TOTALS.key()))
          .join();
    }
  }

  private void onHead(RpcClient rpc, JsonNode notice, long sent) {
    Header header = RpcBlocks.header(notice);
    head = header.id();
    record.write(naming(header, Recorder.answer("head", node, sent)));
    chain.saw(header, rpc);
    if (asksVersions) {
      new Questions(node, rpc, record).version(header.hash());
    }
  }

  private void onFinalized(RpcClient rpc, JsonNode notice, long sent) {
    Header header = RpcBlocks.header(notice);
    finalized = header.id();
    record.write(naming(header, Recorder.answer("finalized", node, sent)));
    chain.sawFinalized(header, rpc);
    new Questions(node, rpc, record).blockTimes(header.hash());
  }

  private static ObjectNode naming(Header header, ObjectNode line) {
    return line.put("hash", header.hash().toString()).put("number", header.number());
  }

  private void subscribe(
      RpcClient rpc,
      String method,
      CountDownLatch lost,
      BiConsumer<JsonNode, Long> listener,
      Object... params) {
    long sent = System.currentTimeMillis();
    rpc.subscribe(
        method,
        new RpcClient.Listener() {
          @Override
          public boolean heard(JsonNode result) {
            try {
              if (!stopped) {
                listener.accept(result, sent);
              }
            } catch (RuntimeException e) {
              record.problem(
                  "%s sent a notice of %s that cannot be read: %s".formatted(node, method, e));
            }
            return true;
          }

          @Override
          public void lost(RpcFailure why) {
            lost.countDown();
          }
        },
        params);
  }
}
