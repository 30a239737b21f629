package kestrel.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainName;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.stake.StakeRules;
import kestrel.trie.State;
import kestrel.wallet.AccountState;
import kestrel.wallet.Call;
import kestrel.wallet.ProgramEvent;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A finalized block and its state, as a running node of either client gives them.
 *
 * @param stateRoot against which every value is proved, or null if the node is believed
 */
record RemoteBlock(RunningNode node, String hash, long number, @Nullable Hash stateRoot) {
  /**
   * @param index that of a transaction in the block, or negative
   */
  record Search(int index, RemoteBlock parent) {}

  private static final int PRUNED = 4002;
  private static final String READ = "state_getStorage";

  /** Pruned, unknown block and behind: a node that has yet to get a block may say any (R3.3). */
  private static final Set<Integer> LACKS_BLOCK = Set.of(PRUNED, 4003, 4005);

  private static final int TRIES = 40;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

  static RemoteBlock lastFinalized(RunningNode node) throws InterruptedException {
    String hash = node.ask("chain_getFinalizedHead").asString();
    String number = await(node, "chain_getHeader", hash).required("number").asString();
    return new RemoteBlock(node, hash, Long.decode(number), null);
  }

  static RemoteBlock numbered(RunningNode node, long number) throws InterruptedException {
    return new RemoteBlock(
        node, await(node, "chain_getBlockHash", number).asString(), number, null);
  }

  static RemoteBlock proven(RunningNode node, Header header) {
    return new RemoteBlock(node, header.hash().toString(), header.number(), header.stateRoot());
  }

  RemoteBlock parent() throws InterruptedException {
    String parent = await(node, "chain_getHeader", hash).required("parentHash").asString();
    return new RemoteBlock(node, parent, number - 1, null);
  }

  Optional<byte[]> read(byte[] key) throws InterruptedException {
    if (stateRoot != null) {
      JsonNode proof =
          node.ask("state_getReadProof", List.of(Hex.encode(key)), hash).required("proof");
      return Optional.ofNullable(
          State.ofProof(stateRoot, proof.valueStream().map(Json::bytes).toList()).get(key));
    }
    JsonNode value = await(node, READ, Hex.encode(key), hash);
    return value.isNull() ? Optional.empty() : Optional.of(Json.bytes(value));
  }

  <T> Optional<T> read(StorageItem item, Function<ScaleReader, T> reader)
      throws InterruptedException {
    return read(item.key()).map(bytes -> ScaleReader.decode(bytes, reader));
  }

  /** What the chain calls its money (X9.1). */
  String token() throws InterruptedException {
    return ChainName.of(read(ChainName.KEY).orElse(null)).token();
  }

  Optional<Call.SetCouncil> council() throws InterruptedException {
    return read(
        StorageItem.COUNCIL, in -> new Call.SetCouncil(in.u32(), in.list(ScaleReader::key)));
  }

  /** The blocks in an epoch, or 0 if there are no elections. */
  long epochBlocks() throws InterruptedException {
    long period = read(StakeRules.KEY).flatMap(StakeRules::of).map(StakeRules::period).orElse(0L);
    long stated = read(StorageItem.EPOCH_BLOCKS, ScaleReader::u32).orElse(0L);
    return period == 0 || stated == 0 ? period : stated;
  }

  /** The nonce that the account's next transaction needs after this block. */
  long nonceOf(Key account) throws InterruptedException {
    Optional<byte[]> state = read(StorageItem.account(account));
    return state.isPresent()
        ? AccountState.decode(state.get()).nonce()
        : read(StorageItem.reapedNonce(account))
            .map(bytes -> ScaleReader.decode(bytes, ScaleReader::u32))
            .orElse(0L);
  }

  /** Whether the node has let go of its state. */
  boolean isPruned() throws InterruptedException {
    JsonNode reply = node.reply(READ, Hex.encode(StorageItem.NUMBER.key()), hash);
    return reply.at("/error/code").asInt(0) == PRUNED;
  }

  /** Those of every page. Another program than the shipped one may write none. */
  List<ProgramEvent> events() throws InterruptedException {
    List<ProgramEvent> events =
        new ArrayList<>(
            read(StorageItem.EVENTS.key()).map(ProgramEvent::decodeAll).orElse(List.of()));
    long pages = read(StorageItem.EVENT_PAGES, ScaleReader::u32).orElse(0L);
    for (long page = 1; page <= pages; page++) {
      events.addAll(ProgramEvent.decodeAll(read(StorageItem.moreEvents(page)).orElseThrow()));
    }
    return events;
  }

  Search search(Transaction transaction) throws InterruptedException {
    JsonNode block = await(node, "chain_getBlock", hash).required("block");
    List<String> body = block.required("extrinsics").valueStream().map(JsonNode::asString).toList();
    String parent = block.requiredAt("/header/parentHash").asString();
    return new Search(
        body.indexOf(Hex.encode(transaction.encode())),
        new RemoteBlock(node, parent, number - 1, null));
  }

  /** Behind a balancer, the node that answers may not yet have a block that another has named. */
  private static JsonNode await(RunningNode node, String method, Object... parameters)
      throws InterruptedException {
    for (int tries = 1; ; tries++) {
      JsonNode reply = node.reply(method, parameters);
      // Only of a value is null an answer.
      if (method.equals(READ) ? reply.has("result") : reply.hasNonNull("result")) {
        return reply.get("result");
      }
      if (tries == TRIES || !LACKS_BLOCK.contains(reply.at("/error/code").asInt(PRUNED))) {
        throw new OperatorError(
            "the node did not answer %s: %s"
                .formatted(method, reply.has("error") ? reply.get("error") : "it lacks the block"));
      }
      Thread.sleep(BETWEEN_TRIES);
    }
  }
}
