package lab.diff;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a run has been through, by count. Names read "group: what happened". */
final class Coverage {
  static final String CHAIN_TRANSACTIONS = "chain: transactions";
  static final String HOT_PROGRAMS = "programs: hot";
  static final String STACK_PROGRAMS = "programs: stack";
  static final String TRANSACTIONS = "executed: transactions";
  static final String BLOCKS = "executed: valid blocks";

  private final SortedMap<String, Long> counts;

  Coverage(Map<String, Long> counts) {
    this.counts = new TreeMap<>(counts);
  }

  void count(String name) {
    add(name, 1);
  }

  void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  void atLeast(String name, long amount) {
    counts.merge(name, amount, Math::max);
  }

  long get(String name) {
    return counts.getOrDefault(name, 0L);
  }

  SortedMap<String, Long> counts() {
    return new TreeMap<>(counts);
  }
}
