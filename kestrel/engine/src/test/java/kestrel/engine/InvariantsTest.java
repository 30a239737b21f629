package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.vote.Position;
import org.junit.jupiter.api.Test;

class InvariantsTest {
  private static final Position HERE = new Position(1, 7);

  private final Invariants invariants = new Invariants(block(4, 0));

  @Test
  void finalityNeitherGoesBackNorChangesItsMind() {
    invariants.check(block(5, 0), HERE, 5);
    assertThatThrownBy(() -> invariants.check(block(4, 0), HERE, 5)).hasMessageContaining("F went");
    assertThatThrownBy(() -> invariants.check(block(5, 1), HERE, 5)).hasMessageContaining("F went");
  }

  @Test
  void theRoundNeverGoesBackAndTheHeadIsNeverBelowF() {
    invariants.check(block(4, 0), HERE, 4);
    assertThatThrownBy(() -> invariants.check(block(4, 0), new Position(1, 6), 4))
        .hasMessageContaining("the round");
    assertThatThrownBy(() -> invariants.check(block(4, 0), HERE, 3)).hasMessageContaining("head");
  }

  private static BlockId block(int number, int fork) {
    return new BlockId(Hash.of(new byte[] {(byte) number, (byte) fork}), number);
  }
}
