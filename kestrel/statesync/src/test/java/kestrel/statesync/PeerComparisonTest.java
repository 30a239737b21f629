package kestrel.statesync;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.store.api.FinalHeader;
import kestrel.trie.State;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two chains part after block 1. The pivot is block 600 of the first, so headers come in pages. */
class PeerComparisonTest {
  private static final SigningKey MEMBER = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000), new ValidatorSet(List.of(MEMBER.key())), State.EMPTY_ROOT);
  private static final Position FIRST = Position.first(GENESIS.hash());
  private static final int PIVOT = 600;

  private final List<Header> ours = chain(0);
  private final List<Header> theirs = chain(1);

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

  private void compareWith(SyncPeers.Peer peer) throws InterruptedException {
    SyncPeers honest = peer(ours, PIVOT, MEMBER).source();
    SyncPeers network =
        new SyncPeers() {
          @Override
          public Reply ask(LongFunction<Request> withId) throws InterruptedException {
            return honest.ask(withId);
          }

          @Override
          public List<Peer> peers() {
            return List.of(peer);
          }
        };
    new PeerComparison(GENESIS, network, Checkpoint.genesis(GENESIS))
        .check(List.of(new FinalHeader(ours.get(PIVOT), null, FIRST.setId())));
  }

  private static SyncPeers.Peer peer(List<Header> chain, int finalized, SigningKey voter) {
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

  private static List<Header> chain(int rank) {
    List<Header> chain = new ArrayList<>(List.of(GENESIS));
    Signature seal = MEMBER.sign(new byte[0]);
    for (long number = 1; number <= PIVOT + 50; number++) {
      chain.add(
          new UnsealedHeader(
                  chain.getLast().hash(),
                  number,
                  Hash.ZERO,
                  Hash.ZERO,
                  number,
                  number == 1 ? 0 : rank,
                  null)
              .seal(seal));
    }
    return chain;
  }
}
