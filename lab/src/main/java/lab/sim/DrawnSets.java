package lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.signer.Signer;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/** Stands in for execution: a state root is a hash, and the next set is drawn from it. */
final class DrawnSets implements Rules {
  private final Scenario scenario;
  private final List<byte[]> seeds;
  private final List<Key> keys;

  /** By validator. All of one's keys take and leave their seats together. */
  private final List<List<byte[]>> allSeeds = new ArrayList<>();

  private final List<List<Key>> allKeys;

  /** Those that may be seated early. A twin often waits, so that it starts as a mere candidate. */
  private final List<Key> founders;

  private final long foundersUntilBlock;
  private final boolean hasSeeds;
  private final Header genesis;

  /** What a story has the change blocks of these numbers announce. */
  private final Map<Long, ValidatorSet> staged = new HashMap<>();

  DrawnSets(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.seeds = Stream.generate(() -> dice.hash().toBytes()).limit(scenario.validators()).toList();
    this.keys = seeds.stream().map(Signer::keyOf).toList();
    for (int i = 0; i < keys.size(); i++) {
      int more = scenario.roles().get(i) == Scenario.Role.SOUND ? scenario.keysEach() - 1 : 0;
      Stream<byte[]> others = Stream.generate(() -> dice.hash().toBytes()).limit(more);
      allSeeds.add(Stream.concat(Stream.of(seeds.get(i)), others).toList());
    }
    this.allKeys = allSeeds.stream().map(own -> own.stream().map(Signer::keyOf).toList()).toList();
    int twin = scenario.roles().indexOf(Scenario.Role.TWIN);
    boolean waits = twin >= 0 && keys.size() > scenario.smallestSet() && dice.percent(70);
    this.founders = keys.stream().filter(key -> !waits || !key.equals(keys.get(twin))).toList();
    this.foundersUntilBlock = dice.between(1, scenario.faultySlots() + 1L);
    this.hasSeeds = dice.percent(70);
    Hash stateRoot = dice.hash();
    this.genesis = Header.genesis(scenario.params(), draw(0, stateRoot), stateRoot);
  }

  void stage(long number, List<Key> members) {
    staged.put(number, new ValidatorSet(members));
  }

  @Override
  public Header genesis() {
    return genesis;
  }

  @Override
  public List<byte[]> seeds() {
    return seeds;
  }

  @Override
  public List<byte[]> moreSeedsOf(int validator) {
    return allSeeds.get(validator).stream().skip(1).toList();
  }

  @Override
  public boolean admits(Header head, Transaction transaction) {
    return true;
  }

  @Override
  public Body choose(Header parent, long slot, int rank, List<Transaction> candidates) {
    return new Body(candidates);
  }

  @Override
  public UnsealedHeader build(Header parent, long slot, int rank, Body body, boolean miscounts) {
    long number = parent.number() + 1;
    Hash bodyRoot = body.root();
    Hash root =
        Hash.of(new ScaleWriter().hash(parent.stateRoot()).hash(bodyRoot).u64(slot).toBytes());
    root = miscounts ? Hash.of(root.toBytes()) : root;
    boolean changes = scenario.changeEvery() > 0 && number % scenario.changeEvery() == 0;
    return new UnsealedHeader(
            parent.hash(), number, root, bodyRoot, slot, rank, changes ? draw(number, root) : null)
        .with(null, changes || number == 1 ? seedFrom(root) : parent.seed());
  }

  private @Nullable ScheduleSeed seedFrom(Hash root) {
    return hasSeeds ? new ScheduleSeed(genesis.hash(), root) : null;
  }

  private ValidatorSet draw(long number, Hash root) {
    if (staged.get(number) instanceof ValidatorSet set) {
      return set;
    }
    List<Key> candidates = number < foundersUntilBlock ? founders : keys;
    Dice dice = new Dice(root.w0(), 0);
    int size = (int) dice.between(scenario.smallestSet(), candidates.size());
    return new ValidatorSet(
        dice.shuffled(candidates).stream()
            .limit(size)
            .flatMap(first -> allKeys.get(keys.indexOf(first)).stream())
            .toList());
  }
}
