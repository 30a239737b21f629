package kestrel.statesync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.store.api.FinalHeader;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** N11: what a joining node believes of the chain's sets. */
class ValidatorSetProofTest {
  private static final SigningKey FIRST = SigningKey.fromSeed(Hash.of(new byte[1]).toBytes());
  private static final SigningKey SECOND = SigningKey.fromSeed(Hash.of(new byte[2]).toBytes());
  private static final ValidatorSet NEXT = new ValidatorSet(List.of(SECOND.key()));
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000), new ValidatorSet(List.of(FIRST.key())), State.EMPTY_ROOT);
  private static final long SET_ID = Position.first(GENESIS.hash()).setId();
  private static final Hash OURS = GENESIS.hash();
  private static final Hash FOREIGN = new Hash(1, 2, 3, 4);
  private static final Header CHANGE = header(Hash.ZERO, 10, OURS, NEXT);

  private final Deque<List<Justifications.Item>> answers = new ArrayDeque<>();
  private final List<Long> setsAskedFor = new ArrayList<>();
  private final List<String> blames = new ArrayList<>();
  private final ValidatorSetProof proof =
      new ValidatorSetProof(OURS, this::answer, Checkpoint.genesis(GENESIS));

  static Stream<Named<Justifications.Item>> forgeries() {
    Header block = header(Hash.ZERO, 20, OURS, null);
    Header foreignChild = header(block.hash(), 21, FOREIGN, null);
    Justification ofChild = justified(foreignChild, SECOND, 1).justification();
    return Stream.of(
        named("by the set that has ended", justified(block, FIRST, 1)),
        named("under the id of the set that has ended", justified(block, SECOND, 0)),
        named(
            "of another block",
            new Justifications.Item(
                header(FOREIGN, 20, OURS, NEXT), justified(block, SECOND, 1).justification())),
        named(
            "of a block that names another chain",
            justified(header(Hash.ZERO, 20, FOREIGN, null), SECOND, 1)),
        named(
            "of a block that names no chain",
            justified(header(Hash.ZERO, 20, null, null), SECOND, 1)),
        named(
            "by votes for another chain's block",
            new Justifications.Item(
                block,
                new Justification(1, block.id(), ofChild.precommits(), List.of(foreignChild)))));
  }

  @ParameterizedTest
  @MethodSource("forgeries")
  void aFalseJustificationIsBlamedAndEndsItsAnswer(Justifications.Item forgery)
      throws InterruptedException {
    Header later = header(Hash.ZERO, 30, OURS, null);
    answers.add(List.of(justified(CHANGE, FIRST, 0), forgery, justified(later, SECOND, 1)));

    proof.extend();

    assertThat(proof.last().header()).isEqualTo(CHANGE);
    assertThat(blames).hasSize(1);
  }

  @Test
  void theFirstBlockToNameAChainMustNameThisOne() throws InterruptedException {
    answers.add(List.of(justified(header(Hash.ZERO, 5, FOREIGN, null), FIRST, 0)));

    proof.extend();

    assertThat(proof.proven()).isEmpty();
  }

  @Test
  void itKeepsEachChangeBlockAndTheLatestOtherAndOutwaitsPeersThatAreBehind()
      throws InterruptedException {
    Justifications.Item early = justified(header(Hash.ZERO, 5, null, null), FIRST, 0);
    Justifications.Item change = justified(CHANGE, FIRST, 0);
    Justifications.Item latest = justified(header(Hash.ZERO, 30, OURS, null), SECOND, 1);
    answers.addAll(
        List.of(
            List.of(early),
            List.of(early),
            List.of(),
            List.of(change),
            List.of(change),
            List.of(),
            List.of(),
            List.of(latest)));

    proof.extend();

    assertThat(proof.proven())
        .containsExactly(
            new FinalHeader(CHANGE, change.justification(), SET_ID + 1),
            new FinalHeader(latest.header(), latest.justification(), SET_ID + 1));
    assertThat(setsAskedFor).containsExactly(0L, 0L, 0L, 0L, 1L, 1L, 1L, 1L);
    assertThat(blames).isEmpty();
  }

  @Test
  void aCheckpointIsTheBlockWithItsHashAndNoOtherThatAPeerShows() throws InterruptedException {
    Header impostor = header(FOREIGN, 10, OURS, new ValidatorSet(List.of(FIRST.key())));
    answers.add(List.of(justified(impostor, FIRST, 6), justified(CHANGE, FIRST, 6)));
    // Above, it ends the set after the one that was asked for.
    answers.add(List.of(justified(CHANGE, FIRST, 6)));

    proof.trust(SET_ID + 7, CHANGE.hash());
    proof.trust(SET_ID + 7, CHANGE.hash());

    assertThat(proof.last()).isEqualTo(new Checkpoint(CHANGE, SET_ID + 7, NEXT));
    assertThat(setsAskedFor).containsExactly(6L, 6L);
  }

  @Test
  void aBlockThatAnnouncesNoSetIsNoCheckpointSoTheNodeWaits() {
    Header plain = header(Hash.ZERO, 10, OURS, null);
    answers.add(List.of(justified(plain, FIRST, 0)));
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> proof.trust(SET_ID + 1, plain.hash()))
        .isInstanceOf(InterruptedException.class);
    assertThat(proof.proven()).isEmpty();
  }

  @Test
  void aCheckpointWhoseSetIsOffByOneIsRefusedInTheEnd() {
    Header earlier = header(Hash.ZERO, 5, OURS, NEXT);
    Header later = header(Hash.ZERO, 30, OURS, null);
    ValidatorSetProof tooLow = shownInTurn(Collections.nCopies(100, earlier));
    ValidatorSetProof tooHigh = shownInTurn(Collections.nCopies(100, later));

    assertThatThrownBy(() -> tooLow.trust(SET_ID + 1, CHANGE.hash(), Duration.ZERO))
        .isInstanceOf(OperatorError.class)
        .hasMessageContaining("Check the checkpoint's number");
    assertThatThrownBy(() -> tooHigh.trust(SET_ID + 3, CHANGE.hash(), Duration.ZERO))
        .isInstanceOf(OperatorError.class);
  }

  @Test
  void peersThatAreBehindOrLieDoNotHaveASoundCheckpointRefused() throws InterruptedException {
    List<Header> shown = new ArrayList<>(Collections.nCopies(23, header(FOREIGN, 5, OURS, NEXT)));
    shown.add(CHANGE);
    ValidatorSetProof patient = shownInTurn(shown);

    patient.trust(SET_ID + 1, CHANGE.hash(), Duration.ZERO);

    assertThat(patient.last().header()).isEqualTo(CHANGE);
  }

  @Test
  void aJoinedPeerShowsTheCheckpointThoughTheHeaderIsNeverItsTurn() throws InterruptedException {
    Blocks header = new Blocks(1, List.of(new Blocks.Item(CHANGE, null, null)));
    SyncPeers joined =
        withId ->
            new SyncPeers.Reply(
                withId.apply(1) instanceof GetBlocks ? header : withId.apply(1).emptyAnswer(),
                blames::add);
    Status status = new Status(CHANGE.id(), CHANGE.id(), new Position(SET_ID + 1, 0));
    SyncPeers inTurn =
        new SyncPeers() {
          @Override
          public Reply ask(LongFunction<Request> withId) {
            return new Reply(withId.apply(1).emptyAnswer(), blames::add);
          }

          @Override
          public List<Peer> peers() {
            return List.of(new Peer("joined", true, status, joined));
          }
        };
    ValidatorSetProof patient = new ValidatorSetProof(OURS, inTurn, Checkpoint.genesis(GENESIS));

    patient.trust(SET_ID + 1, CHANGE.hash(), Duration.ZERO);

    assertThat(patient.last().header()).isEqualTo(CHANGE);
  }

  /** Each answer has the next of these as the end of the set that was asked for. */
  private ValidatorSetProof shownInTurn(List<Header> headers) {
    Iterator<Header> left = headers.iterator();
    SyncPeers peers =
        _ ->
            new SyncPeers.Reply(
                new Justifications(1, List.of(justified(left.next(), FIRST, 0))), blames::add);
    return new ValidatorSetProof(OURS, peers, Checkpoint.genesis(GENESIS));
  }

  private SyncPeers.Reply answer(LongFunction<Request> withId) {
    setsAskedFor.add(((GetJustifications) withId.apply(1)).setId() - SET_ID);
    assertThat(setsAskedFor).hasSizeLessThan(20);
    return new SyncPeers.Reply(
        new Justifications(1, answers.isEmpty() ? List.of() : answers.remove()), blames::add);
  }

  private static Justifications.Item justified(Header header, SigningKey voter, long changes) {
    return StateSyncTest.justified(header, voter, SET_ID + changes);
  }

  private static Header header(
      Hash parent, long number, @Nullable Hash chain, @Nullable ValidatorSet announcement) {
    return new UnsealedHeader(parent, number, Hash.ZERO, Hash.ZERO, number, 0, announcement)
        .with(null, chain == null ? null : new ScheduleSeed(chain, Hash.ZERO))
        .seal(FIRST.sign(new byte[0]));
  }
}
