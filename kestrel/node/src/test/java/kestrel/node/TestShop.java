package kestrel.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.host.ProgramCache;
import kestrel.protocol.block.Transaction;
import kestrel.trie.KeyValue;
import kestrel.wallet.AccountKey;
import kestrel.wallet.AccountState;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import kestrel.wallet.StorageItem;
import tools.jackson.databind.JsonNode;

/** A network on the shipped program, with one rich payer and one validator. */
final class TestShop implements AutoCloseable {
  static final long TOKEN = 1_000_000_000_000L;
  static final long FUNDS = 1_000_000 * TOKEN;
  static final AccountKey PAYER = new AccountKey(Hash.of(new byte[] {7}).toBytes());

  final TestNetwork network;
  final TestNode validator;

  TestShop(Path folder) throws IOException {
    List<KeyValue> state =
        List.of(
            new KeyValue(StorageItem.account(PAYER.key()), AccountState.funded(FUNDS, 0).encode()),
            new KeyValue(ProgramCache.CODE, program()));
    network = new TestNetwork(folder, 1, state);
    validator = network.start(0);
    network.runUntil(() -> validator.durable().number() == 2);
  }

  static byte[] program() throws IOException {
    return Files.readAllBytes(
        Path.of(System.getProperty("repository.root"), "runtime/build/tessera.wasm"));
  }

  static Key payee(int index) {
    return Key.fromBytes(Hash.of(String.valueOf(index).getBytes(UTF_8)).toBytes());
  }

  Transaction payment(long nonce, Key to, long amount) {
    return signed(nonce, Era.immortal(network.genesis.hash()), new Call.Transfer(to, amount));
  }

  Transaction signed(long nonce, Era era, Call call) {
    return PAYER.sign(new Draft(network.genesis.hash(), era, nonce, 0, call));
  }

  static CompletableFuture<JsonNode> begin(TestNode node, Transaction transaction) {
    return node.rpc().begin("tessera_submitAndWait", Hex.encode(transaction.encode()));
  }

  /** The whole reply. */
  JsonNode submitAndWait(TestNode node, Transaction transaction) {
    return await(begin(node, transaction));
  }

  JsonNode await(CompletableFuture<JsonNode> reply) {
    network.runUntil(reply::isDone);
    return reply.join();
  }

  /** The receipts of payments that are sent together. */
  List<JsonNode> pay(Transaction... payments) {
    List<CompletableFuture<JsonNode>> replies = new ArrayList<>();
    for (Transaction payment : payments) {
      replies.add(begin(validator, payment));
    }
    return replies.stream().map(reply -> await(reply).required("result")).toList();
  }

  void runTo(long number) {
    while (validator.durable().number() < number) {
      network.runSlots((int) Math.min(50, number - validator.durable().number()));
    }
    validator.chain().store().awaitIdle();
  }

  @Override
  public void close() {
    network.close();
  }
}
