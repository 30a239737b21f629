package lab.sim;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one run went.
 *
 * @param broken the promise that was broken, or null
 * @param digest of every effect and its time: equal digests mean an exact replay
 * @param recoveryMillis from healing until every sound node had finalized a later block
 * @param counts what happened, by name, so that a fault that never fires is noticed
 */
public record Outcome(
    long run,
    @Nullable String broken,
    String detail,
    long digest,
    long slotMillis,
    long recoveryMillis,
    Map<String, Long> counts) {}
