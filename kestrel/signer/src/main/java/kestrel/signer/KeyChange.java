package kestrel.signer;

import java.util.List;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** What an operator asks of the keys of a process that is running (S11.1). */
public sealed interface KeyChange {
  /** A key that was exported from here stays so, unless the history has it. */
  record Add(List<byte[]> seeds, @Nullable SigningHistory history) implements KeyChange {}

  /** Keys that were made a moment ago, and so get trusted logs (S1). */
  record Generate(List<byte[]> seeds) implements KeyChange {}

  record Export(List<Key> keys, String purpose) implements KeyChange {
    public Export(List<Key> keys) {
      this(keys, KeyMoves.Move.PLAIN);
    }
  }

  /** It changes nothing, and names the keys that may sign. */
  record Look() implements KeyChange {}

  /**
   * @param come the keys that start anew, with logs that consensus has not seen
   * @param history of the keys that the change named
   * @param warnings what the operator should hear of
   */
  record Result(List<Key> come, List<Key> gone, SigningHistory history, List<String> warnings) {}
}
