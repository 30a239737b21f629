package kestrel.engine.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import org.junit.jupiter.api.Test;

/** N13: how large a block may be in an overload. The chain's limit is 2,000, and U is one slot. */
class BlockLimitTest {
  private static final int MOST = 2000;

  private final ChainParams params = ChainParams.preset(0, 6000);
  private final BlockLimit limit = new BlockLimit(params);
  private Header head =
      Header.genesis(
          params, new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES]))), Hash.ZERO);

  @Test
  void blocksThatCostTheQuorumEverySecondSlotAreCutToALittleOverItsPace() {
    finalize(2, 2000, 2, true, MOST);
    assertThat(limit.transactions()).as("a crash may do as much").isEqualTo(MOST);
    finalize(1, 2000, 2, true, MOST);
    assertThat(limit.transactions()).isEqualTo(1250);

    finalize(1, 1250, 1, false, MOST);
    assertThat(limit.transactions()).as("it rises in small steps").isEqualTo(1407);
    finalize(3, 1250, 1, false, MOST);
    assertThat(limit.transactions()).isEqualTo(MOST);
  }

  @Test
  void finalityThatIsSlowWhateverTheBlocksLimitsNothing() {
    finalize(8, 500, 1, true, MOST);
    assertThat(limit.transactions()).isEqualTo(MOST);
    finalize(12, 1800, 1, true, MOST);
    assertThat(limit.transactions()).isEqualTo(MOST);
  }

  @Test
  void aLoadedNodeGoesLittleBelowWhatIsBeingFinalized() {
    finalize(5, 800, 1, false, 125);
    assertThat(limit.transactions()).isEqualTo(700);
    finalize(5, 0, 1, false, 125);
    assertThat(limit.transactions()).isEqualTo(125);
  }

  private void finalize(int blocks, int size, int slotsEach, boolean isSlow, int affordable) {
    Body body = new Body(Collections.nCopies(size, Transaction.ofContent(new byte[1])));
    for (int i = 0; i < blocks; i++) {
      head =
          new UnsealedHeader(
                  head.hash(),
                  head.number() + 1,
                  Hash.ZERO,
                  Hash.ZERO,
                  head.slot() + slotsEach,
                  0,
                  null)
              .seal(Signature.fromBytes(new byte[Signature.BYTES]));
      limit.stored(new Block(head, body));
      limit.finalized(head, isSlow);
      limit.judge(affordable);
    }
  }
}
