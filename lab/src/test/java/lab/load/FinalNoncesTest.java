package lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import org.junit.jupiter.api.Test;

class FinalNoncesTest {
  private static final SigningKey SENDER = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
  private static final Era IMMORTAL = Era.immortal(Hash.ZERO);

  private final FinalNonces nonces = new FinalNonces();

  @Test
  void neitherABeatenRivalNorOneBehindAGapIsNextInLine() {
    Transaction report = Transaction.ofContent(new byte[] {4, 8, 0});
    finalizeBlock(1, report, signed(IMMORTAL, 0, 0));

    assertThat(nonces.isNextInLine(signed(IMMORTAL, 0, 7))).isFalse();
    assertThat(nonces.isNextInLine(signed(IMMORTAL, 1, 0))).isTrue();
    assertThat(nonces.isNextInLine(signed(IMMORTAL, 2, 0))).isFalse();
  }

  @Test
  void aMortalOneIsNextInLineUntilItsLastBlockIsFinal() {
    Transaction payment = signed(Era.mortal(new BlockId(Hash.ZERO, 1), 4), 0, 0);
    nonces.expires(payment, 4);

    finalizeBlock(3);
    assertThat(nonces.isNextInLine(payment)).isTrue();
    finalizeBlock(4);
    assertThat(nonces.isNextInLine(payment)).isFalse();
  }

  private void finalizeBlock(long number, Transaction... body) {
    nonces.add(new FinalizedBlocks.Found("node", Hash.ZERO, number, List.of(body)));
  }

  private static Transaction signed(Era era, long nonce, long tip) {
    return new Draft(Hash.ZERO, era, nonce, tip, new Call.Compute(0, 0, 0, 0, 0)).sign(SENDER);
  }
}
