package lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.Receipt;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.bench.BlockMaker.Order;
import lab.ledger.Accounts;
import lab.ledger.OddSigners;
import lab.ledger.Payer;
import lab.ledger.Sender;

/**
 * The valid blocks that an attacker would make for a large, cold state. Senders and recipients are
 * drawn evenly, so few are in a cache. Each kind offers more than fits, and the block takes what
 * does.
 */
final class CostlyBlocks {
  enum Kind {
    TRANSFER_BATCHES,
    /** All but the first have a nonce that is wrong on the parent's state. */
    ONE_SENDERS_BATCHES,
    /**
     * Each sender gets its account from the batch before, so none can be tried ahead of its turn.
     */
    RELAYED_BATCHES,
    /** The same with one cold payment each, so that no two reads can be made together. */
    RELAYED_PAIRS,
    /** Each first grows its memory past what a node gives to a call that it only tries. */
    MASKED_BATCHES,
    /**
     * Each payment fails unless its recipient exists, so the next key depends on the last value.
     */
    DUST_BATCHES,
    RELAYED_DUST_BATCHES,
    PUT_BATCHES,
    CLEAR_BATCHES,
    LARGE_PUTS,
    LOOPS,
    /** Each runs out of fuel, which no speculation may conclude for the real run. */
    ENDLESS_LOOPS,
    MEMORY,
    /** Transfers with signatures that only ZIP-215 accepts, so each is checked twice. */
    ODD_SIGNATURES,
    /** Each put is under a comb: 208 keys that each part from the rest one nibble later. */
    DEEP_PUTS;

    Receipt.Outcome outcome() {
      return this == ENDLESS_LOOPS ? Receipt.Outcome.ABORTED : Receipt.Outcome.SUCCEEDED;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The transactions of a block, which depend on the nonces in its parent. */
  interface Recipe {
    List<Transaction> after(Header parent);
  }

  /** The most that every version of the program takes, so that versions can be compared. */
  private static final int BATCH = 16;

  private static final int FULL = 2000;
  private static final int TRANSFER_BATCHES = 400;
  private static final int MASKING_BYTES = 20 << 16;
  private static final int COMBS_PER_BLOCK = 1;
  private static final int TEETH = 208;

  /** A put's weight grows with its key, and at this length it just pays a comb's tolls (H5). */
  private static final int TOOTH_BYTES = 152;

  /** Enough for any batch's fee and payments. */
  private static final long BATCH_COST = 100_000_000_000L;

  private static final Sender ODD_SENDER = OddSigners.all().getLast();

  private final Workload workload;
  private final Accounts users;
  private final BlockMaker maker;
  private final int combs;
  private final SplittableRandom random;

  CostlyBlocks(Workload workload, Accounts users, BlockMaker maker, int combs) {
    this.workload = workload;
    this.users = users;
    this.maker = maker;
    this.combs = combs;
    this.random = new SplittableRandom(workload.seed() + 2);
  }

  /** With those of the set-up. */
  static int count(int ofEachKind, int combs) {
    return 1 + Math.ceilDiv(combs, COMBS_PER_BLOCK) + ofEachKind * Kind.values().length;
  }

  /** Funds the odd sender, and grows the combs. */
  List<Recipe> setUp() {
    List<Recipe> blocks = new ArrayList<>();
    Call funding = new Call.Transfer(ODD_SENDER.key(), 1_000_000 * BATCH_COST);
    blocks.add(parent -> maker.sign(parent, List.of(new Order(anyUser(), funding))));
    for (int first = 0; first < combs; first += COMBS_PER_BLOCK) {
      int[] own = IntStream.range(first, Math.min(first + COMBS_PER_BLOCK, combs)).toArray();
      blocks.add(parent ->
          maker.sign(
              parent, IntStream.of(own).mapToObj(this::growComb).flatMap(List::stream).toList()));
    }
    return blocks;
  }

  List<Transaction> candidates(Kind kind, Header parent) {
    return switch (kind) {
      case TRANSFER_BATCHES -> fromAnyUsers(parent, TRANSFER_BATCHES, () -> batch(this::transfer));
      case ONE_SENDERS_BATCHES -> {
        Payer sender = anyUser();
        yield maker.sign(
            parent, times(TRANSFER_BATCHES, _ -> new Order(sender, batch(this::transfer))));
      }
      case RELAYED_BATCHES ->
          maker.sign(parent, relay(TRANSFER_BATCHES, BATCH - 1, this::transfer));
      case RELAYED_PAIRS -> maker.sign(parent, relay(FULL, 1, this::transfer));
      case MASKED_BATCHES -> fromAnyUsers(parent, TRANSFER_BATCHES, this::maskedBatch);
      case DUST_BATCHES ->
          fromAnyUsers(parent, TRANSFER_BATCHES, () -> batch(() -> dustFor(parent)));
      case RELAYED_DUST_BATCHES ->
          maker.sign(parent, relay(TRANSFER_BATCHES, BATCH - 1, () -> dustFor(parent)));
      case PUT_BATCHES ->
          fromAnyUsers(parent, 900, () -> batch(() -> new Call.Put(bytes(8), bytes(33))));
      case CLEAR_BATCHES ->
          fromAnyUsers(parent, 600, () -> batch(() -> new Call.ClearFrom(bytes(8), 1)));
      case LARGE_PUTS ->
          fromAnyUsers(parent, 32, () -> new Call.Put(bytes(8), bytes(Call.MAX_VALUE_BYTES)));
      case LOOPS -> fromAnyUsers(parent, FULL, () -> new Call.Compute(36_000, 0, 0, 0, 1_000_000));
      case ENDLESS_LOOPS ->
          fromAnyUsers(parent, 250, () -> new Call.Compute(1 << 30, 0, 0, 0, 8_000_000));
      case MEMORY ->
          fromAnyUsers(parent, 250, () -> new Call.Compute(0, 0, 0, 1 << 24, 10_000_000));
      case ODD_SIGNATURES -> oddlySigned(parent);
      case DEEP_PUTS -> maker.sign(parent, times(Math.ceilDiv(combs, BATCH), this::deepPuts));
    };
  }

  private List<Order> relay(int senders, int payments, Supplier<Call> payment) {
    List<Order> orders = new ArrayList<>();
    Payer sender = anyUser();
    for (int left = senders; left > 0; left--) {
      Payer next = Payer.of(SigningKey.fromSeed(bytes(32)));
      List<Call> calls = new ArrayList<>(times(payments, _ -> payment.get()));
      calls.add(new Call.Transfer(next.key(), left * BATCH_COST));
      orders.add(new Order(sender, new Call.Batch(calls)));
      sender = next;
    }
    return orders;
  }

  private Call maskedBatch() {
    Call growth = new Call.Compute(0, 0, 0, MASKING_BYTES, 1_000_000);
    return new Call.Batch(times(BATCH, i -> i == 0 ? growth : transfer()));
  }

  private List<Transaction> oddlySigned(Header parent) {
    long nonce = maker.nonce(parent, ODD_SENDER.key());
    var genesis = maker.committee().genesis().hash();
    return times(FULL, i -> ODD_SENDER.sign(new Draft(genesis, nonce + i, transfer())));
  }

  private List<Order> growComb(int comb) {
    return times(
        TEETH / BATCH,
        part -> {
          List<Call> puts =
              times(BATCH, i -> new Call.Put(tooth(comb, part * BATCH + i), new byte[0]));
          return new Order(ownerOf(comb), new Call.Batch(puts));
        });
  }

  /** One batch, to the tips of the combs that share an owner. */
  private Order deepPuts(int batch) {
    int first = batch * BATCH;
    List<Call> puts =
        times(
            Math.min(BATCH, combs - first),
            i -> new Call.Put(tooth(first + i, TEETH - 1), bytes(4)));
    return new Order(ownerOf(first), new Call.Batch(puts));
  }

  private Payer ownerOf(int comb) {
    return users.payer(comb / BATCH % users.count());
  }

  private static byte[] tooth(int comb, int index) {
    byte[] key = new byte[TOOTH_BYTES];
    key[0] = (byte) (comb % BATCH);
    key[1 + index / 2] = (byte) (index % 2 == 0 ? 0x10 : 0x01);
    return key;
  }

  private List<Transaction> fromAnyUsers(Header parent, int count, Supplier<Call> call) {
    return maker.sign(parent, times(count, _ -> new Order(anyUser(), call.get())));
  }

  private Payer anyUser() {
    return users.payer(random.nextInt(users.count()));
  }

  private Call transfer() {
    return new Call.Transfer(anyFiller(), Amounts.MINIMUM_BALANCE);
  }

  /** Too little to open an account. An aged state has lost a few fillers, so they are looked up. */
  private Call dustFor(Header parent) {
    Key recipient = anyFiller();
    return maker.hasAccount(parent, recipient) ? new Call.Transfer(recipient, 1) : dustFor(parent);
  }

  private Key anyFiller() {
    return Accounts.filler(workload.seed(), random.nextInt(workload.fillers()));
  }

  private static Call batch(Supplier<Call> call) {
    return new Call.Batch(times(BATCH, _ -> call.get()));
  }

  private static <T> List<T> times(int count, IntFunction<T> make) {
    return IntStream.range(0, count).mapToObj(make).toList();
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
