package kestrel.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Picks one of many ways on by an {@code int}. The JIT tries a switch's cases one by one, and gives
 * up on a method with thousands of calls, so this halves them, in two levels of methods.
 */
final class Search {
  /**
   * @param from the least key that goes this way, if there is a way before it
   */
  record Way(int from, Consumer<CodeBuilder> emit) {}

  private static final int WAYS_PER_METHOD = 64;

  private Search() {}

  /**
   * The ways themselves if they are few, and otherwise one for each group of them.
   *
   * @param method defines a method for a group, and gives the code that calls it
   */
  static List<Way> grouped(List<Way> ways, Function<List<Way>, Consumer<CodeBuilder>> method) {
    return ways.size() <= WAYS_PER_METHOD
        ? ways
        : ways.stream()
            .gather(Gatherers.windowFixed(WAYS_PER_METHOD))
            .map(group -> new Way(group.getFirst().from, method.apply(group)))
            .toList();
  }

  /** The ways ascend, there is at least one, and none falls through. */
  static void emit(CodeBuilder code, int keySlot, List<Way> ways) {
    if (ways.size() == 1) {
      ways.getFirst().emit.accept(code);
      return;
    }
    int middle = ways.size() / 2;
    Label upper = code.newLabel();
    code.iload(keySlot).loadConstant(ways.get(middle).from).if_icmpge(upper);
    emit(code, keySlot, ways.subList(0, middle));
    emit(code.labelBinding(upper), keySlot, ways.subList(middle, ways.size()));
  }
}
