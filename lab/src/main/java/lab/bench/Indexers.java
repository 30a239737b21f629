package lab.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.StorageItem;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Clients that each hear of every finalized block, and fetch it and its events. */
final class Indexers implements RpcClient.Listener {
  private static final byte[] EVENTS = StorageItem.EVENTS.key();

  /** The checksums of the two answers, in either order. */
  private record Fetched(Set<Long> checksums) {}

  private record Heard(String block, long nanos) {}

  private final URI node;
  private final RpcClient rpc;
  private final List<BlockingQueue<Heard>> queues = new ArrayList<>();
  private final List<BareSocket> sockets = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, Set<Fetched>> fetched = new ConcurrentHashMap<>();
  private final Timings timings = new Timings("indexer_fetch");
  private final AtomicInteger dropped = new AtomicInteger();
  private volatile boolean stopped;

  Indexers(URI node, RpcClient rpc, int count) throws IOException {
    this.node = node;
    this.rpc = rpc;
    for (int i = 0; i < count; i++) {
      BareSocket socket = new BareSocket(node);
      BlockingQueue<Heard> queue = new LinkedBlockingQueue<>();
      sockets.add(socket);
      queues.add(queue);
      threads.add(Thread.startVirtualThread(() -> index(socket, queue)));
    }
  }

  /** One subscription tells them all at once, which is the worst that separate ones could do. */
  @Override
  public boolean heard(JsonNode header) {
    rpc.call("chain_getBlockHash", header.get("number").asString())
        .thenAccept(hash -> {
          Heard heard = new Heard(hash.asString(), System.nanoTime());
          queues.forEach(queue -> queue.add(heard));
        });
    return !stopped;
  }

  @Override
  public void lost(RpcFailure why) {
    dropped.incrementAndGet();
  }

  private void index(BareSocket socket, BlockingQueue<Heard> queue) {
    try {
      while (true) {
        Heard heard = queue.take();
        ask(socket, heard.block);
        long first = socket.receiveChecksum();
        Fetched answers = new Fetched(Set.of(first, socket.receiveChecksum()));
        timings.addSince(heard.nanos);
        fetched.computeIfAbsent(heard.block, _ -> ConcurrentHashMap.newKeySet()).add(answers);
      }
    } catch (IOException | InterruptedException ended) {
      dropped.addAndGet(stopped ? 0 : 1);
    }
  }

  private static void ask(BareSocket socket, String block) throws IOException {
    socket.send(1, BareSocket.call("chain_getBlock", block));
    socket.send(2, BareSocket.call("state_getStorage", Hex.encode(EVENTS), block));
    socket.flush();
  }

  /** Throws unless all of them got the same bytes, and those agree with the block's roots. */
  void stop(ObjectNode report) throws IOException, InterruptedException {
    stopped = true;
    for (int i = 0; i < sockets.size(); i++) {
      threads.get(i).interrupt();
      threads.get(i).join();
      sockets.get(i).close();
    }
    long bytes = 0;
    try (BareSocket socket = new BareSocket(node)) {
      for (String block : fetched.keySet()) {
        ask(socket, block);
        byte[] one = socket.receive();
        byte[] other = socket.receive();
        Fetched right = new Fetched(Set.of(checksum(one), checksum(other)));
        if (!Set.of(right).equals(fetched.get(block))) {
          throw new IllegalStateException("the indexers got different answers for " + block);
        }
        check(block, parse(one), parse(other));
        bytes += one.length + other.length;
      }
    }
    timings.summarize(report);
    report.put("indexers_dropped", dropped.get()).put("blocks_indexed", fetched.size());
    report.put("indexer_bytes_per_block", bytes / Math.max(1, fetched.size()));
  }

  private void check(String hash, JsonNode one, JsonNode other) {
    JsonNode block = (one.isObject() ? one : other).get("block");
    List<Transaction> transactions =
        block.get("extrinsics").valueStream().map(Json::bytes).map(Transaction::decode).toList();
    JsonNode header = rpc.call("chain_getHeader", hash).join();
    if (!header.equals(block.get("header"))
        || !new Body(transactions)
            .root()
            .toString()
            .equals(header.get("extrinsicsRoot").asString())) {
      throw new IllegalStateException("block " + hash + " is not its header's");
    }
    Hash root = Hash.fromHex(header.get("stateRoot").asString());
    FinalizedReads.check(rpc, hash, root, EVENTS, one.isObject() ? other : one).join();
  }

  private static JsonNode parse(byte[] answer) {
    return Json.parse(new String(answer, US_ASCII)).required("result");
  }

  private static long checksum(byte[] answer) {
    CRC32C checksum = new CRC32C();
    checksum.update(answer);
    return checksum.getValue();
  }
}
