package kestrel.node;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.StartState;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;

/** Engines of a chain with very short slots. */
public final class Engines {
  private static final Key KEY = Key.fromBytes(new byte[Key.BYTES]);

  private Engines() {}

  /** With no key and no boot node. */
  public static Engine alone() {
    Header genesis =
        Header.genesis(ChainParams.preset(0, 60), new ValidatorSet(List.of(KEY)), Hash.ZERO);
    return at(genesis, Checkpoint.genesis(genesis));
  }

  public static Engine at(Header genesis, Checkpoint finalized) {
    NetworkSettings settings =
        new NetworkSettings(KEY, "test", null, List.of(), List.of(), 8, 2, true, false);
    return new Engine(
        new StartState(
            genesis,
            finalized,
            FinalityProof.GENESIS,
            null,
            List.of(),
            Map.of(),
            0,
            new Challenge(1, 1),
            false),
        settings,
        new SplittableRandom(1));
  }
}
