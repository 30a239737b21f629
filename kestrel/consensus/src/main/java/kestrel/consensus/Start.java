package kestrel.consensus;

import java.util.List;
import kestrel.codec.Header;
import org.jspecify.annotations.Nullable;

/**
 * What a process starts from. Headers that were saved are given afterwards, as if they had arrived.
 *
 * @param rounds the last that were persisted; ignored if they belong to an earlier set
 * @param logs those of the keys that may sign, after the signer has applied S10
 * @param startedMillis when the process started, and had locked its logs (S2, S9)
 */
public record Start(
    Header genesis,
    Checkpoint finalized,
    @Nullable SavedRounds rounds,
    List<KeyLog> logs,
    long startedMillis) {

  public static Start atGenesis(Header genesis, List<KeyLog> logs, long startedMillis) {
    return new Start(genesis, Checkpoint.genesis(genesis), null, logs, startedMillis);
  }
}
