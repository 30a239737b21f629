package kestrel.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.node.loop.NodeThread;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.rpc.json.DirectClient;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import tools.jackson.databind.JsonNode;

/** An account of {@link NonceProgram}, whose owner never sends an accepted transaction again. */
final class TestWallet {
  private static final int CATCHING_UP = 4001;
  private static final int BEHIND = 4005;
  private static final int UNCONFIRMED = 4006;
  private static final int REFUSED = 1010;
  private static final int POOL_FULL = 1016;
  private static final long FLOOD_PRIORITY = 1_000;

  /**
   * All that a watch of a transaction that can pay may be told (R2), with the block of each word.
   */
  private static final String SOUND_WATCH =
      "(ready |future |inBlock(\\S+) retracted\\2 )*(inBlock(\\S+) (finalized\\4 )?|invalid |usurped\\S+ )?";

  /** {@code ofLife} is the node's usual connection at the time, which a restart replaces. */
  private record Watch(
      TestNode node,
      DirectClient ofLife,
      DirectClient client,
      JsonNode id,
      String hash,
      long nonce) {}

  private record AskedNonce(
      TestNode node, DirectClient ofLife, CompletableFuture<JsonNode> answer, long used) {}

  private final List<AskedNonce> nonces = new ArrayList<>();
  private final byte[] key = new byte[Key.BYTES];
  private final List<Watch> watches = new ArrayList<>();
  private final Set<Long> contested = new HashSet<>();
  private final Set<Integer> lateErrors = new HashSet<>();
  private final Set<Transaction> sent = new HashSet<>();
  private long accepted;

  TestWallet(int index) {
    key[0] = (byte) index;
  }

  KeyValue genesisRow() {
    return new KeyValue(key, new byte[Long.BYTES]);
  }

  void submitNext(TestNode node, boolean isWatched) {
    if (submit(node, accepted, 0, isWatched)) {
      accepted++;
    }
  }

  /** Uses the last nonce again, with a priority that replaces the first transaction. */
  void submitRival(TestNode node) {
    if (accepted > 0 && submit(node, accepted - 1, 1, true)) {
      contested.add(accepted - 1);
    }
  }

  /** Has a peer bring the node transactions that outrank every client's. */
  void flood(TestNode node, int count) {
    flood(node, count, 0);
  }

  void flood(TestNode node, int count, long tip) {
    long first = node.accepted().nextNonce(Key.fromBytes(key), 0).nonce();
    for (long nonce = first; nonce < first + count; nonce++) {
      node.pool().offer(transaction(nonce, FLOOD_PRIORITY + tip));
    }
  }

  boolean hasSigned(Transaction transaction) {
    byte[] content = new ScaleReader(transaction.encode()).bytes();
    return Arrays.equals(content, 0, key.length, key, 0, key.length);
  }

  long finalizedNonce(TestNode node) {
    byte[] value = node.chain().store().state(node.durable().hash()).get(key);
    return new ScaleReader(requireNonNull(value)).u64();
  }

  /**
   * The next nonce is never one that the node says is used. The answer may wait for peers (R5.8),
   * and the caller is inside one of the node's tasks, so it is judged later.
   */
  CompletableFuture<?> askNonce(TestNode node, String finalized) {
    String account = Hex.encode(key);
    DirectClient rpc = node.rpc();
    CompletableFuture<JsonNode> answer = rpc.begin("system_accountNextIndex", account);
    long used =
        Math.max(
            nonceIn(rpc.call("state_getStorage", account, finalized)),
            nonceIn(rpc.call("state_getStorage", account)));
    nonces.add(new AskedNonce(node, rpc, answer, used));
    return answer;
  }

  /** Each has been answered, unless its node lost power first. */
  void checkNonces() {
    for (AskedNonce asked : nonces) {
      if (asked.answer.isDone() || asked.node.rpc() == asked.ofLife) {
        assertThat(asked.answer).isDone();
        JsonNode reply = asked.answer.join();
        assertThat(reply.path("result").asLong(-1))
            .as("%s", reply)
            .isGreaterThanOrEqualTo(asked.used);
      }
    }
  }

  private static long nonceIn(JsonNode value) {
    return new ScaleReader(Hex.decode(value.asString())).u64();
  }

  /** A watch that was lost with its node may have ended anywhere. */
  void checkAgainst(TestNode judge) {
    assertThat(finalizedNonce(judge)).as("accepted transactions finalized").isEqualTo(accepted);
    assertThat(lateErrors).isSubsetOf(UNCONFIRMED);
    for (Watch watch : watches) {
      String told = watch.client.told(watch.id).stream().map(TestWallet::word).collect(joining());
      assertThat(told).matches(SOUND_WATCH);
      JsonNode block = judge.rpc().call("tessera_findTransaction", watch.hash).at("/found/block");
      if (told.contains("finalized")) {
        assertThat(told).endsWith("finalized" + block.asString() + " ");
      } else if (told.contains("invalid")) {
        assertThat(block.isMissingNode()).as("no finalized block holds what is invalid").isTrue();
      } else if (told.contains("usurped")) {
        assertThat(contested).contains(watch.nonce);
      } else {
        assertThat(watch.ofLife).as("the client of an open watch").isNotSameAs(watch.node.rpc());
      }
    }
  }

  private boolean submit(TestNode node, long nonce, long priority, boolean isWatched) {
    Transaction transaction = transaction(nonce, priority);
    String method = isWatched ? "author_submitAndWatchExtrinsic" : "author_submitExtrinsic";
    DirectClient ofLife = node.rpc();
    // The same bytes succeed again only on another connection (R2.2).
    DirectClient client = sent.add(transaction) ? ofLife : node.newConnection();
    CompletableFuture<JsonNode> answer = client.begin(method, Hex.encode(transaction.encode()));
    if (answer.isDone() && answer.join().has("error")) {
      int code = answer.join().at("/error/code").asInt();
      boolean isTooLate = priority > 0 && (code == REFUSED || code == BEHIND);
      assertThat(isTooLate || code == CATCHING_UP || code == POOL_FULL)
          .as("%s", answer.join())
          .isTrue();
      return false;
    }
    // Once it is saved the node must keep it, even if no copy is ever confirmed (R5.3).
    while (node.threads().isDue(NodeThread.SAVER)) {
      node.threads().step(NodeThread.SAVER);
    }
    answer.thenAccept(late -> {
      if (late.has("error")) {
        lateErrors.add(late.at("/error/code").asInt());
      } else if (isWatched) {
        watches.add(
            new Watch(
                node, ofLife, client, late.get("result"), transaction.hash().toString(), nonce));
      }
    });
    return true;
  }

  private Transaction transaction(long nonce, long priority) {
    return Transaction.ofContent(NonceProgram.content(key, nonce, priority));
  }

  private static String word(JsonNode update) {
    return update.toString().replaceAll("\\W", "") + " ";
  }
}
