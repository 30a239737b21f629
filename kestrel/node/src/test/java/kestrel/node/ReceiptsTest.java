package kestrel.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static kestrel.node.TestShop.FUNDS;
import static kestrel.node.TestShop.PAYER;
import static kestrel.node.TestShop.TOKEN;
import static kestrel.node.TestShop.payee;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.execution.Scribe;
import kestrel.node.loop.NodeThread;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.Ss58;
import kestrel.rpc.json.DirectClient;
import kestrel.store.disk.StoreFolder;
import kestrel.txpool.NonceGaps;
import kestrel.wallet.AccountState;
import kestrel.wallet.Call;
import kestrel.wallet.Era;
import kestrel.wallet.StorageItem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a till is told (R6.2, R6.3). */
class ReceiptsTest {
  private TestShop shop;
  private TestNetwork network;
  private TestNode node;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    shop = new TestShop(folder);
    network = shop.network;
    node = shop.validator;
  }

  @AfterEach
  void close() {
    shop.close();
  }

  @Test
  void aReceiptHasThePaymentsOwnOutcomeFeeAndEvents() {
    Transaction paid = shop.payment(0, payee(0), TOKEN);
    List<JsonNode> receipts = shop.pay(paid, shop.payment(1, payee(1), 2 * FUNDS));
    JsonNode good = receipts.get(0);
    JsonNode bad = receipts.get(1);

    assertThat(good.get("transaction").asString()).isEqualTo(paid.hash().toString());
    assertThat(good.at("/block/hash").asString()).isEqualTo(node.durable().hash().toString());
    assertThat(good.get("outcome").asString()).isEqualTo("succeeded");
    assertThat(namesIn(good))
        .containsExactly("NewAccount", "Transfer", "TransactionFeePaid", "ExtrinsicSuccess");
    assertThat(good.at("/events/1/fields").toString())
        .isEqualTo(
            "{\"from\":\"%s\",\"to\":\"%s\",\"amount\":\"%d\"}",
            Ss58.of(PAYER.key()), Ss58.of(payee(0)), TOKEN);
    assertThat(good.toString().length()).isLessThan(1200);

    assertThat(bad.get("index").asInt()).isEqualTo(1);
    assertThat(bad.get("outcome").asString()).isEqualTo("failed");
    assertThat(bad.get("error").asString()).isEqualTo("Balances.InsufficientBalance");
    assertThat(namesIn(bad)).containsExactly("TransactionFeePaid", "ExtrinsicFailed");

    String account = Hex.encode(StorageItem.account(PAYER.key()));
    assertThat(
            AccountState.decode(Hex.decode(node.rpc().call("state_getStorage", account).asString()))
                .free())
        .isEqualTo(FUNDS - TOKEN - good.get("fee").asLong() - bad.get("fee").asLong());
  }

  @Test
  void noReceiptComesBeforeFinalityAndACallThatRunsOutOfTimeSaysSo() {
    TestNode full = network.start();
    network.runSlots(4);
    full.wires().lose(message -> message.tag().name().matches(".*(VOTE|JUSTIF).*"));
    Transaction payment = shop.payment(0, payee(0), TOKEN);

    assertThat(shop.submitAndWait(full, payment).at("/error/code").asInt()).isEqualTo(4006);
    full.wires().lose(_ -> false);
    network.runUntil(() -> full.durable().equals(node.durable()));
    assertThat(shop.submitAndWait(full, payment).at("/result/outcome").asString())
        .isEqualTo("succeeded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tessera_submitAndWait", "author_submitExtrinsic"})
  void aCallEndsWhenItsClientHangsUpAndThePaymentStillRuns(String method) {
    TestNode full = network.start();
    network.runSlots(4);
    node.wires().lose(_ -> true);
    full.wires().lose(_ -> true);
    DirectClient client = full.rpc();
    var reply = client.begin(method, Hex.encode(shop.payment(1, payee(0), TOKEN).encode()));
    network.runSlots(1);
    assertThat(reply).isNotDone();

    client.hangUp();
    network.runSlots(1);
    assertThat(reply).as("a call that holds its transaction").isDone();

    node.wires().lose(_ -> false);
    full.wires().lose(_ -> false);
    shop.pay(shop.payment(0, payee(0), TOKEN));
    network.runUntil(() ->
        node.rpc().call("tessera_receiptByNonce", Ss58.of(PAYER.key()), 1).hasNonNull("receipt"));
  }

  @Test
  void aClientThatHangsUpWithinABatchLeavesNoWatchBehind() throws JMException {
    String waiting = Hex.encode(shop.payment(1, payee(0), TOKEN).encode());
    long before = liveWatchers();

    node.newConnection().hangUpWithin(60, "tessera_submitAndWait", waiting);
    network.runSlots(3);

    assertThat(liveWatchers()).isLessThan(before + 5);
  }

  private static long liveWatchers() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    Matcher row =
        Pattern.compile("(\\d+) +\\d+ +kestrel.rpc.Watcher\\s").matcher(histogram.toString());
    return row.find() ? Long.parseLong(row.group(1)) : 0;
  }

  @Test
  void aReceiptThatWasNotPreparedBeforeFinalityComesAllTheSame() {
    node.threads().stick(NodeThread.RECEIPTS);
    var reply = TestShop.begin(node, shop.payment(0, payee(0), TOKEN));
    network.runSlots(3);
    assertThat(reply).isNotDone();

    node.threads().stick();
    JsonNode receipt = shop.await(reply).get("result");
    assertThat(receipt)
        .isEqualTo(
            node.rpc().call("tessera_receiptByNonce", Ss58.of(PAYER.key()), 0).get("receipt"));
  }

  @Test
  void aRepeatGetsTheSameReceiptOnAnyNodeLongAfterItsStateAndItsEraHaveGone() {
    Era era = Era.mortal(node.durable().id(), 8);
    Transaction paid = shop.signed(0, era, new Call.Transfer(payee(0), TOKEN));
    Transaction failed = shop.payment(1, payee(0), 2 * FUNDS);
    List<JsonNode> receipts = shop.pay(paid, paid, failed);
    assertThat(receipts.get(1)).isEqualTo(receipts.get(0));
    shop.runTo(300);
    node.kill();
    node.start();
    TestNode late = network.start();
    network.runUntil(() -> late.durable().number() > 303);

    for (TestNode each : List.of(node, late)) {
      each.chain().store().awaitIdle();
      DirectClient rpc = each.rpc();
      assertThat(rpc.errorOf("state_getStorage", "0x00", receipts.get(0).at("/block/hash")))
          .isEqualTo(4002);
      assertThat(shop.submitAndWait(each, paid).get("result")).isEqualTo(receipts.get(0));
      assertThat(shop.submitAndWait(each, failed).get("result")).isEqualTo(receipts.get(2));
      assertThat(rpc.call("tessera_receipt", failed.hash().toString()).get("receipt"))
          .isEqualTo(receipts.get(2));
      String payer = Ss58.of(PAYER.key());
      assertThat(rpc.call("tessera_receiptByNonce", payer, 0).get("receipt"))
          .isEqualTo(receipts.get(0));
      assertThat(rpc.call("tessera_receiptByNonce", payer, 2).get("receipt").isNull()).isTrue();
      assertThat(rpc.call("tessera_nonceFate", payer, 1).get("outcome").asString())
          .isEqualTo("failed");
    }
  }

  /** On short slots F is always some slots old, and no refusal but `stale` is given at once. */
  @Test
  void aPaymentWhoseEraHasEndedIsAnsweredThoughItsRefusalWouldHaveToWait() {
    Transaction paid =
        shop.signed(0, Era.mortal(node.durable().id(), 4), new Call.Transfer(payee(0), TOKEN));
    JsonNode receipt = shop.pay(paid).getFirst();
    shop.runTo(100);
    node.kill();
    node.start();
    network.runUntil(() -> node.durable().number() > 103);
    node.threads().stick(NodeThread.BUILD);
    network.runSlots(2);

    assertThat(shop.submitAndWait(node, paid).get("result")).isEqualTo(receipt);
    Transaction rival =
        shop.signed(0, Era.mortal(network.genesis.id(), 4), new Call.Transfer(payee(1), TOKEN));
    assertThat(shop.submitAndWait(node, rival).at("/error/code").asInt()).isEqualTo(4007);
  }

  @Test
  void aNodeThatLacksTheEventsSaysThatItRanAndNeverThatItIsInvalid() throws IOException {
    Transaction paid = shop.payment(0, payee(0), TOKEN);
    shop.pay(paid);
    shop.runTo(300);
    node.kill();
    try (var folders = Files.walk(network.folder)) {
      folders.filter(path -> path.endsWith("events")).toList().forEach(StoreFolder::deleteTree);
    }
    node.start();
    network.runUntil(() -> node.durable().number() > 303);

    JsonNode error = shop.submitAndWait(node, paid).get("error");
    assertThat(error.get("code").asInt()).isEqualTo(4002);
    assertThat(error.get("data").asString()).contains("it ran in block 3");
    assertThat(node.rpc().errorOf("tessera_events", List.of(payee(0).toString()), 1))
        .isEqualTo(4002);
  }

  @Test
  void thePoolLearnsWhatAPayoutWeighsFromTheProgram() {
    Call payout = new Call.Batch(Collections.nCopies(100, new Call.Transfer(payee(0), TOKEN)));
    Transaction signed = shop.signed(0, Era.mortal(node.durable().id(), 64), payout);
    node.pool().offer(signed);
    assertThat(node.pool().known().get(signed.hash()).pooled())
        .extracting(pooled -> pooled.callWeight)
        .isEqualTo(80_100_000L);
  }

  @Test
  void aPaymentWhoseNonceAnotherUsedIsToldWhich() {
    Transaction winner = shop.payment(0, payee(0), TOKEN);
    Transaction expired =
        shop.signed(0, Era.mortal(node.durable().id(), 4), new Call.Transfer(payee(2), TOKEN));
    shop.pay(winner);
    network.runSlots(8);

    for (Transaction loser : List.of(shop.payment(0, payee(1), TOKEN), expired)) {
      JsonNode error = shop.submitAndWait(node, loser).get("error");
      assertThat(error.get("code").asInt()).isEqualTo(4007);
      assertThat(error.at("/data/transaction").asString()).isEqualTo(winner.hash().toString());
    }
  }

  @Test
  void whatWaitsBehindAGapIsListedWithTheNonceThatItLacks() {
    shop.pay(shop.payment(0, payee(0), TOKEN));
    TestShop.begin(node, shop.payment(1, payee(0), TOKEN));
    Transaction stuck = shop.payment(4, payee(0), TOKEN);
    TestShop.begin(node, stuck);
    String payer = Ss58.of(PAYER.key());

    JsonNode all = node.rpc().call("tessera_waitingTransactions");
    assertThat(all.toString())
        .isEqualTo(
            "[{\"transaction\":\"%s\",\"sender\":\"%s\",\"nonce\":4,\"missingNonce\":2}]",
            stuck.hash(), payer);
    assertThat(node.rpc().call("tessera_waitingTransactions", payer)).isEqualTo(all);
    assertThat(node.rpc().call("tessera_waitingTransactions", payee(0).toString())).isEmpty();
    assertThat(new NonceGaps(node.pool()).count()).isEqualTo(1);
  }

  @Test
  void oneThatCanNeverRunIsRefused() {
    byte[] forged = shop.payment(0, payee(0), TOKEN).encode().clone();
    forged[forged.length - 1] ^= 1;
    Transaction behindAGap =
        shop.signed(1, Era.mortal(node.durable().id(), 4), new Call.Transfer(payee(0), TOKEN));

    assertThat(shop.submitAndWait(node, behindAGap).at("/error/data").asString()).isEqualTo("era");
    assertThat(shop.submitAndWait(node, Transaction.decode(forged)).at("/error/code").asInt())
        .isIn(1010, 4005);
    assertThat(node.rpc().errorOf("tessera_submitAndWait", "0x04")).isEqualTo(-32602);
  }

  @Test
  void eachBlocksEventsAreNamedByTheProgramThatRanIt() throws IOException {
    JsonNode before = shop.pay(shop.payment(0, payee(0), TOKEN)).getFirst();
    byte[] stored = TestShop.program();
    Files.writeString(
        network.folder.resolve("renamed.wasm"),
        new String(stored, ISO_8859_1).replace(" Transfer\f", " Movement\f"),
        ISO_8859_1);
    String setting =
        "[{ from = %d, replaces = '%s', code = 'renamed.wasm' }]"
            .formatted(before.at("/block/number").asLong(), Hash.of(stored));
    TestNode other = network.start(Map.of("substitutes", setting));
    shop.pay(shop.payment(1, payee(0), TOKEN));
    shop.runTo(300);
    other.chain().store().awaitIdle();

    String payer = PAYER.key().toString();
    assertThat(other.rpc().call("tessera_receiptByNonce", payer, 0).get("receipt"))
        .isEqualTo(before);
    assertThat(namesIn(other.rpc().call("tessera_receiptByNonce", payer, 1).get("receipt")))
        .startsWith("Movement");
  }

  @Test
  void aProgramThatDescribesNoEventsHasReceiptsButNoFeed(@TempDir Path folder) throws IOException {
    try (TestNetwork other = new TestNetwork(folder, 1)) {
      TestNode plain = other.start(0);
      other.runUntil(() -> plain.durable().number() == 2);
      var reply = TestShop.begin(plain, Scribe.transaction(1));
      other.runUntil(reply::isDone);

      assertThat(reply.join().at("/result/outcome").asString()).isEqualTo("unknown");
      assertThat(reply.join().at("/result/events").isNull()).isTrue();
      assertThat(plain.rpc().errorOf("tessera_events", List.of(), 1)).isEqualTo(-32603);
    }
  }

  private static List<String> namesIn(JsonNode receipt) {
    return receipt.get("events").valueStream().map(each -> each.get("name").asString()).toList();
  }
}
