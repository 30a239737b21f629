package kestrel.sandbox;

import java.util.ArrayList;
import java.util.List;
import kestrel.sandbox.WasmModule.Instruction;

/**
 * A function's instructions for the {@link Interpreter}, with each branch's target worked out.
 * Blocks leave no step behind, since they cost no fuel and so must take no time.
 */
final class Listing {
  /** Where a branch goes, and what is then on the operand stack. */
  static final class Target {
    final int height;
    final boolean carriesValue;
    int step = UNKNOWN;

    private Target(int height, boolean carriesValue) {
      this.height = height;
      this.carriesValue = carriesValue;
    }
  }

  /** An {@code if} jumps to its target when its condition is zero, and an {@code else} always. */
  record Step(Op op, long operand, int fuel, List<Target> targets) {}

  /** Unless it is an {@code if} that has had no {@code else}, the two are the same. */
  private record Scope(Target label, Target otherwise) {}

  private static final int UNKNOWN = -1;

  private final List<Step> steps = new ArrayList<>();
  private final List<Scope> scopes = new ArrayList<>();

  private Listing() {}

  /** A branch out of the function goes to the step after the last. */
  static Step[] of(WasmModule module, WasmModule.Body body) {
    Listing listing = new Listing();
    listing.open(new Target(0, body.type().result() != null));
    module.read(body, listing::add);
    return listing.steps.toArray(Step[]::new);
  }

  private void add(Instruction instruction) {
    switch (instruction.op()) {
      case BLOCK -> open(labelOf(instruction));
      case LOOP -> open(arriveAt(new Target(instruction.index(), false)));
      case IF -> {
        Target otherwise = new Target(instruction.index(), false);
        scopes.add(new Scope(labelOf(instruction), otherwise));
        step(instruction, List.of(otherwise));
      }
      case ELSE -> {
        step(instruction, List.of(label(0)));
        arriveAt(scopes.getLast().otherwise);
      }
      case END -> {
        Scope closed = scopes.removeLast();
        arriveAt(closed.label);
        arriveAt(closed.otherwise);
      }
      case BR, BR_IF -> step(instruction, List.of(label(instruction.index())));
      case BR_TABLE -> step(instruction, instruction.labels().stream().map(this::label).toList());
      case RETURN -> step(instruction, List.of(scopes.getFirst().label));
      default -> step(instruction, List.of());
    }
  }

  private void open(Target label) {
    scopes.add(new Scope(label, label));
  }

  /** A target keeps the first place that it is given. */
  private Target arriveAt(Target target) {
    if (target.step == UNKNOWN) {
      target.step = steps.size();
    }
    return target;
  }

  private void step(Instruction instruction, List<Target> targets) {
    steps.add(new Step(instruction.op(), instruction.operand(), instruction.op().fuel(), targets));
  }

  private Target label(int depth) {
    return scopes.get(scopes.size() - 1 - depth).label;
  }

  private static Target labelOf(Instruction block) {
    return new Target(block.index(), block.result() != null);
  }
}
