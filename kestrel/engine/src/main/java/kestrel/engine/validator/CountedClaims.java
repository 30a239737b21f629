package kestrel.engine.validator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;

/**
 * One key's claims in the chain (S13.1). A block is read once, and only when a rule asks about it,
 * so forks that nobody builds on cost nothing.
 */
final class CountedClaims {
  /** What a block counts itself, and the greatest of each run that its chain counts. */
  private record Reading(List<Claim> inBlock, List<Claim> inChain) {
    static final Reading NOTHING = new Reading(List.of(), List.of());

    Reading then(List<Claim> next) {
      return new Reading(
          next,
          next.isEmpty()
              ? inChain
              : Claim.greatestOfEachRun(Stream.concat(inChain.stream(), next.stream()).toList()));
    }
  }

  private final Function<Header, List<Claim>> reader;

  /** An entry goes when the tree lets its block go. */
  private final Map<LiveBlock, Reading> readings = new WeakHashMap<>();

  /** Of F, if its moves are read only after they are made (G13). */
  private Reading settled = Reading.NOTHING;

  CountedClaims(Function<Header, List<Claim>> reader) {
    this.reader = reader;
  }

  /** The greatest of each run, ascending. */
  List<Claim> inChainOf(LiveBlock block) {
    return read(block).inChain;
  }

  /**
   * Whether this block, or one between it and F, counts such a claim. Ask before every move of F,
   * which cuts the new F off from its ancestors.
   */
  boolean anyAboveFinalized(LiveBlock block, Predicate<Claim> such) {
    for (LiveBlock each = block; !each.isFinalized(); each = each.parent()) {
      if (read(each).inBlock.stream().anyMatch(such)) {
        return true;
      }
    }
    return false;
  }

  /** G13: F has moved by blocks that count these. Gives what its chain now counts. */
  List<Claim> settle(List<Claim> passed) {
    settled = settled.then(passed);
    readAgain();
    return settled.inChain;
  }

  /** G13: the reader has more to say of some block. */
  void readAgain() {
    readings.clear();
  }

  void forgetAll() {
    settled = Reading.NOTHING;
    readAgain();
  }

  private Reading read(LiveBlock block) {
    if (readings.get(block) instanceof Reading done) {
      return done;
    }
    Deque<LiveBlock> unread = new ArrayDeque<>(1);
    LiveBlock known = block;
    while (!known.isFinalized() && !readings.containsKey(known)) {
      unread.push(known);
      known = known.parent();
    }
    Reading reading = readings.getOrDefault(known, settled);
    for (LiveBlock next : unread) {
      reading = reading.then(reader.apply(next.header));
      readings.put(next, reading);
    }
    return reading;
  }
}
