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
  }

  private final Function<Header, List<Claim>> reader;

  /** An entry goes when the tree lets its block go. */
  private final Map<LiveBlock, Reading> readings = new WeakHashMap<>();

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

  private Reading read(LiveBlock block) {
    Deque<LiveBlock> unread = new ArrayDeque<>(1);
    LiveBlock known = block;
    while (!known.isFinalized() && !readings.containsKey(known)) {
      unread.push(known);
      known = known.parent();
    }
    Reading reading = readings.getOrDefault(known, Reading.NOTHING);
    for (LiveBlock next : unread) {
      List<Claim> inBlock = reader.apply(next.header);
      List<Claim> inChain =
          inBlock.isEmpty()
              ? reading.inChain
              : Claim.greatestOfEachRun(
                  Stream.concat(reading.inChain.stream(), inBlock.stream()).toList());
      reading = new Reading(inBlock, inChain);
      readings.put(next, reading);
    }
    return reading;
  }
}
