package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.wallet.AccountKey;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A command must not call a payment failed that went through, or its user will pay twice. */
class SubmissionTest {
  private static final String SUBMIT = "author_submitExtrinsic";
  private static final String TRANSACTION = "0x0401";
  private static final byte[] SEED = Hex.decode("0x" + "01".repeat(32));
  private static final String HOME = System.getProperty("user.home");

  /** Each block after genesis holds one transaction, and is final at once. */
  private final List<String> blocks = new CopyOnWriteArrayList<>();

  private final Map<String, String> storage = new ConcurrentHashMap<>();

  /** The node acts on these requests, in turn, but goes away before it answers. */
  private final List<String> unanswered = new CopyOnWriteArrayList<>();

  /** The transactions that were in the user's own folder by the time that they arrived. */
  private final List<String> savedFirst = new CopyOnWriteArrayList<>();

  private volatile boolean isFull;
  private volatile boolean isBusy;
  private volatile boolean isPruned;

  /** The node knows of no block until it has accepted a transaction, which then comes too late. */
  private volatile boolean isCutOff;

  /** These requests, in turn, reach a node that has yet to get the latest block. */
  private final List<String> lagging = new CopyOnWriteArrayList<>();

  /** The hash of what has used the nonce, if the node knows it. */
  private volatile @Nullable String rival;

  /** What {@code tessera_receipt} finds, if the node serves that. */
  private volatile @Nullable Map<String, Object> receipt;

  private volatile int nextNonce;
  private HttpServer node;
  private Path folder;

  @BeforeEach
  void start(@TempDir Path temporary) throws IOException {
    folder = temporary;
    System.setProperty("user.home", folder.toString());
    Files.writeString(folder.resolve("signed"), TRANSACTION);
    DurableFiles.writePrivate(folder.resolve("key"), Hex.encode(SEED));
    store(StorageItem.EVENTS.key(), new ScaleWriter().compact(0));
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::serve);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
    System.setProperty("user.home", HOME);
  }

  @Test
  void aPaymentWhoseAnswerIsLostSucceedsOnce() throws Exception {
    unanswered.add(SUBMIT);
    bond();
    assertThat(blocks).hasSize(1);
  }

  @Test
  void aPaymentIsSavedWhereARebootKeepsItBeforeItIsSent() {
    bond();
    assertThat(savedFirst).hasSize(1).isEqualTo(blocks);
  }

  @Test
  void aRestartOfTheNodeDoesNotEndTheWait() throws Exception {
    unanswered.addAll(List.of("chain_getBlock", "chain_getFinalizedHead"));
    bond();
    assertThat(blocks).hasSize(1);
  }

  @Test
  void submittingWhatIsFinalAlreadySucceeds() throws Exception {
    blocks.addAll(List.of(TRANSACTION, "0x0402"));
    run("submit", folder.resolve("signed").toString());
  }

  @Test
  @Timeout(120)
  void soDoesSubmittingWhatWasFinalLongAgoThroughANodeWithNoIndex() throws Exception {
    blocks.add(TRANSACTION);
    blocks.addAll(Collections.nCopies(99, "0x0402"));
    run("submit", folder.resolve("signed").toString());
  }

  @Test
  void aBusyNetworkIsWaitedOut() throws Exception {
    isBusy = true;
    bond();
    assertThat(blocks).hasSize(1);
  }

  @Test
  void onlyTheProgramsRefusalOfTheFirstAttemptSaysThatNothingWasSent() {
    isFull = true;
    assertThatThrownBy(this::bond)
        .hasMessageNotContaining("nothing was sent")
        .hasMessageContainingAll("1016", "validator submit", "--rpc 127.0.0.1:");

    rival = hashOf(77);
    isFull = false;
    assertThatThrownBy(this::bond).hasMessageContainingAll("nothing was sent", "1010");
  }

  @Test
  void anotherChainsNodeIsNotAskedWhatBecameOfAPayment() throws IOException {
    Call call = new Call.Transfer(new AccountKey(SEED).key(), 1);
    Transaction signed = new AccountKey(SEED).sign(new Draft(Hash.fromHex(hashOf(5)), 0, call));
    Files.writeString(folder.resolve("signed"), Hex.encode(signed.encode()));
    rival = hashOf(77);

    assertThatThrownBy(() -> run("submit", folder.resolve("signed").toString()))
        .hasMessageContaining("not signed for this node's chain");
  }

  @Test
  void nothingIsSignedWhileAnEarlierTransactionIsPendingUnlessAFlagSaysSo() throws Exception {
    nextNonce = 1;
    assertThatThrownBy(this::bond).hasMessageContaining("--after-pending");
    assertThat(blocks).isEmpty();
    run("bond", "1", "--account", folder.resolve("key").toString(), "--after-pending");
    assertThat(blocks).hasSize(1);
  }

  @Test
  void twoEqualPaymentsWithOneNonceAreNotBothCalledDone() {
    bond();
    isCutOff = true;
    assertThatThrownBy(this::bond).hasMessageContaining("has used its nonce");
  }

  @Test
  void aNodeThatLacksTheBlockDoesNotMakeAFinalPaymentLookBeaten() {
    lagging.add("chain_getBlock");
    bond();
    assertThat(blocks).hasSize(1);
  }

  @Test
  void norDoesOneThatLacksAHeaderEndTheCommand() {
    lagging.addAll(List.of("chain_getHeader", "chain_getBlock"));
    bond();
    assertThat(lagging).isEmpty();
  }

  @Test
  void submittingWhatWasBeatenNamesTheRival() throws IOException {
    bond();
    Files.writeString(folder.resolve("signed"), blocks.set(0, TRANSACTION));
    rival = hashOf(77);
    assertThatThrownBy(() -> run("submit", folder.resolve("signed").toString()))
        .hasMessageContainingAll("can never be finalized", hashOf(77));
  }

  @Test
  void anEventOfAnUnknownKindDoesNotHideThatThePaymentIsFinal() {
    store(StorageItem.EVENTS.key(), new ScaleWriter().compact(1).u8(0).u32(0).u8(99).u8(0).u8(0));
    assertThatThrownBy(this::bond)
        .hasMessageContainingAll(
            "it was finalized in block 1", "succeeded or failed is unknown", "validator submit");
  }

  @Test
  void onceItsEventsArePrunedNothingIsGuessedOfItsOutcome() throws IOException {
    bond();
    Files.writeString(folder.resolve("signed"), blocks.getFirst());
    blocks.addAll(Collections.nCopies(70, TRANSACTION));
    isPruned = true;
    assertThatThrownBy(() -> run("submit", folder.resolve("signed").toString()))
        .hasMessageContainingAll("in block 1,", "succeeded or failed is unknown", "an archive");
  }

  @Test
  void aReceiptGivesTheOutcomeAfterItsStateIsPrunedAndUnderAnyProgram() throws IOException {
    bond();
    Files.writeString(folder.resolve("signed"), blocks.getFirst());
    blocks.addAll(Collections.nCopies(70, TRANSACTION));
    isPruned = true;
    String file = folder.resolve("signed").toString();

    receipt = Map.of("outcome", "succeeded");
    run("submit", file);
    receipt = Map.of("outcome", "failed", "error", "Balances.InsufficientBalance");
    assertThatThrownBy(() -> run("submit", file))
        .hasMessageEndingWith("it failed in block 1: the account has too little that is free");
    receipt = Map.of("outcome", "failed", "error", "Assets.NotFound");
    assertThatThrownBy(() -> run("submit", file)).hasMessageEndingWith("Assets.NotFound");
  }

  @Test
  void underAProgramThatWritesNoEventsNothingIsCalledDone() {
    storage.remove(Hex.encode(StorageItem.EVENTS.key()));
    PrintStream console = System.out;
    ByteArrayOutputStream said = new ByteArrayOutputStream();
    System.setOut(new PrintStream(said, true, UTF_8));
    try {
      bond();
    } finally {
      System.setOut(console);
    }
    assertThat(said.toString(UTF_8))
        .contains("does not say whether it succeeded")
        .doesNotContain("Done");
  }

  @Test
  void aFailureIsFoundOnALaterPageOfEvents() {
    ScaleWriter abortOfTheFirst = new ScaleWriter().compact(1).u8(0).u32(0).u8(0).u8(1).u8(0);
    store(StorageItem.moreEvents(1), abortOfTheFirst.compact(0).raw(new byte[3 + 16 + 1]));
    store(StorageItem.EVENT_PAGES.key(), new ScaleWriter().u32(1));
    assertThatThrownBy(this::bond).hasMessageContaining("it failed in block 1");
  }

  @Test
  void aCancelIsDoneOnlyIfAnUpgradeWasScheduled() {
    store(StorageItem.EVENTS.key(), new ScaleWriter().compact(1).u8(0).u32(0).u8(7).u8(2).u8(0));
    assertThatThrownBy(() -> run("submit", folder.resolve("signed").toString()))
        .hasMessageContaining("no upgrade was scheduled");
    String[] cancel = {"cancel", "--account", folder.resolve("key").toString()};
    assertThatThrownBy(() -> run(new CouncilCommand(), cancel))
        .hasMessageContaining("no upgrade was scheduled");

    store(StorageItem.UPGRADE_AT.key(), new ScaleWriter().u32(9));
    run(new CouncilCommand(), cancel);
    assertThat(blocks).hasSize(3);
  }

  @Test
  void aWithdrawalIsDoneOnlyIfItFreedSomething() {
    storeUnbonded(0);
    assertThatThrownBy(() -> run("submit", folder.resolve("signed").toString()))
        .hasMessageContaining("freed nothing");
    storeUnbonded(1);
    run("submit", folder.resolve("signed").toString());
  }

  private void storeUnbonded(long amount) {
    ScaleWriter event = new ScaleWriter().compact(1).u8(0).u32(0).u8(6).u8(1).raw(new byte[32]);
    store(StorageItem.EVENTS.key(), event.u64(amount).u64(0).u8(0));
  }

  private void bond() {
    run("bond", "1", "--account", folder.resolve("key").toString());
  }

  private void run(String... words) {
    run(new ValidatorCommand(), words);
  }

  private void run(Object parent, String[] words) {
    List<String> line = new CopyOnWriteArrayList<>(words);
    line.add("--rpc=127.0.0.1:" + node.getAddress().getPort());
    CommandLine command =
        new CommandLine(parent).registerConverter(BigInteger.class, Amounts::parse);
    new CommandLine.RunLast().execute(command.parseArgs(line.toArray(String[]::new)));
  }

  private void store(byte[] key, ScaleWriter value) {
    storage.put(Hex.encode(key), Hex.encode(value.toBytes()));
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode request = JsonMapper.shared().readTree(exchange.getRequestBody());
      String method = request.get("method").asString();
      byte[] reply = JsonMapper.shared().writeValueAsBytes(reply(method, request.at("/params/0")));
      if (!unanswered.isEmpty() && unanswered.getFirst().equals(method)) {
        unanswered.removeFirst();
        return;
      }
      exchange.sendResponseHeaders(200, reply.length);
      exchange.getResponseBody().write(reply);
    }
  }

  private Object reply(String method, JsonNode first) throws IOException {
    if (!lagging.isEmpty() && lagging.getFirst().equals(method)) {
      lagging.removeFirst();
      return result(null);
    }
    return switch (method) {
      case "tessera_nonceFate" ->
          rival instanceof String hash
              ? result(Map.of("transaction", hash, "block", Map.of("number", 1)))
              : error(4002);
      case "tessera_receipt" ->
          receipt == null ? error(-32601) : result(Map.of("receipt", receipt));
      case SUBMIT -> submit(first.asString());
      case "system_accountNextIndex" -> result(nextNonce);
      case "chain_getFinalizedHead" -> result(hashOf(height()));
      case "chain_getBlockHash" -> result(hashOf(first.asInt()));
      case "chain_getHeader" ->
          result(Map.of("number", "0x" + Integer.toHexString(height()), "parentHash", hashOf(0)));
      case "chain_getBlock" -> {
        int parent = Integer.decode(first.asString()) - 1;
        var header = Map.of("parentHash", hashOf(parent));
        yield result(
            Map.of("block", Map.of("header", header, "extrinsics", List.of(blocks.get(parent)))));
      }
      case "state_getStorage" -> isPruned ? error(4002) : result(storage.get(first.asString()));
      default -> error(-32601);
    };
  }

  private int height() {
    return isCutOff ? 0 : blocks.size();
  }

  private Object submit(String transaction) throws IOException {
    Transaction decoded = ScaleReader.decode(Hex.decode(transaction), Transaction::read);
    Path copy = Config.userFolder().resolve("unfinished/" + decoded.hash() + ".txt");
    if (Files.exists(copy)) {
      savedFirst.add(Files.readString(copy).strip());
    }
    store(StorageItem.reapedNonce(new AccountKey(SEED).key()), new ScaleWriter().u32(1));
    if (isCutOff) {
      isCutOff = false;
      rival = hashOf(77);
      return result(hashOf(0));
    }
    if (isBusy) {
      isBusy = false;
      return Map.of("error", Map.of("code", 1016, "data", Map.of("retry_after_millis", 10)));
    }
    if (isFull || rival != null || blocks.contains(transaction)) {
      return error(isFull ? 1016 : 1010);
    }
    blocks.add(transaction);
    return result(hashOf(0));
  }

  private static String hashOf(int number) {
    return "0x%064x".formatted(number);
  }

  private static Object result(@Nullable Object value) {
    return JsonMapper.shared().createObjectNode().putPOJO("result", value);
  }

  private static Object error(int code) {
    return Map.of("error", Map.of("code", code));
  }
}
