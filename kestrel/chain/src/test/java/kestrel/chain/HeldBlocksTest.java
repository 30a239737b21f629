package kestrel.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import org.junit.jupiter.api.Test;

class HeldBlocksTest {
  private final List<Block> chain =
      Stream.iterate(SmallChain.GENESIS, each -> SmallChain.child(each, each.slot() + 1, null))
          .limit(6)
          .map(header -> new Block(header, Body.EMPTY))
          .toList();

  @Test
  void theOldestMakeRoomHoweverOftenTheyWereRead() {
    HeldBlocks held = new HeldBlocks(2500);
    for (Block block : chain) {
      held.add(block);
      held.get(chain.getFirst().hash());
    }
    assertThat(chain)
        .filteredOn(each -> held.get(each.hash()) != null)
        .isEqualTo(chain.subList(4, 6));
  }

  @Test
  void aChainOfDescendantsEndsAtItsLimitOrAGap() {
    HeldBlocks held = new HeldBlocks(1 << 20);
    chain.forEach(held::add);
    assertThat(held.after(chain.getFirst().hash(), 3)).isEqualTo(chain.subList(1, 4));
    held.remove(chain.get(3).hash());
    assertThat(held.after(chain.getFirst().hash(), 9)).isEqualTo(chain.subList(1, 3));
    held.dropUpTo(1);
    assertThat(held.after(chain.getFirst().hash(), 9)).isEmpty();
  }
}
