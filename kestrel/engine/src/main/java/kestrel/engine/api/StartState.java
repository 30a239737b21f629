package kestrel.engine.api;

import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import org.jspecify.annotations.Nullable;

/**
 * What a process starts from. Headers that were saved are given afterwards, as if they had arrived.
 *
 * @param rounds the last that were saved, which may be far ahead of a chain that was lost (S3.2)
 * @param logs those of the keys that may sign, after the signer has applied S10
 * @param claimSecrets one for each log (S13)
 * @param startedMillis the wall clock as the process starts, which is also where its timer starts
 * @param challenge random, and drawn after the logs were locked (S2)
 * @param launch whether the operator has said that this start launches a new network (S2)
 */
public record StartState(
    Header genesis,
    Checkpoint finalized,
    FinalityProof proof,
    @Nullable SavedRounds rounds,
    List<SigningLog> logs,
    Map<Key, ClaimSecret> claimSecrets,
    long startedMillis,
    Challenge challenge,
    boolean launch) {

  /** A launch, for simulations and tests: its challenge is no secret. */
  public static StartState atGenesis(
      Header genesis,
      List<SigningLog> logs,
      Map<Key, ClaimSecret> claimSecrets,
      long startedMillis) {
    return new StartState(
        genesis,
        Checkpoint.genesis(genesis),
        FinalityProof.GENESIS,
        null,
        logs,
        claimSecrets,
        startedMillis,
        new Challenge(1, 1),
        true);
  }
}
