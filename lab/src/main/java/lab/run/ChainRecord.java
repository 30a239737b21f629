package lab.run;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.vote.Justification;
import kestrel.wallet.StorageItem;
import lab.network.RpcBlocks;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import lab.record.Recorder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records each block that this host's nodes name, and its ancestors: the header on every host, and
 * the body on those that the plan picked.
 */
final class ChainRecord {
  static final int CONCURRENT_FETCHES = 8;
  private static final int FETCH_ROUNDS = 60;
  private static final long RETRY_MILLIS = 1_000;

  private final Header genesis;
  private final Recorder record;
  private final Activities activities;
  private final int shards;

  /** Which bodies this host keeps, or -1 for none. */
  private final int shard;

  private final Map<Hash, Header> headers = new ConcurrentHashMap<>();
  private final Set<Hash> bodies = ConcurrentHashMap.newKeySet();
  private final Set<Hash> justified = ConcurrentHashMap.newKeySet();

  /** The change blocks that are neither justified nor ruled out. */
  private final Set<Header> changes = ConcurrentHashMap.newKeySet();

  private final Set<String> fetching = ConcurrentHashMap.newKeySet();
  private final Semaphore firstTries = new Semaphore(CONCURRENT_FETCHES, true);

  /** Each node takes 2 s to say that it lacks a lost block (R3.3), so these queue apart. */
  private final Semaphore searches = new Semaphore(CONCURRENT_FETCHES, true);

  private final Supplier<List<RpcClient>> sources;

  ChainRecord(
      Site site,
      Header genesis,
      Recorder record,
      Activities activities,
      Supplier<List<RpcClient>> sources) {
    this.genesis = genesis;
    this.record = record;
    this.activities = activities;
    this.sources = sources;
    List<Integer> hosts = site.plan().bodyHosts();
    this.shards = Math.min(site.scenario().recording().shards(), hosts.size());
    this.shard = hosts.contains(site.host()) ? hosts.indexOf(site.host()) % shards : -1;
    headers.put(genesis.hash(), genesis);
    bodies.add(genesis.hash());
    justified.add(genesis.hash());
  }

  /** Carries on from what an earlier lab on this host had recorded. */
  void recall(Earlier earlier) {
    earlier.headers().forEach(header -> headers.put(header.hash(), header));
    bodies.addAll(earlier.bodies());
  }

  void fillGaps() {
    List.copyOf(headers.values()).forEach(header -> complete(header, null));
  }

  /** The node that named the block, if any did, is the first to be asked for what is missing. */
  void saw(Header header, @Nullable RpcClient source) {
    if (headers.putIfAbsent(header.hash(), header) == null) {
      record.write(Recorder.line("header").put("header", Hex.encode(header.encode())));
    }
    complete(header, source);
  }

  void sawFinalized(Header header, RpcClient source) {
    saw(header, source);
    changes.removeIf(change -> justified.contains(change.hash()));
    // A node that catches up gives no notice of the blocks on its way, so all changes are tried.
    for (Header change : List.copyOf(changes)) {
      Header ancestor = ancestorAt(change.number(), header);
      if (ancestor != null && ancestor.equals(change)) {
        fetch("the justification of " + change.hash(), source, rpc -> justify(rpc, change.hash()));
      } else if (ancestor != null) {
        changes.remove(change);
      }
    }
  }

  /** The first justification of each block is enough. */
  void justified(String node, JsonNode hex) {
    if (justified.add(Justification.decode(Json.bytes(hex)).target().hash())) {
      record.write(Recorder.line("justification").put("node", node).set("justification", hex));
    }
  }

  /** Records this node's last finalized block with its justification. */
  void closeWith(RpcClient source) {
    fetch(
        "the last justification",
        source,
        rpc -> {
          JsonNode hash = rpc.call("chain_getFinalizedHead").join();
          boolean found = justify(rpc, Hash.fromHex(hash.asString()));
          sawFinalized(RpcBlocks.header(rpc.call("chain_getHeader", hash).join()), rpc);
          return found;
        });
  }

  /** The chain from block 1 to this one, or nothing if a header is missing. */
  List<BlockId> upTo(BlockId last) {
    List<BlockId> blocks = new ArrayList<>();
    Header header = headers.get(last.hash());
    for (; header != null && header.number() > 0; header = headers.get(header.parentHash())) {
      blocks.add(header.id());
    }
    return header == null ? List.of() : blocks.reversed();
  }

  /** The first author of each of these slots, were its block a child of this one (B2). */
  List<Key> firstAuthors(BlockId parent, LongStream slots) {
    Header header = requireNonNull(headers.get(parent.hash()));
    Header change = header;
    while (change.announcement() == null) {
      change = requireNonNull(headers.get(change.parentHash()));
    }
    ValidatorSet set = change.announcement();
    return slots
        .mapToObj(slot -> AuthorSchedule.authors(genesis, set, header, slot).getFirst())
        .toList();
  }

  boolean keepsBodies() {
    return shard >= 0;
  }

  /** Waits until nothing is being fetched, or no block up to the head has come for so long. */
  void awaitFetches(long patienceMillis) throws InterruptedException {
    long head = headers.values().stream().mapToLong(Header::number).max().orElse(0);
    long before;
    do {
      before = partsUpTo(head);
      Host.awaitUntil(System.currentTimeMillis() + patienceMillis, fetching::isEmpty);
    } while (partsUpTo(head) > before);
  }

  private long partsUpTo(long number) {
    return headers.values().stream()
        .filter(header -> header.number() <= number)
        .mapToLong(header -> bodies.contains(header.hash()) ? 2 : 1)
        .sum();
  }

  /** Null if the block is lower than that, or a header on the way is missing. */
  private @Nullable Header ancestorAt(long number, Header block) {
    Header header = block;
    while (header != null && header.number() > number) {
      header = headers.get(header.parentHash());
    }
    return header != null && header.number() == number ? header : null;
  }

  private void complete(Header header, @Nullable RpcClient source) {
    if (header.announcement() != null && keepsBodies() && !justified.contains(header.hash())) {
      changes.add(header);
    }
    Hash parent = header.parentHash();
    if (header.number() > 0 && !headers.containsKey(parent)) {
      fetch("the header " + parent, source, rpc -> fetchHeader(rpc, parent));
    }
    if (header.number() % shards == shard && !bodies.contains(header.hash())) {
      fetch("the body of " + header.hash(), source, rpc -> fetchBody(rpc, header));
    }
  }

  private boolean fetchHeader(RpcClient rpc, Hash hash) {
    JsonNode json = rpc.call("chain_getHeader", hash.toString()).join();
    if (!json.isNull()) {
      saw(RpcBlocks.header(json), rpc);
    }
    return !json.isNull();
  }

  private static List<JsonNode> fetchMoreEvents(RpcClient rpc, String at, JsonNode pages) {
    long count = pages.isNull() ? 0 : new ScaleReader(Json.bytes(pages)).u32();
    return LongStream.rangeClosed(1, count)
        .mapToObj(page ->
            rpc.call("state_getStorage", Hex.encode(StorageItem.moreEvents(page)), at).join())
        .toList();
  }

  private boolean fetchBody(RpcClient rpc, Header header) {
    String at = header.hash().toString();
    var events = rpc.call("state_getStorage", Hex.encode(StorageItem.EVENTS.key()), at);
    var pages = rpc.call("state_getStorage", Hex.encode(StorageItem.EVENT_PAGES.key()), at);
    var lastBlock = rpc.call("state_getStorage", Hex.encode(StorageItem.LAST_BLOCK.key()), at);
    JsonNode transactions = rpc.call("chain_getBlock", at).join().at("/block/extrinsics");
    if (!transactions.isArray()) {
      return false;
    }
    Block block = RpcBlocks.block(header, transactions);
    ObjectNode line = Recorder.line("block").put("block", Hex.encode(block.encode()));
    try {
      List<JsonNode> moreEvents = fetchMoreEvents(rpc, at, pages.join());
      line.set("events", events.join()).set("last_block", lastBlock.join());
      if (!moreEvents.isEmpty()) {
        line.putArray("more_events").addAll(moreEvents);
      }
    } catch (CompletionException e) {
      // A node that no longer has the state still gives the body. Any other refusal may pass, as
      // when the node imported the block between the two questions.
      if (RpcFailure.of(e).code() != RpcFailure.PRUNED) {
        return false;
      }
    }
    bodies.add(header.hash());
    record.write(line);
    return true;
  }

  private boolean justify(RpcClient rpc, Hash block) {
    JsonNode hex = rpc.call("tessera_justification", block.toString()).join();
    if (hex.isString() && justified.add(block)) {
      record.write(Recorder.line("justification").set("justification", hex));
    }
    return justified.contains(block);
  }

  /** What no node serves for a minute is left out, and the checker says whether it was needed. */
  private void fetch(String what, @Nullable RpcClient first, Predicate<RpcClient> attempt) {
    if (!fetching.add(what)) {
      return;
    }
    activities
        .start(
            "fetching " + what,
            () -> {
              boolean found = first != null && tryOn(List.of(first), attempt, firstTries);
              for (int round = 0; !found && round < FETCH_ROUNDS; round++) {
                Thread.sleep(round == 0 && first != null ? 0 : RETRY_MILLIS);
                found = tryOn(sources.get(), attempt, searches);
              }
            })
        .thenRun(() -> fetching.remove(what));
  }

  private static boolean tryOn(
      List<RpcClient> nodes, Predicate<RpcClient> attempt, Semaphore fetches)
      throws InterruptedException {
    for (RpcClient rpc : nodes) {
      fetches.acquire();
      try {
        if (attempt.test(rpc)) {
          return true;
        }
      } catch (CompletionException downOrCatchingUp) {
        // The next node may have it.
      } finally {
        fetches.release();
      }
    }
    return false;
  }
}
