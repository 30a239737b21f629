package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Draw;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.Draws;
import kestrel.protocol.stake.Reports;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** X12: the bytes that a node gives the program, and what it reads from the state. */
class StakeTest {
  private static final SigningKey AUTHOR = SigningKey.fromSeed(new byte[32]);
  private static final Hash CHAIN = new Hash(1, 2, 3, 4);
  private static final byte[] RULES = new StakeRules(10, 40).encode();

  @Test
  void rulesAreExactlyTwelveBytes() {
    assertThat(StakeRules.of(RULES)).contains(new StakeRules(10, 40));
    assertThat(StakeRules.of(Arrays.copyOf(RULES, 13))).isEmpty();
    assertThat(StakeRules.of(null)).isEmpty();
  }

  @Test
  void withNoPeriodNothingIsDueAndNoLockOutlastsTheLastSlot() {
    assertThat(new StakeRules(0, 40).isDue(AUTHOR.key(), 0, 1000)).isFalse();
    assertThat(new StakeRules(0, 40).lockEnd(2)).isEqualTo(42);
    assertThat(new StakeRules(0, -1).lockEnd(2)).isEqualTo(1L << 48);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "7, false", "8, true", "44, true"})
  void aDrawRevealsTheSecretOfTheSlotOfTheLastCommitment(int commitmentBytes, boolean reveals) {
    byte[] last = commitmentBytes == 0 ? null : Arrays.copyOf(new byte[] {5}, commitmentBytes);
    byte[] lastKey = new ScaleWriter().ascii(":draw:").key(AUTHOR.key()).toBytes();
    Draws draws =
        new Draws(
            (_, statement) -> Optional.of(AUTHOR.sign(statement.message(CHAIN))), AUTHOR.key());

    Optional<Draw> draw = draws.at(9, key -> Arrays.equals(key, lastKey) ? last : RULES);

    assertThat(draw)
        .contains(new Draw(reveals ? secret(5) : Hash.ZERO, Hash.of(secret(9).toBytes())));
    assertThat(draws.at(9, _ -> null)).isEmpty();
  }

  @Test
  void anAuthorThatGetsNoSecretDoesNotGoOnWithoutADraw() {
    Draws draws = new Draws((_, _) -> Optional.empty(), AUTHOR.key());

    assertThatThrownBy(() -> draws.at(9, _ -> RULES)).isInstanceOf(Draws.NoSecret.class);
  }

  @Test
  void reportsAreLaidOutAsTheProgramReadsThem() {
    Signature signature = AUTHOR.sign(new byte[0]);
    Header one = new UnsealedHeader(CHAIN, 1, CHAIN, CHAIN, 1, 0, null).seal(signature);
    Header other = new UnsealedHeader(CHAIN, 2, CHAIN, CHAIN, 1, 0, null).seal(signature);
    Vote vote =
        new Vote(
            new Ballot(new Position(1, 2), VoteKind.PREVOTE, one.id()), AUTHOR.key(), signature);

    assertThat(new Statement.Presence(new BlockId(Hash.ZERO, 7)).message(CHAIN))
        .isEqualTo(
            new ScaleWriter().ascii("tessera/here").hash(CHAIN).u32(7).hash(Hash.ZERO).toBytes());
    assertThat(
            List.of(
                Reports.presence(AUTHOR.key(), 7, signature),
                Reports.votes(vote, one, vote, other),
                Reports.seals(AUTHOR.key(), one, other)))
        .containsExactly(
            report(0, out -> out.key(AUTHOR.key()).u32(7).signature(signature)),
            report(1, out -> out.put(vote).bytes(one.encode()).put(vote).bytes(other.encode())),
            report(2, out -> out.key(AUTHOR.key()).bytes(one.encode()).bytes(other.encode())));
  }

  private static Transaction report(int kind, UnaryOperator<ScaleWriter> fields) {
    return Transaction.ofContent(fields.apply(new ScaleWriter().u8(4).u8(8).u8(kind)).toBytes());
  }

  private static Hash secret(long slot) {
    byte[] message = new ScaleWriter().ascii("tessera/draw").hash(CHAIN).u64(slot).toBytes();
    return Hash.of(AUTHOR.sign(message).toBytes());
  }
}
