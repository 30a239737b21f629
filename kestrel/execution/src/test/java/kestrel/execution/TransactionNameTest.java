package kestrel.execution;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** X7, on a chain whose program cannot name a transaction. */
class TransactionNameTest {
  private static final Key SENDER = Key.fromHex("0x" + "ab".repeat(32));
  private static final String SIGNED = "0x8400" + "ab".repeat(32) + "01".repeat(65);

  @Test
  void theNonceAndTipFollowAnEraOfEitherLength() {
    assertThat(nameOf(SIGNED + "00" + "1c" + "00" + "0500"))
        .isEqualTo(new TransactionName(SENDER, 7, 0));
    assertThat(nameOf(SIGNED + "4500" + "c2450400" + "0b000000000001" + "0500"))
        .isEqualTo(new TransactionName(SENDER, 70_000, 1L << 40));
  }

  @Test
  void whatIsUnsignedOrCutShortOrTipsBeyond64BitsHasNoName() {
    assertThat(nameOf("0x040800")).isNull();
    assertThat(nameOf(SIGNED + "0000")).isNull();
    assertThat(nameOf(SIGNED + "0000" + "17" + "01".repeat(9))).isNull();
  }

  private static @Nullable TransactionName nameOf(String content) {
    return TransactionName.inUsualLayout(Transaction.ofContent(Hex.decode(content)));
  }
}
