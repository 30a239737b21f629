package kestrel.execution.speculation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import kestrel.execution.host.KnownKey;
import kestrel.sandbox.Abort;
import kestrel.trie.Changes;
import kestrel.trie.Reading;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import org.jspecify.annotations.Nullable;

/**
 * Aborts calls that would wait for the disk, and afterwards fetches what they all wanted together.
 * Nothing that such a call gave may be used before {@link #settle}.
 */
public final class DeferredReads {
  private final ReadCache state;
  private final List<ReadCache.Unfinished> unfinished = new ArrayList<>();
  private final BitSet aborted = new BitSet();

  public DeferredReads(Speculator scout) {
    this.state = scout.state();
  }

  public State forCaller(int caller) {
    return new State() {
      @Override
      public Reading read(byte[] key) {
        KnownKey known = state.approach(key, true, unfinished);
        aborted.set(caller, known == null);
        Abort.unless(known != null);
        return new Reading(requireNonNull(known).value(), known.path());
      }

      @Override
      public @Nullable Subtree top() {
        return state.top();
      }

      @Override
      public State apply(Changes changes) {
        return state.apply(changes);
      }
    };
  }

  /** Gives the callers that were aborted, and so must run again. */
  public BitSet settle() {
    state.finish(unfinished);
    return aborted;
  }
}
