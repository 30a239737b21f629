package kestrel.node.run;

import java.util.List;
import java.util.SplittableRandom;
import kestrel.codec.Challenge;
import kestrel.codec.Header;
import kestrel.codec.Params;
import kestrel.codec.ValidatorSet;
import kestrel.consensus.Checkpoint;
import kestrel.consensus.Engine;
import kestrel.consensus.Start;
import kestrel.consensus.net.NetworkSettings;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;

/** Engines of a chain with very short slots. */
final class Engines {
  private static final Key KEY = Key.fromBytes(new byte[Key.BYTES]);

  private Engines() {}

  /** With no key and no boot node. */
  static Engine alone() {
    Header genesis =
        Header.genesis(Params.preset(0, 60), new ValidatorSet(List.of(KEY)), Hash.ZERO);
    return at(genesis, Checkpoint.genesis(genesis));
  }

  static Engine at(Header genesis, Checkpoint finalized) {
    NetworkSettings settings =
        new NetworkSettings(KEY, "test", null, List.of(), List.of(), 8, 2, true, false);
    return new Engine(
        new Start(genesis, finalized, null, List.of(), 0, new Challenge(1, 1), false),
        settings,
        new SplittableRandom(1));
  }
}
