package lab.scenario;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something done to some nodes, in one or more turns. The first turn comes {@code at} after the
 * steps in {@code after} have ended, or after slot 0; each waits for {@code when}. A turn that
 * {@code lasts} is undone once its length has passed and {@code until} holds.
 *
 * @param aftermathMillis how long after each turn still counts toward the step's figures
 * @param external whether someone else does it, so that the lab only records it
 * @param options the step's table, from which its action reads the rest
 */
public record Step(
    String name,
    String action,
    Target target,
    List<String> after,
    Span at,
    @Nullable Condition when,
    boolean lasts,
    Span length,
    @Nullable Condition until,
    int times,
    Span gap,
    long aftermathMillis,
    boolean external,
    Section options) {

  static Step read(String name, Section in) {
    return new Step(
        name,
        in.text("action", ""),
        Target.read(in.section("target")),
        in.texts("after"),
        in.span("at", "0 s"),
        Condition.read(in, "when"),
        in.has("for") || in.has("until"),
        in.span("for", "0 s"),
        Condition.read(in, "until"),
        in.count("times", 1),
        in.span("gap", "0 s"),
        in.millis("aftermath", "0 s"),
        in.flag("external", false),
        in);
  }
}
