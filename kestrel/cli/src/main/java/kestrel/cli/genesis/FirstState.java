package kestrel.cli.genesis;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.StakeRules;
import kestrel.store.GenesisFile;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;

/** Lays out a first state as the shipped program expects it. It judges nothing. */
public final class FirstState {
  /** A period gives each block about this many answers to a roll call. */
  private static final int REPORTS_PER_BLOCK = 100;

  /** A member of the first set, with its owner's stake and the rest of that account's money. */
  public record Seat(Key voter, Key owner, BigInteger stake, BigInteger free) {}

  private final ChainParams params;
  private final List<Key> voters = new ArrayList<>();
  private final NavigableMap<byte[], KeyValue> pairs = new TreeMap<>(State.KEY_ORDER);

  public FirstState(ChainParams params, byte[] code, List<Seat> seats) {
    this.params = params;
    put(StorageItem.CODE.key(), code);
    put(StorageItem.PARAMS.key(), params.with(null).encode());
    if (params.slotsIn(1) > 1) {
      put(StorageItem.PACE, params.slotsIn(1));
    }
    seats.forEach(this::seat);
    put(StorageItem.VALIDATORS.key(), new ScaleWriter().list(voters, ScaleWriter::key).toBytes());
  }

  private void seat(Seat seat) {
    voters.add(seat.voter());
    Staker staker =
        new Staker(seat.stake(), BigInteger.ZERO, seat.voter(), Staker.SERVING, 0, true);
    put(StorageItem.account(seat.owner()), new AccountState(0, seat.free(), seat.stake()).encode());
    put(StorageItem.staker(seat.owner()), staker.encode());
    put(
        StorageItem.votingKey(seat.voter()),
        new Registration(seat.owner(), 0, 0, Staker.SERVING).encode());
  }

  /**
   * What is asked of nodes: the shortest period in which all these seats can answer a roll call.
   */
  public static StakeRules rulesFor(int seats, long lockSlots) {
    return new StakeRules(Math.max(1, Math.ceilDiv(seats, REPORTS_PER_BLOCK)), lockSlots);
  }

  /** Without this, the first set stays for ever. */
  public FirstState elections(long epochBlocks, long lockSlots, int seats, BigInteger leastStake) {
    put(StakeRules.KEY, rulesFor(seats, lockSlots).encode());
    put(StorageItem.EPOCH_BLOCKS, epochBlocks);
    put(StorageItem.MIN_STAKE.key(), Amounts.writeU128(new ScaleWriter(), leastStake).toBytes());
    return put(StorageItem.VALIDATOR_COUNT, seats);
  }

  public FirstState council(Council council) {
    return put(
        StorageItem.COUNCIL.key(),
        new Call.SetCouncil(council.threshold(), council.members()).council());
  }

  /** The least number of blocks from scheduling an upgrade to enacting it. */
  public FirstState notice(long blocks) {
    return put(StorageItem.NOTICE, blocks);
  }

  /** Adds an account with no stake, or replaces one. */
  public FirstState fund(Key account, BigInteger free) {
    return put(StorageItem.account(account), new AccountState(0, free, BigInteger.ZERO).encode());
  }

  /** Adds any pair, or replaces one. */
  public FirstState put(byte[] key, byte[] value) {
    pairs.put(key, new KeyValue(key, value));
    return this;
  }

  private FirstState put(StorageItem item, long number) {
    return put(item.key(), new ScaleWriter().u32(number).toBytes());
  }

  /** In ascending key order. */
  public Collection<KeyValue> pairs() {
    List<KeyValue> all = new ArrayList<>();
    new TotalIssuance(pairs.values().iterator()).forEachRemaining(all::add);
    return all;
  }

  public ValidatorSet validators() {
    return new ValidatorSet(voters);
  }

  /** What would keep a network from working on it. */
  public List<String> flaws() {
    State state = State.of(pairs());
    return GenesisCheck.flawsOf(headerOf(state), state);
  }

  /** Given the state that {@link #pairs} make. */
  public Header headerOf(State state) {
    return Header.genesis(params, validators(), state.root());
  }

  public Header write(Path file) {
    return GenesisFile.write(file, params, validators(), pairs());
  }
}
