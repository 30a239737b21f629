package kestrel.statesync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Scribe;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.WitnessAnswer;
import kestrel.store.api.FinalHeader;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two chains part after block 1. The pivot is block 600 of the first, so headers come in pages. */
class PeerComparisonTest {
  private static final SigningKey MEMBER = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
  private static final State STATE =
      State.of(List.of(new KeyValue(ProgramCache.CODE, Scribe.program())));
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000), new ValidatorSet(List.of(MEMBER.key())), STATE.root());
  private static final Position FIRST = Position.first(GENESIS.hash());
  private static final int PIVOT = 600;

  private static final BlockExecutor EXECUTOR = new BlockExecutor(new ExecutionOptions(1, true));

  private List<Header> ours = chain(0, 0);
  private final List<Header> theirs = chain(1, 0);
  private UnaryOperator<Answer> network = answer -> answer;
  private Function<Witness, @Nullable Witness> witnesses = witness -> witness;

  @ParameterizedTest
  @ValueSource(ints = {2, PIVOT, PIVOT + 50})
  void aPeerThatProvesAnotherChainStopsTheJoin(int finalized) {
    assertThatThrownBy(() -> compareWith(peer(theirs, finalized, MEMBER)))
        .hasMessageContaining("finalized two chains");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, PIVOT, PIVOT + 50})
  void neitherAPeerOnTheSameChainNorAStrangersForgeryDoes(int finalized) {
    SigningKey stranger = SigningKey.fromSeed(GENESIS.hash().toBytes());
    assertThatCode(() -> compareWith(peer(ours, finalized, MEMBER))).doesNotThrowAnyException();
    assertThatCode(() -> compareWith(peer(theirs, finalized, stranger))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "10, 10, 10, true, false",
    "10, 10, 11, true, true",
    "10, 10, 11, false, false",
    "10, 10, 42, true, true",
    "10, 10, 43, true, false",
    "10, 99, 99, true, false",
    "10, 99, 100, true, true",
    "10, 650, 600, true, true",
    "599, 599, 600, true, true",
    "599, 650, 601, true, false"
  })
  void anInvalidBlockJustAboveWhereAKestrelStandsStopsTheJoin(
      int finalized, int head, int invalid, boolean isKestrel, boolean stops) {
    ours = chain(0, invalid);
    Status status = new Status(ours.get(head).id(), ours.get(finalized).id(), FIRST);
    SyncPeers source = peer(ours, finalized, MEMBER).source();

    Throwable refusal =
        catchThrowable(() -> compareWith(new SyncPeers.Peer("peer:1", isKestrel, status, source)));

    assertThat(String.valueOf(refusal))
        .matches(stops ? ".*finalized #" + invalid + " .*rejects.*" : "null");
  }

  static Stream<Named<UnaryOperator<Witness>>> falseWitnesses() {
    Header otherGenesis =
        Header.genesis(
            ChainParams.preset(1, 6000), new ValidatorSet(List.of(MEMBER.key())), STATE.root());
    List<Header> rival = chain(1, 11);
    Key stranger = Key.fromBytes(new byte[Key.BYTES]);
    return Stream.of(
        named(
            "of another chain",
            w -> new Witness(otherGenesis, w.parent(), w.block(), w.author(), w.nodes())),
        named("of another block", _ -> witness(rival, rival.get(11).hash())),
        named(
            "by another author",
            w -> new Witness(GENESIS, w.parent(), w.block(), stranger, w.nodes())),
        named(
            "with no state",
            w -> new Witness(GENESIS, w.parent(), w.block(), w.author(), List.of())));
  }

  @ParameterizedTest
  @MethodSource("falseWitnesses")
  void aFalseWitnessProvesNothingAndItsSenderIsAskedForNoMore(UnaryOperator<Witness> lie)
      throws InterruptedException {
    ours = chain(0, 11);
    List<Witness> served = new ArrayList<>();
    witnesses =
        truth -> {
          served.add(truth);
          return lie.apply(truth);
        };

    compareWith(peer(ours, 10, MEMBER));

    assertThat(served).hasSize(1);
  }

  @Test
  void headersThatDoNotLeadToThePivotAreNotTakenForItsChain() {
    Blocks rivals =
        blocks(
            theirs,
            new GetBlocks(1, new GetBlocks.DownFrom(theirs.get(PIVOT - 1).hash()), 20, false));
    AtomicInteger turn = new AtomicInteger();
    network = truth -> turn.incrementAndGet() % 20 == 0 ? truth : rivals;
    assertThatThrownBy(() -> compareWith(peer(theirs, 2, MEMBER)))
        .hasMessageContaining("finalized two chains");

    network = _ -> rivals;
    assertThatCode(() -> compareWith(peer(ours, PIVOT - 5, MEMBER))).doesNotThrowAnyException();
  }

  @Test
  void aPeerThatNamesAnotherChainButProvesOursStopsNothing() {
    Status status = new Status(theirs.get(9).id(), theirs.get(9).id(), FIRST);

    for (int proved : List.of(9, PIVOT + 50)) {
      SyncPeers source = peer(ours, proved, MEMBER).source();
      assertThatCode(() -> compareWith(new SyncPeers.Peer("peer:1", true, status, source)))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aKestrelThatHasNoWitnessStopsNothing() {
    ours = chain(0, 11);
    witnesses = _ -> null;

    assertThatCode(() -> compareWith(peer(ours, 10, MEMBER))).doesNotThrowAnyException();
  }

  @Test
  void anAssertionWithNoProofOrNoHeadersBehindItStopsNothing() {
    SyncPeers.Peer rival = peer(theirs, PIVOT + 50, MEMBER);
    for (Class<?> withheld : List.of(GetJustifications.class, GetBlocks.DownFrom.class)) {
      SyncPeers source =
          withId -> {
            Request request = withId.apply(1);
            boolean withholds =
                withheld.isInstance(request instanceof GetBlocks get ? get.start() : request);
            return withholds
                ? new SyncPeers.Reply(request.emptyAnswer(), _ -> {})
                : rival.source().ask(withId);
          };

      assertThatCode(() -> compareWith(new SyncPeers.Peer("peer:1", true, rival.status(), source)))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void validBlocksThatTwoPeersShareDoNotEndTheSecondOnesTurn() {
    ours = chain(0, 60);
    Status belowIt = new Status(ours.get(40).id(), ours.get(40).id(), FIRST);
    SyncPeers forgetful = peer(ours, 40, MEMBER).source();
    SyncPeers.Peer upper =
        new SyncPeers.Peer(
            "upper:1",
            true,
            belowIt,
            withId ->
                withId.apply(1) instanceof GetWitness get && get.block().equals(ours.get(60).hash())
                    ? new SyncPeers.Reply(get.emptyAnswer(), _ -> {})
                    : forgetful.ask(withId));

    assertThatThrownBy(() -> compareWith(peer(ours, 35, MEMBER), upper))
        .hasMessageContaining("finalized #60");
  }

  @Test
  void anAssertionThatProvesNothingHasNoHeadersFetched() throws InterruptedException {
    SigningKey stranger = SigningKey.fromSeed(GENESIS.hash().toBytes());
    AtomicInteger answers = new AtomicInteger();
    network =
        answer -> {
          answers.incrementAndGet();
          return answer;
        };

    compareWith(peer(theirs, PIVOT + 50, stranger));

    assertThat(answers).hasValue(0);
  }

  @Test
  void aReplayExecutesEveryBlockOrSaysThatItCouldNot() throws InterruptedException {
    ours = chain(0, 21);
    SyncPeers.Peer peer = peer(ours, PIVOT, MEMBER);

    assertThat(comparison(peer).replay(ours.get(20))).isTrue();
    assertThatThrownBy(() -> comparison(peer).replay(ours.get(100)))
        .hasMessageContainingAll("finalized #21", "rejects");
    witnesses = witness -> witness.block().header().number() == 7 ? null : witness;
    assertThat(comparison(peer).replay(ours.get(20))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {PIVOT, PIVOT + 50})
  void onlyANamedKestrelVouchesForAStateUnlessTheOperatorSaysSo(int finalized)
      throws InterruptedException {
    SyncPeers.Peer kestrel = peer(ours, finalized, MEMBER);
    SyncPeers.Peer other = new SyncPeers.Peer("other:1", false, kestrel.status(), kestrel.source());

    assertThat(vouch(false, other, kestrel)).isTrue();
    assertThat(vouch(false, other, peer(ours, 10, MEMBER))).isFalse();
    assertThat(vouch(true, other)).isTrue();
  }

  @Test
  void aChainThatNoNamedPeerHasFinalizedIsNeverJoined() {
    assertThatThrownBy(() ->
            vouch(
                true,
                peer(theirs, PIVOT, MEMBER),
                peer(theirs, PIVOT + 50, MEMBER),
                peer(ours, PIVOT - 1, MEMBER)))
        .hasMessageContaining("none of network.boot_nodes");
  }

  private boolean vouch(boolean trustsAnyClient, SyncPeers.Peer... named)
      throws InterruptedException {
    return new NamedPeers(() -> List.of(named), trustsAnyClient, Duration.ZERO)
        .vouchesFor(ours.get(PIVOT));
  }

  private void compareWith(SyncPeers.Peer... peers) throws InterruptedException {
    comparison(peers).check(List.of(new FinalHeader(ours.get(PIVOT), null, FIRST.setId())));
  }

  private PeerComparison comparison(SyncPeers.Peer... peers) {
    return new PeerComparison(GENESIS, all(peers), Checkpoint.genesis(GENESIS), Substitutes.NONE);
  }

  private SyncPeers all(SyncPeers.Peer... peers) {
    SyncPeers honest = peer(ours, PIVOT, MEMBER).source();
    return new SyncPeers() {
      @Override
      public Reply ask(LongFunction<Request> withId) throws InterruptedException {
        return new Reply(network.apply(honest.ask(withId).answer()), _ -> {});
      }

      @Override
      public List<Peer> peers() {
        return List.of(peers);
      }
    };
  }

  private SyncPeers.Peer peer(List<Header> chain, int finalized, SigningKey voter) {
    Header last = chain.get(finalized);
    byte[] ballot = new Ballot(FIRST, VoteKind.PRECOMMIT, last.id()).encode();
    var precommit = new Justification.Precommit(last.id(), voter.sign(ballot), voter.key());
    var proof = new Justification(1, last.id(), List.of(precommit), List.of());
    SyncPeers source =
        withId -> {
          Answer answer =
              switch (withId.apply(1)) {
                case GetJustifications _ ->
                    new Justifications(1, List.of(new Justifications.Item(last, proof)));
                case GetBlocks get -> blocks(chain, get);
                case GetWitness get ->
                    new WitnessAnswer(1, witnesses.apply(witness(chain, get.block())));
                case Request other -> other.emptyAnswer();
              };
          return new SyncPeers.Reply(answer, _ -> {});
        };
    return new SyncPeers.Peer("peer:1", true, new Status(last.id(), last.id(), FIRST), source);
  }

  private static Blocks blocks(List<Header> chain, GetBlocks get) {
    Stream<Header> headers =
        switch (get.start()) {
          case GetBlocks.UpFrom(long number) -> chain.stream().skip(number);
          case GetBlocks.DownFrom(Hash hash) ->
              chain.reversed().stream().dropWhile(header -> !header.hash().equals(hash));
        };
    return new Blocks(
        1, headers.limit(get.count()).map(header -> new Blocks.Item(header, null, null)).toList());
  }

  private static Witness witness(List<Header> chain, Hash hash) {
    int number = chain.stream().map(Header::hash).toList().indexOf(hash);
    BlockContext context = new BlockContext(GENESIS, chain.get(number - 1), STATE);
    return EXECUTOR.witness(context, new Block(chain.get(number), Body.EMPTY), MEMBER.key());
  }

  /** Its blocks are valid, but for one that announces a set unbidden. */
  private static List<Header> chain(int slotsLater, long invalid) {
    List<Header> chain = new ArrayList<>(List.of(GENESIS));
    for (long number = 1; number <= PIVOT + 50; number++) {
      long slot = number == 1 ? 1 : number + slotsLater;
      ValidatorSet announcement = number == invalid ? GENESIS.announcement() : null;
      UnsealedHeader fields =
          new UnsealedHeader(
              chain.getLast().hash(),
              number,
              STATE.root(),
              Body.EMPTY.root(),
              slot,
              0,
              announcement);
      chain.add(fields.seal(MEMBER.sign(fields.sealMessage())));
    }
    return chain;
  }
}
