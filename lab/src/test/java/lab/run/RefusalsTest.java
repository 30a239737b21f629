package lab.run;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.ledger.TrafficMix.Order;
import lab.load.Endpoint;
import lab.load.IdleSenders;
import lab.load.Ticket;
import lab.load.Wallet;
import lab.load.Wallet.OnRefusal;
import lab.load.Watch;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  private static final int FULL = 1016;
  private static final int UNCONFIRMED = 4006;
  private static final long RETRY_AFTER_MILLIS = 400;

  @Test
  void aWalletThatGivesUpEndsAtItsFirstRefusal() throws IOException {
    Ticket ticket = answered(OnRefusal.GIVE_UP, FULL);
    assertThat(ticket.wasGivenUp()).isTrue();
    assertThat(ticket.watches()).hasSize(1);
  }

  @Test
  void anotherWalletTriesUntilItIsAcceptedNoSoonerThanAsked() throws IOException {
    Ticket ticket = answered(OnRefusal.RETRY, FULL, FULL);
    assertThat(ticket.taken().join()).isTrue();
    List<Watch> watches = ticket.watches();
    assertThat(watches).hasSize(3);
    assertThat(watches.get(1).sentMillis() - watches.get(0).untilMillis())
        .isGreaterThanOrEqualTo(RETRY_AFTER_MILLIS - 1);
  }

  @Test
  void aPaymentThatANodeMayHaveIsNeverGivenUp() throws IOException {
    Ticket ticket = answered(OnRefusal.GIVE_UP, UNCONFIRMED, FULL);
    assertThat(ticket.taken().join()).isTrue();
    assertThat(ticket.watches()).hasSize(3);
  }

  @Test
  void aTillSendsAgainUntilItHasItsOwnReceipt() throws IOException {
    Transaction payment = Transaction.ofContent(new byte[1]);
    Queue<Integer> left = new ArrayDeque<>(List.of(UNCONFIRMED, FULL));
    Methods methods = new Methods();
    methods.add(
        "tessera_submitAndWait",
        _ -> {
          if (left.poll() instanceof Integer code) {
            throw new RpcError(code, "Not now", null);
          }
          var block = Map.of("hash", Hash.ZERO.toString());
          return Map.of(
              "transaction", payment.hash().toString(), "outcome", "failed", "block", block);
        });
    try (FakeNode node = FakeNode.serving(methods);
        Wallet wallet =
            new Wallet(
                List.of(new Endpoint("fake", node.rpc())),
                Wallet.Resending.NEVER,
                OnRefusal.RETRY,
                Wallet.Awaited.RECEIPT)) {
      Ticket ticket = wallet.send(payment, 0, 0);
      ticket.taken().orTimeout(30, SECONDS).join();
      assertThat(ticket.notice()).extracting(Ticket.Notice::block).isEqualTo(Hash.ZERO);
      assertThat(ticket.watches()).hasSize(3);

      Ticket other = wallet.send(Transaction.ofContent(new byte[2]), 0, 0);
      assertThat(other.taken().orTimeout(30, SECONDS).join()).isFalse();
    }
  }

  @Test
  void theNextPaymentTakesARefusedNonceAndNoSenderHasTwoUnanswered() {
    IdleSenders senders = new IdleSenders(10, 2);
    Order order = new Order(11, new Draft(Hash.ZERO, 99, new Call.Delete(new byte[1])));
    assertThat(senders.take(order)).extracting(Order::sender).isEqualTo(11);
    assertThat(senders.take(order)).extracting(Order::sender).isEqualTo(10);
    assertThat(senders.take(order)).isNull();
    senders.release(11, false);
    assertThat(senders.take(order)).extracting(next -> next.draft().nonce()).isEqualTo(0L);
    senders.release(11, true);
    assertThat(senders.take(order)).extracting(next -> next.draft().nonce()).isEqualTo(1L);
  }

  /** Sends one payment to a node that gives these errors, and then accepts. */
  private static Ticket answered(OnRefusal onRefusal, Integer... errors) throws IOException {
    Queue<Integer> left = new ArrayDeque<>(List.of(errors));
    Methods methods = new Methods();
    methods.addFeed(
        "author_submitAndWatchExtrinsic",
        "author_unwatchExtrinsic",
        "author_extrinsicUpdate",
        (_, subscription) -> {
          if (left.poll() instanceof Integer code) {
            throw new RpcError(code, "Not now", Map.of("retry_after_millis", RETRY_AFTER_MILLIS));
          }
          subscription.send("ready");
          return () -> {};
        });
    try (FakeNode node = FakeNode.serving(methods);
        Wallet wallet =
            new Wallet(
                List.of(new Endpoint("fake", node.rpc())), Wallet.Resending.NEVER, onRefusal)) {
      Ticket ticket = wallet.send(Transaction.ofContent(new byte[1]), 0, 0);
      ticket.taken().orTimeout(30, SECONDS).join();
      return ticket;
    }
  }
}
