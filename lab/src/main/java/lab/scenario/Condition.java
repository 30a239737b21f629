package lab.scenario;

import org.jspecify.annotations.Nullable;

/**
 * A state of the chain, as a host's own nodes report it. Every part must hold.
 *
 * @param head some node's head has reached this number
 * @param finalized some node has finalized this number
 * @param lag every running node's head is this far above its finalized block
 * @param advanced every running node has finalized this far past where the best was when the wait
 *     began
 */
public record Condition(int head, int finalized, int lag, int advanced) {
  static @Nullable Condition read(Section step, String name) {
    if (!step.has(name)) {
      return null;
    }
    Section in = step.section(name);
    return new Condition(
        in.count("head", 0), in.count("finalized", 0), in.count("lag", 0), in.count("advanced", 0));
  }
}
