package lab.bench;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.wire.Announce;
import kestrel.wallet.StorageItem;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import tools.jackson.databind.JsonNode;

/** Brings the node one block at a time, and sees from outside when it has imported it. */
final class Courier implements RpcClient.Listener {
  private record Read(JsonNode value, long answeredNanos) {}

  /** Its value starts with the block's slot, so no other block's state gives the same. */
  private static final byte[] KEY = StorageItem.LAST_BLOCK.key();

  private static final long IMPORT_POLL_MILLIS = 5;

  private final MeasuredNode node;
  private final LabPeer peer;
  private final Library library;
  private final ChainParams params;

  /** What to do on hearing of a head, by its state root. */
  private final Map<String, Runnable> awaited = new ConcurrentHashMap<>();

  Courier(MeasuredNode node, LabPeer peer, Library library, ChainParams params) {
    this.node = node;
    this.peer = peer;
    this.library = library;
    this.params = params;
  }

  /** When the node, having been started, first spoke as a peer. */
  long awaitGreeting() {
    node.await("connect", () -> peer.greetedNanos() != null);
    return requireNonNull(peer.greetedNanos());
  }

  /** Timed imports need it, because a node tells of heads only once it has caught up (S9). */
  void followHeads() {
    node.await(
        "catch up", () -> node.rpc().call("tessera_status").join().get("caughtUp").asBoolean());
    node.rpc().subscribe("chain_subscribeNewHeads", this);
  }

  /** Lets the block's slot begin, and gives its announcement. */
  Announce prepare(Header block) {
    node.skipTo(params.slotStartMillis(block.slot()));
    return LabPeer.announcementOf(library.prepare(block));
  }

  /** Gives the time by which the block was valid, and the head as high. */
  long deliver(Announce announcement) {
    Header block = announcement.header();
    peer.announce(announcement);
    return awaitImport(block);
  }

  long awaitImport(Header block) {
    node.awaitRpc();
    node.await(
        "import " + block,
        IMPORT_POLL_MILLIS,
        () -> node.timesOf(block).hasNonNull("imported") && node.headNumber() >= block.number());
    return System.nanoTime();
  }

  /** Gives the time at which a client, told of the new head, had read from its state. */
  long deliverAndRead(Announce announcement) {
    Header block = announcement.header();
    String root = block.stateRoot().toString();
    CompletableFuture<Void> noticed = new CompletableFuture<>();
    CompletableFuture<Read> read = noticed.thenCompose(_ -> read(block));
    awaited.put(root, () -> noticed.complete(null));
    peer.announce(announcement);
    node.await(
        "import " + block,
        () -> noticed.isDone() || (isOwnBlockHead() && isValidButNotHead(block)));
    awaited.remove(root);
    noticed.complete(null);
    check(block, read.join().value);
    return read.join().answeredNanos;
  }

  /** Has the block finalized, which lets even a node that is catching up be asked about it. */
  void finalizeAndCheck(Header block) {
    peer.finalizeBlock(block);
    node.await("finalize " + block, () -> peer.heard().finalized().equals(block.id()));
    node.awaitRpc();
    node.rpc().call("tessera_status").join();
    check(block, read(block).join().value);
  }

  /** From the whole block to its stored state, by the node's own account. */
  long ownMillis(Header block) {
    JsonNode times = node.timesOf(block);
    return times.get("imported").asLong() - times.get("received").asLong();
  }

  @Override
  public boolean heard(JsonNode head) {
    awaited.getOrDefault(head.get("stateRoot").asString(), () -> {}).run();
    return true;
  }

  /** The next import then runs out of patience. */
  @Override
  public void lost(RpcFailure why) {}

  /**
   * A node that has fallen behind the clock authors, and its block may beat the lab's for a time.
   */
  private boolean isOwnBlockHead() {
    return !library.has(peer.heard().head().hash());
  }

  private boolean isValidButNotHead(Header block) {
    return peer.heard().head().number() >= block.number()
        && peer.headNanos(block) == null
        && node.timesOf(block).hasNonNull("imported");
  }

  private CompletableFuture<Read> read(Header block) {
    return node.rpc()
        .call("state_getStorage", Hex.encode(KEY), block.hash().toString())
        .thenApply(value -> new Read(value, System.nanoTime()));
  }

  private void check(Header block, JsonNode value) {
    if (new ScaleReader(Json.bytes(value)).u64() != block.slot()) {
      throw new IllegalStateException("the state of " + block + " is another block's");
    }
    FinalizedReads.check(node.rpc(), block.hash().toString(), block.stateRoot(), KEY, value).join();
  }
}
