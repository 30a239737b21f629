package kestrel.txpool;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.execution.Validity;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.LastPlaces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work for each head does not grow with the pool, and its order is still that of X11. */
class LongQueueTest extends PoolFixture {
  private static final int SENDERS = 120;

  private record Sent(Transaction transaction, int sender, int nonce, long priority, int arrival) {}

  LongQueueTest() {
    super(new PoolLimits(1024, 1 << 20, 64));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aBlockIsChosenAsIfEveryoneWereSorted(int seed) {
    Random random = new Random(seed);
    int[] held = new int[SENDERS];
    List<Sent> left = new ArrayList<>();
    for (int arrival = 0; arrival < 900; arrival++) {
      int sender = random.nextInt(1 + random.nextInt(SENDERS));
      int tip = random.nextInt(3);
      chain.date = (long) random.nextInt(2) << 32;
      Transaction transaction = sentBy(sender, held[sender], tip);
      offer(transaction);
      left.add(new Sent(transaction, sender, held[sender]++, chain.date + tip, arrival));
    }
    int places = 256;
    int[] next = new int[SENDERS];
    List<Transaction> expected = new ArrayList<>();
    while (expected.size() < places) {
      boolean isLast = expected.size() >= places - LastPlaces.among(places);
      boolean prefersFewest = expected.size() % 2 == 1;
      Comparator<Sent> order =
          Comparator.<Sent>comparingLong(
                  each -> isLast ? -LastPlaces.rankOf(each.priority) : -each.priority)
              .thenComparing(comparingInt(each -> prefersFewest ? held[each.sender] : 0))
              .thenComparing(comparingLong(Sent::arrival));
      Sent best =
          left.stream().filter(each -> each.nonce == next[each.sender]).min(order).orElseThrow();
      next[best.sender]++;
      expected.add(best.transaction);
    }
    assertThat(pool.offered(places, Set.of()).sequencedKeySet())
        .containsExactlyElementsOf(expected);
  }

  @Test
  void aFewAreCheckedAtEachHeadAndAllInTurn() {
    IntStream.range(0, SENDERS).forEach(sender -> offer(sentBy(sender, 0, 0)));
    IntStream.range(0, SENDERS).forEach(chain.broke::add);
    IntStream.range(0, 3).forEach(_ -> pool.enact(chain.child(pool.head())));
    for (int gone = 10; gone <= SENDERS; gone += 10) {
      pool.check(10);
      assertThat(pool.size()).isEqualTo(SENDERS - gone);
    }
  }

  @Test
  void whatABlockTouchedOrItsBuilderLeftOutIsCheckedOutOfTurn() {
    IntStream.range(0, SENDERS).forEach(sender -> offer(sentBy(sender, 0, 0)));
    offer(sentBy(99, 1, 0));
    chain.broke.addAll(List.of(50, 99));
    Candidates candidates = pool.candidates(pool.head(), 999, Set.of());
    candidates.nextBatch();
    candidates.leftOut(sentBy(50, 0, 0));
    pool.enact(chain.child(pool.head(), sentBy(99, 0, 0)));
    pool.check(1);
    assertThat(gossiped).hasSize(SENDERS - 2).doesNotContain(sentBy(50, 0, 0), sentBy(99, 1, 0));
  }

  @Test
  void aLaterPassOffersWhatWasUntriedAndWhatHasComeSince() {
    offer(sentBy(1, 0, 9), sentBy(2, 0, 5), sentBy(2, 1, 5), sentBy(3, 0, 1));
    Selection selection = pool.candidates(pool.head(), 999, Set.of());
    assertThat(selection.nextBatch(3)).hasSize(3);
    selection.taken();

    offer(sentBy(1, 1, 7), sentBy(4, 0, 8), sentBy(3, 0, 2));
    selection.resume(Set.of(sentBy(1, 0, 9).hash()), 999);
    assertThat(selection.nextBatch())
        .containsExactly(
            sentBy(4, 0, 8), sentBy(1, 1, 7), sentBy(2, 0, 5), sentBy(2, 1, 5), sentBy(3, 0, 2));
    assertThat(selection.nextBatch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whateverComesBetweenPassesEachNonceIsOfferedInItsTurnAndNoneIsMissed(int seed) {
    Random random = new Random(seed);
    int senders = 20;
    int[] next = new int[senders];
    Set<Hash> taken = new HashSet<>();
    Selection selection = pool.candidates(pool.head(), 999, Set.of());
    for (int pass = 0; pass <= 60; pass++) {
      // New ones, some behind gaps, and rivals of what is taken, drawn or still waiting.
      for (int i = 0; i < 12; i++) {
        int sender = random.nextInt(senders);
        int nonce = Math.max(0, next[sender] + random.nextInt(-1, 4));
        pool.offer(sentBy(sender, nonce, random.nextInt(8)));
      }
      selection.resume(taken, 999);
      List<Transaction> batch = selection.nextBatch(pass < 60 ? 1 + random.nextInt(12) : 999);
      for (Transaction each : batch.subList(0, pass < 60 ? batch.size() / 2 : batch.size())) {
        Validity.Valid valid = (Validity.Valid) chain.validate(pool.head(), each);
        assertThat(gossiped).contains(each);
        assertThat(valid.nonce()).isEqualTo(next[valid.sender().toBytes()[0]]++);
        taken.add(each.hash());
        selection.taken();
      }
    }
    assertThat(taken).hasSize(pool.queues().readyCount());
  }
}
