package kestrel.accepted;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.execution.TransactionName;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.Tips;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * Refuses what the {@link WaitLimit} has no room for, unless R5.1 lets it pass in any case. It is
 * validated first only if its priority decides. Any thread may call.
 */
final class BusyCheck {
  /** Only half can outbid the median tip, but that would bound nothing if they could be heavy. */
  private static final int MOST_PLACES_BY_TIP = 2;

  /** What a transaction whose nonce is unused says of itself. */
  private record Bid(TransactionName name, long weight) {}

  /** No more pass before they have been weighed. */
  private static final int MOST_AT_ONCE = 64;

  private final TransactionPool pool;
  private final Records records;
  private final WaitLimit waitLimit;
  private final UsualTip usualTip;

  BusyCheck(TransactionPool pool, Records records, WaitLimit waitLimit, UsualTip usualTip) {
    this.pool = pool;
    this.records = records;
    this.waitLimit = waitLimit;
    this.usualTip = usualTip;
  }

  /** The result for each, which {@code take} gives for those that pass. */
  List<SubmitResult> screen(
      List<ClientTransaction> all,
      String address,
      long behindMillis,
      Function<List<ClientTransaction>, List<SubmitResult>> take) {
    List<SubmitResult> results = new ArrayList<>(all.size());
    for (var some : all.stream().gather(Gatherers.windowFixed(MOST_AT_ONCE)).toList()) {
      results.addAll(new Group(some, address, take).screen(behindMillis));
    }
    return results;
  }

  private final class Group {
    private final List<ClientTransaction> members;
    private final String address;
    private final Function<List<ClientTransaction>, List<SubmitResult>> take;
    private final SubmitResult[] results;

    /** Those that have passed and have yet to be taken, by their index. */
    private final SequencedMap<Integer, WaitLimit.Arrival> passed = new LinkedHashMap<>();

    Group(
        List<ClientTransaction> members,
        String address,
        Function<List<ClientTransaction>, List<SubmitResult>> take) {
      this.members = members;
      this.address = address;
      this.take = take;
      this.results = new SubmitResult[members.size()];
    }

    /**
     * Those with room are taken first, since the rest may repeat them, or be what they wait for.
     */
    List<SubmitResult> screen(long behindMillis) {
      List<Integer> toRank = new ArrayList<>();
      List<Integer> rest = new ArrayList<>();
      pool.runLocked(() -> {
        for (int i = 0; i < results.length; i++) {
          switch (waitLimit.roomFor(transaction(i), address, pool.head().number(), behindMillis)) {
            case ENOUGH -> pass(i);
            case IF_IT_LEADS -> toRank.add(i);
            case NONE -> rest.add(i);
          }
        }
      });
      takePassed();
      if (!toRank.isEmpty()) {
        rest.addAll(screenByRank(toRank, behindMillis));
        rest.sort(null);
        takePassed();
      }
      if (!rest.isEmpty()) {
        screenByName(rest);
        takePassed();
      }
      return Arrays.asList(results);
    }

    /** Gives those that do not lead. Each that passes leaves its address less room for the next. */
    private List<Integer> screenByRank(List<Integer> toRank, long behindMillis) {
      return pool.atHead(
          at -> pool.validator().validateAll(at, toRank.stream().map(this::transaction).toList()),
          validities -> {
            List<Integer> rest = new ArrayList<>();
            for (int i = 0; i < toRank.size(); i++) {
              int index = toRank.get(i);
              var room =
                  waitLimit.roomFor(
                      transaction(index), address, pool.head().number(), behindMillis);
              if (room == WaitLimit.Room.ENOUGH
                  || (room == WaitLimit.Room.IF_IT_LEADS
                      && waitLimit.leads(validities.get(i), address))) {
                pass(index);
              } else {
                rest.add(index);
              }
            }
            return rest;
          });
    }

    private void screenByName(List<Integer> rest) {
      pool.atHead(
          at -> bidsOf(at, rest.stream().map(this::transaction).toList()),
          bids -> {
            for (int i = 0; i < rest.size(); i++) {
              int index = rest.get(i);
              if (mayBeRefused(transaction(index), bids.get(i))) {
                results[index] = waitLimit.refusal();
              } else {
                pass(index);
              }
            }
            return rest;
          });
    }

    private void pass(int index) {
      passed.put(index, waitLimit.passed(transaction(index), address, pool.head().number()));
    }

    private void takePassed() {
      if (passed.isEmpty()) {
        return;
      }
      try {
        var taken = take.apply(passed.keySet().stream().map(members::get).toList()).iterator();
        passed.keySet().forEach(index -> results[index] = taken.next());
      } finally {
        pool.runLocked(() -> passed.values().forEach(waitLimit::judged));
        passed.clear();
      }
    }

    private Transaction transaction(int index) {
      return members.get(index).transaction();
    }
  }

  /** Null for each that has no name, or whose nonce is used: it may have run, however long ago. */
  private List<@Nullable Bid> bidsOf(Header at, List<Transaction> all) {
    var names = pool.validator().names(at, all);
    return IntStream.range(0, all.size())
        .<@Nullable Bid>mapToObj(i -> bidOf(at, all.get(i), names.get(i)))
        .toList();
  }

  private @Nullable Bid bidOf(Header at, Transaction transaction, @Nullable TransactionName name) {
    if (name == null || Long.compareUnsigned(name.nonce(), pool.nonceAt(at, name.sender())) < 0) {
      return null;
    }
    // The weight matters only with a tip that could outbid, which most lack.
    boolean isTipped = Tips.canReplace(name.tip(), 0);
    return new Bid(
        name, isTipped ? pool.validator().weights(at, List.of(transaction)).getFirst() : 0);
  }

  private boolean mayBeRefused(Transaction transaction, @Nullable Bid bid) {
    KnownTransaction known = pool.known().get(transaction.hash());
    return bid != null
        && transaction.encodedLength() <= Transaction.MAX_BYTES
        && !known.isPooledOrInBlock()
        && known.kept() == null
        && !isAwaited(bid.name)
        && !outbids(transaction, bid);
  }

  /** It replaces a payment, or is what its sender's later ones wait for. */
  private boolean isAwaited(TransactionName name) {
    return pool.queues().hasFrom(name.sender(), name.nonce())
        || records.awaits(new SenderNonce(name.sender(), name.nonce()));
  }

  private boolean outbids(Transaction transaction, Bid bid) {
    return usualTip.isOutbidBy(bid.name.tip())
        && waitLimit.backlog.placesOf(transaction.encodedLength(), bid.weight) <= MOST_PLACES_BY_TIP
        && !waitLimit.endsTooSoon(transaction, pool.head().number());
  }
}
