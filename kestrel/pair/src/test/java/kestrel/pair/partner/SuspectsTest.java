package kestrel.pair.partner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import org.junit.jupiter.api.Test;

class SuspectsTest {
  private static final ChainParams PARAMS = ChainParams.preset(0, 6000);

  private final Suspects suspects = new Suspects();
  private final SequencedMap<Transaction, Key> pool = new LinkedHashMap<>();
  private final Set<Transaction> disputed = new HashSet<>();

  @Test
  void twentyAmongEighteenHundredSendersAreFoundInTwoRounds() {
    for (int sender = 0; sender < 1800; sender++) {
      send(sender, sender % 90 == 0);
    }
    assertThat(bodiesOfEachRound()).containsExactly(225, 160);
    assertThat(suspects.clearedOf(pool)).hasSize(1780).doesNotContainAnyElementsOf(disputed);
  }

  @Test
  void aSenderLosesOnlyWhatComesFromItsDisputedTransactionOn() {
    for (int nonce = 0; nonce < 100; nonce++) {
      send(1, nonce == 30);
    }
    assertThat(bodiesOfEachRound()).hasSizeLessThan(16);
    assertThat(suspects.clearedOf(pool))
        .containsExactlyElementsOf(List.copyOf(pool.keySet()).subList(0, 30));
    assertThat(suspects.barred()).hasSize(1);
  }

  @Test
  void aTransactionThatBecomesDisputedLaterIsFoundAfterItsDraftIsRefused() {
    Transaction first = send(1, false);
    Transaction second = send(2, false);
    bodiesOfEachRound();
    disputed.add(first);
    suspects.doubt(new Body(List.of(first, second)));
    bodiesOfEachRound();
    assertThat(suspects.clearedOf(pool)).containsExactly(second);
  }

  private Transaction send(int sender, boolean isDisputed) {
    Transaction transaction = Transaction.ofContent(new Hash(0, 0, 0, pool.size()).toBytes());
    pool.put(transaction, Key.fromBytes(new Hash(0, 0, 0, sender).toBytes()));
    if (isDisputed) {
      disputed.add(transaction);
    }
    return transaction;
  }

  private List<Integer> bodiesOfEachRound() {
    List<Integer> rounds = new ArrayList<>();
    while (true) {
      List<Body> bodies = suspects.bodiesFor(pool, PARAMS);
      if (bodies.isEmpty()) {
        return rounds;
      }
      rounds.add(bodies.size());
      for (Body body : bodies) {
        suspects.note(body, Collections.disjoint(body.transactions(), disputed));
      }
    }
  }
}
