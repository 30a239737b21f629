package kestrel.consensus;

import java.util.List;
import kestrel.codec.Challenge;
import kestrel.codec.Header;
import org.jspecify.annotations.Nullable;

/**
 * What a process starts from. Headers that were saved are given afterwards, as if they had arrived.
 *
 * @param rounds the last that were persisted; ignored if they belong to an earlier set
 * @param logs those of the keys that may sign, after the signer has applied S10
 * @param startedMillis the wall clock as the process starts, which is also where its timer starts
 * @param challenge random, and drawn after the logs were locked (S2)
 * @param launch whether the operator has said that this start launches a new network (S2)
 */
public record Start(
    Header genesis,
    Checkpoint finalized,
    @Nullable SavedRounds rounds,
    List<KeyLog> logs,
    long startedMillis,
    Challenge challenge,
    boolean launch) {

  /** A launch, for simulations and tests: its challenge is no secret. */
  public static Start atGenesis(Header genesis, List<KeyLog> logs, long startedMillis) {
    return new Start(
        genesis, Checkpoint.genesis(genesis), null, logs, startedMillis, new Challenge(1, 1), true);
  }
}
