package kestrel.sandbox;

import java.util.ArrayList;
import java.util.List;

/**
 * One thread's arrays for the locals of split functions ({@link MethodSplitter}), by depth. They
 * are used again, and not cleared, since a call's fuel does not pay for its operands' room.
 */
final class SharedLocals {
  private final List<long[]> arrays = new ArrayList<>();

  /** At least this long, and holding whatever earlier calls left. */
  long[] at(int depth, int length) {
    if (depth == arrays.size()) {
      arrays.add(new long[length]);
    } else if (arrays.get(depth).length < length) {
      arrays.set(depth, new long[length]);
    }
    return arrays.get(depth);
  }
}
