package lab.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;

/**
 * Everyday traffic from the users of a {@link Genesis}: an endless, seeded sequence of transactions
 * that are all admitted and succeed, provided that each sender's arrive in order.
 *
 * <p>A quarter are not transfers. Nobody bonds, since whoever bonds may be elected, and no sender
 * is reaped. Drawing is cheap and belongs to one thread; signing is dear and any thread may do it.
 */
public final class TrafficMix {
  /**
   * Who sends and receives.
   *
   * @param senders the users that send, from index {@code firstSender} on
   * @param fillers how many filler accounts the genesis has; if any, they get half of the payments
   */
  public record Shape(int firstSender, int senders, long fillers, double skew, long picksPerDrift) {
    /** Every user sends, with the skew of a busy public chain. */
    public static Shape of(int users, long fillers) {
      return new Shape(0, users, fillers, 0.9, 200);
    }

    public Shape withSkew(double other) {
      return new Shape(firstSender, senders, fillers, other, picksPerDrift);
    }
  }

  /** A transaction before signing, and which user sends it. */
  public record Order(int sender, Draft draft) {
    public Order within(Era era) {
      return new Order(
          sender, new Draft(draft.genesis(), era, draft.nonce(), draft.tip(), draft.call()));
    }
  }

  private static final int NEW_ACCOUNT_PERCENT = 8;
  private static final int KEYS_PER_USER = 16;

  private final Accounts users;
  private final long genesisSeed;
  private final Hash genesis;
  private final Shape shape;
  private final SplittableRandom random;
  private final SkewedPicker senders;
  private final SkewedPicker recipients;
  private final int[] nonces;
  private final Weighted<Supplier<Call>> calls =
      new Weighted<Supplier<Call>>()
          .or(750, this::transfer)
          .or(130, this::put)
          .or(35, () -> new Call.Delete(userKey()))
          .or(5, this::clearFrom)
          .or(40, this::compute)
          .or(40, this::batch);

  /**
   * @param genesisSeed the seed of the genesis, which names its fillers
   * @param seed decides the traffic
   */
  public TrafficMix(Accounts users, long genesisSeed, Hash genesis, Shape shape, long seed) {
    this.users = users;
    this.genesisSeed = genesisSeed;
    this.genesis = genesis;
    this.shape = shape;
    this.random = new SplittableRandom(seed);
    this.senders = new SkewedPicker(shape.senders(), shape.skew(), shape.picksPerDrift(), random);
    this.recipients = new SkewedPicker(users.count(), shape.skew(), shape.picksPerDrift(), random);
    this.nonces = new int[users.count()];
  }

  public Order next() {
    int sender = nextSender();
    long tip = random.nextInt(4) == 0 ? random.nextLong(10_000_000) : 0;
    return new Order(
        sender, new Draft(genesis, Era.immortal(genesis), nonces[sender]++, tip, nextCall()));
  }

  public Transaction sign(Order order) {
    return users.payer(order.sender()).sign(order.draft());
  }

  /** The next transactions, in order, signed on all cores. */
  public List<Transaction> take(int count) {
    List<Order> orders = Stream.generate(this::next).limit(count).toList();
    return orders.parallelStream().map(this::sign).toList();
  }

  /** A sender alone, for callers that keep nonces themselves. */
  public int nextSender() {
    return shape.firstSender() + senders.next();
  }

  /** A call alone, for callers that keep nonces themselves. */
  public Call nextCall() {
    return calls.draw(random).get();
  }

  public Call transfer() {
    return new Call.Transfer(recipient(), Amounts.MINIMUM_BALANCE + logUniform(1L << 36));
  }

  /** A batch of 2 to 128 transfers, as an exchange or a payroll sends. */
  public Call payout() {
    return new Call.Batch(Stream.generate(this::transfer).limit(1 + logUniform(128)).toList());
  }

  private Key recipient() {
    if (random.nextInt(100) < NEW_ACCOUNT_PERCENT) {
      return Key.fromBytes(randomBytes(Key.BYTES));
    }
    if (shape.fillers() > 0 && random.nextBoolean()) {
      return Accounts.filler(genesisSeed, random.nextLong(shape.fillers()));
    }
    return users.key(recipients.next());
  }

  private Call put() {
    return new Call.Put(userKey(), randomBytes(8 + (int) logUniform(1024)));
  }

  private Call clearFrom() {
    return new Call.ClearFrom(Genesis.itemKey(0), 1 + random.nextInt(4));
  }

  private Call compute() {
    long loops = 100 + logUniform(8192);
    return new Call.Compute(loops, random.nextInt(32), 0, 0, 200_000 + 40 * loops);
  }

  private Call batch() {
    List<Call> parts = new ArrayList<>();
    for (int left = 2 + random.nextInt(3); left > 0; left--) {
      parts.add(random.nextInt(3) == 0 ? put() : transfer());
    }
    return new Call.Batch(parts);
  }

  /** Users return to a few keys, so puts overwrite and deletes find something. */
  private byte[] userKey() {
    return Genesis.itemKey((int) logUniform(KEYS_PER_USER + 1) - 1);
  }

  /** From 1 to below the bound, with each order of magnitude as likely as the next. */
  private long logUniform(long bound) {
    return (long) StrictMath.pow((double) bound, random.nextDouble());
  }

  private byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
