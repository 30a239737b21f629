package kestrel.node;

import static kestrel.node.TestShop.PAYER;
import static kestrel.node.TestShop.TOKEN;
import static kestrel.node.TestShop.payee;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.Ss58;
import kestrel.rpc.json.DirectClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a back office is told (R6.4). */
class EventFeedTest {
  private static final String EVENTS = "tessera_events";
  private static final List<String> SHOP = List.of(Ss58.of(payee(0)));

  private TestShop shop;
  private TestNode node;
  private DirectClient rpc;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    shop = new TestShop(folder);
    node = shop.validator;
    rpc = node.rpc();
  }

  @AfterEach
  void close() {
    shop.close();
  }

  @Test
  void pagesOfAnyLengthFromAlternatingNodesGiveEachEventOnceAndInOrder() {
    TestNode other = shop.network.start();
    List<String> expected = new ArrayList<>();
    for (int block = 0; block < 3; block++) {
      Transaction[] payments =
          IntStream.range(10 * block, 10 * block + 10)
              .mapToObj(nonce -> shop.payment(nonce, payee(nonce % 3), TOKEN + nonce))
              .toArray(Transaction[]::new);
      shop.pay(payments);
      IntStream.range(10 * block, 10 * block + 10)
          .filter(nonce -> nonce % 3 != 2)
          .forEach(nonce -> expected.add(payments[nonce % 10].hash() + " " + (TOKEN + nonce)));
    }
    // The first block's state goes, and the last one's stays.
    shop.runTo(260);
    List<String> accounts = List.of(Ss58.of(payee(0)), payee(1).toString(), Ss58.of(payee(0)));

    for (int limit : List.of(1, 3, 1000)) {
      List<JsonNode> events = readAll(List.of(node, other), accounts, limit);
      assertThat(events).map(each -> each.get("id")).doesNotHaveDuplicates().hasSize(22);
      assertThat(events)
          .filteredOn(each -> each.get("name").asString().equals("Transfer"))
          .map(each ->
              each.get("transaction").asString() + " " + each.at("/fields/amount").asString())
          .isEqualTo(expected);
    }
  }

  @Test
  void anEventThatNamesTwoFollowedAccountsComesOnceAndTheBlocksOwnHaveNoTransaction() {
    shop.pay(shop.payment(0, payee(0), TOKEN), shop.payment(1, payee(0), TOKEN));
    shop.pay(
        IntStream.range(2, 20)
            .mapToObj(nonce -> shop.payment(nonce, payee(1), TOKEN))
            .toArray(Transaction[]::new));

    List<JsonNode> events =
        readAll(List.of(node), List.of(payee(0).toString(), PAYER.key().toString()), 1);
    assertThat(events.subList(0, 3))
        .map(each -> each.get("name").asString())
        .containsExactly("NewAccount", "Transfer", "TransactionFeePaid");
    assertThat(readAll(List.of(node), List.of(TestNetwork.key(0).toString()), 1))
        .map(each -> each.get("name").asString() + " " + each.get("transaction"))
        .containsOnly("Authored null", "NewAccount null", "Deposit null")
        .containsOnlyOnce("NewAccount null", "Deposit null")
        .containsSequence("Authored null", "NewAccount null", "Deposit null");
  }

  @Test
  void aHundredThousandAccountsAreDefinedInSetsAndAgainAfterARestart() {
    shop.pay(shop.payment(0, payee(99_999), TOKEN), shop.payment(1, payee(100_000), TOKEN));
    List<String> ids = IntStream.range(0, 10).mapToObj(this::define).toList();
    List<JsonNode> events = readAll(List.of(node), ids, 1000);
    assertThat(events.getLast().at("/fields/to").asString()).isEqualTo(Ss58.of(payee(99_999)));
    assertThat(events).hasSize(2);

    node.kill();
    node.start();
    assertThat(define(3)).isEqualTo(ids.get(3));
    assertThat(node.rpc().errorOf(EVENTS, SHOP, 1)).isEqualTo(4001);
    shop.network.runUntil(() -> node.durable().number() > 5);
    JsonNode error = node.rpc().send(EVENTS, ids, 1).get("error");
    assertThat(error.get("code").asInt()).isEqualTo(4008);
    assertThat(error.get("data").valueStream().map(JsonNode::asString))
        .hasSize(9)
        .doesNotContain(ids.get(3));
  }

  private String define(int part) {
    List<String> accounts =
        IntStream.range(10_000 * part, 10_000 * (part + 1))
            .mapToObj(index -> Ss58.of(payee(index)))
            .toList();
    return node.rpc().call("tessera_accountSet", accounts).asString();
  }

  @Test
  void aCallWaitsOnlyWhileItHasNothingToTell() {
    String now = rpc.call(EVENTS, SHOP).get("next").asString();
    assertThat(now).isEqualTo("3-0");
    assertThat(rpc.wouldWait(EVENTS, SHOP, now)).isTrue();
    assertThat(rpc.call(EVENTS, SHOP, "9-4").get("next").asString()).isEqualTo("9-4");

    shop.pay(shop.payment(0, payee(1), TOKEN));
    assertThat(rpc.wouldWait(EVENTS, SHOP, now)).isTrue();
    shop.pay(shop.payment(1, payee(0), TOKEN));
    assertThat(rpc.wouldWait(EVENTS, SHOP, now)).isFalse();
  }

  @Test
  void aNodeThatIsCutOffTellsOfNoUnfinalizedBlockAndThenSaysThatItIsBehind() {
    TestNode full = shop.network.start();
    shop.network.runSlots(4);
    full.wires().lose(message -> message.tag().name().matches(".*(VOTE|JUSTIF).*"));
    shop.pay(shop.payment(0, payee(0), TOKEN));
    shop.network.runSlots(5);

    JsonNode page = full.rpc().call(EVENTS, SHOP, full.durable().number());
    assertThat(page.get("events")).isEmpty();
    assertThat(full.rpc().errorOf(EVENTS, SHOP, page.get("next"))).isEqualTo(4005);
    assertThat(full.rpc().errorOf(EVENTS, SHOP)).isEqualTo(4005);
  }

  @Test
  void badParametersAreNamed() {
    String mistyped =
        SHOP.getFirst().substring(0, 47) + (SHOP.getFirst().endsWith("a") ? "b" : "a");
    for (Object[] parameters :
        List.of(
            new Object[] {SHOP.getFirst(), 1},
            new Object[] {List.of(mistyped), 1},
            new Object[] {List.of("set:0x12"), 1},
            new Object[] {SHOP, "1-"},
            new Object[] {SHOP, -1},
            new Object[] {SHOP, 1, 1001})) {
      assertThat(rpc.errorOf(EVENTS, parameters)).isEqualTo(-32602);
    }
  }

  private static List<JsonNode> readAll(List<TestNode> nodes, List<String> accounts, int limit) {
    List<JsonNode> events = new ArrayList<>();
    String cursor = "0-0";
    for (int call = 0; ; call++) {
      JsonNode page = nodes.get(call % nodes.size()).rpc().call(EVENTS, accounts, cursor, limit);
      assertThat(page.get("events").size()).isLessThanOrEqualTo(limit);
      page.get("events").forEach(events::add);
      cursor = page.get("next").asString();
      if (cursor.equals((page.get("finalized").asLong() + 1) + "-0")) {
        return events;
      }
    }
  }
}
