package lab.ledger;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.genesis.Council;
import kestrel.cli.genesis.FirstState;
import kestrel.cli.genesis.TotalIssuance;
import kestrel.crypto.Key;
import kestrel.node.Launch;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.GenesisFile;
import kestrel.trie.KeyValue;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import lab.Folders;

/**
 * Builds a chain's first state (X9, X10) from a seed. The state is streamed in key order and never
 * held, so it can be far larger than memory.
 *
 * <p>There are four kinds of account. <b>Stakers</b> are funded, and each owns a validator's voting
 * key. <b>Users</b> are funded and have keys. <b>Fillers</b> have no keys, and only give the state
 * its size. The <b>council</b>'s three are funded, and any two may schedule an upgrade.
 */
public final class Genesis {
  public static final long FUNDS = 1_000_000_000_000_000_000L;

  /** Validator i's stake is this less i, so that the last is the first to be outbid. */
  public static final long STAKE = 1_000_000_000_000_000L;

  private static final byte[] ITEM_PREFIX = "item/".getBytes(US_ASCII);

  private static final int PREFIX_BYTES = 32;
  private static final int PAIRS_PER_CHUNK = 16_384;

  private final long seed;
  private final ChainParams params;
  private final Accounts validators;
  private final Accounts users;
  private final FirstState chosen;
  private int fillers;
  private int owners;
  private int itemsEach;
  private int meanValueBytes;

  public Genesis(long seed, ChainParams params, int validatorCount, int userCount) {
    this(seed, params, validatorCount, Accounts.users(seed, userCount));
  }

  public Genesis(long seed, ChainParams params, int validatorCount, Accounts users) {
    this.seed = seed;
    this.params = params;
    this.validators = Accounts.validators(seed, validatorCount);
    this.users = users;
    List<FirstState.Seat> seats =
        IntStream.range(0, validatorCount)
            .mapToObj(i -> seat(validators.key(i), STAKE - i))
            .toList();
    List<Key> council = Accounts.council(seed).keys();
    chosen = new FirstState(params, Program.CURRENT.code(), seats).council(new Council(2, council));
    council.forEach(this::fund);
  }

  private FirstState.Seat seat(Key voter, long stake) {
    Key owner = Accounts.owner(seed, voter).key();
    return new FirstState.Seat(voter, owner, BigInteger.valueOf(stake), BigInteger.valueOf(FUNDS));
  }

  /** The user's key of an account's nth stored item. Traffic goes back to the same keys. */
  public static byte[] itemKey(int n) {
    return new ScaleWriter().raw(ITEM_PREFIX).u8(n).toBytes();
  }

  /** An election ends every epoch, if there are epochs. Half a validator's stake may stand. */
  public Genesis elections(Terms terms, int seats) {
    if (terms.epochBlocks() != 0) {
      chosen.elections(
          terms.epochBlocks(), terms.lockSlots(), seats, BigInteger.valueOf(STAKE / 2));
    }
    return this;
  }

  /** The least number of blocks from scheduling an upgrade to enacting it. */
  public Genesis notice(int blocks) {
    chosen.notice(blocks);
    return this;
  }

  /** Adds {@link Accounts#filler} 0 to count - 1. Each takes 160 bytes of keys and values. */
  public Genesis fillers(int count) {
    fillers = count;
    return this;
  }

  /** Gives items (at most 256 each) to the first {@code owners} of the users, then the fillers. */
  public Genesis userStorage(int owners, int itemsEach, int meanValueBytes) {
    this.owners = owners;
    this.itemsEach = itemsEach;
    this.meanValueBytes = meanValueBytes;
    return this;
  }

  /** Adds an account that holds {@link #FUNDS}, or replaces one. */
  public Genesis fund(Key account) {
    chosen.fund(account, BigInteger.valueOf(FUNDS));
    return this;
  }

  /** Adds any pair, or replaces one. */
  public Genesis put(byte[] key, byte[] value) {
    chosen.put(key, value);
    return this;
  }

  public long seed() {
    return seed;
  }

  public Accounts validators() {
    return validators;
  }

  public Accounts users() {
    return users;
  }

  public ChainParams params() {
    return params;
  }

  /** Writes the genesis file, and says that its network is new (S2), whatever was there before. */
  public Header launch(Path file) throws IOException {
    Header header = write(file);
    declareLaunch(file);
    return header;
  }

  public static void declareLaunch(Path file) throws IOException {
    Folders.delete(launchFolder(file));
    new Launch(file).declare();
  }

  public static Path launchFolder(Path file) {
    return file.resolveSibling(file.getFileName() + ".launch");
  }

  /** Writes the genesis file, and returns its header. */
  public Header write(Path file) {
    return GenesisFile.write(file, params, chosen.validators(), this::pairs);
  }

  /** The state, in ascending key order. */
  public Iterator<KeyValue> pairs() {
    int accounts = Math.addExact(users.count(), fillers);
    if (owners > accounts) {
      throw new IllegalArgumentException(
          owners + " owners of storage, in " + accounts + " accounts");
    }
    Iterator<KeyValue> storage =
        inOrder(new KeyOrder(owners, 0, i -> holder(i).toBytes()), itemsEach, this::items);
    Iterator<KeyValue> balances =
        inOrder(
            new KeyOrder(accounts, PREFIX_BYTES, i -> StorageItem.account(holder(i))),
            1,
            this::balance);
    return new TotalIssuance(
        new Overlaid(chosen.pairs().iterator(), new Overlaid(storage, balances)));
  }

  private Key holder(int index) {
    return index < users.count() ? users.key(index) : Accounts.filler(seed, index - users.count());
  }

  /** Fillers' balances differ, so that the state does not compress better than a real one. */
  private List<KeyValue> balance(int index) {
    long free =
        index < users.count() ? FUNDS : randomOf(index).nextLong(Amounts.MINIMUM_BALANCE, STAKE);
    long deposits = index < owners ? deposits(index) : 0;
    return List.of(
        new KeyValue(
            StorageItem.account(holder(index)), AccountState.funded(free, deposits).encode()));
  }

  private long deposits(int index) {
    int keyBytes = StorageItem.userData(Staker.NO_KEY, itemKey(0)).length;
    return Amounts.DEPOSIT_PER_BYTE
        * Arrays.stream(valueLengths(randomOf(index)))
            .mapToLong(length -> keyBytes + ScaleWriter.compactLength(length) + length)
            .sum();
  }

  private int[] valueLengths(SplittableRandom random) {
    return IntStream.range(0, itemsEach)
        .map(_ -> Math.min(Call.MAX_VALUE_BYTES, (int) (meanValueBytes * random.nextExponential())))
        .toArray();
  }

  private List<KeyValue> items(int index) {
    Key owner = holder(index);
    SplittableRandom random = randomOf(index);
    List<KeyValue> items = new ArrayList<>();
    for (int length : valueLengths(random)) {
      byte[] value = new byte[length];
      random.nextBytes(value);
      byte[] key = StorageItem.userData(owner, itemKey(items.size()));
      items.add(new KeyValue(key, new ScaleWriter().bytes(value).toBytes()));
    }
    return items;
  }

  private SplittableRandom randomOf(int index) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + index);
  }

  /** Derives the pairs a chunk at a time, each chunk on all cores. */
  private static Iterator<KeyValue> inOrder(
      KeyOrder order, int pairsEach, IntFunction<List<KeyValue>> pairsOf) {
    int step = PAIRS_PER_CHUNK / Math.max(1, pairsEach);
    return Stream.iterate(0L, start -> start < order.count(), start -> start + step)
        .flatMap(start ->
            IntStream.range(start.intValue(), (int) Math.min(start + step, order.count()))
                .parallel()
                .mapToObj(place -> pairsOf.apply(order.at(place)))
                .flatMap(List::stream)
                .toList()
                .stream())
        .iterator();
  }
}
