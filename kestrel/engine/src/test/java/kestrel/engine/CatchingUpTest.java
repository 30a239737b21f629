package kestrel.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.forkchoice.Expiry;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N6 and N10: what a node that is behind asks for, and what it makes of false answers. */
class CatchingUpTest {
  private static final int STEP_MILLIS = 50;
  private static final long SLOT = PeerStory.SLOT_MILLIS;
  private static final StakeRules SHORT_LOCK = new StakeRules(0, 20);

  /** One transaction of one byte, whose length takes two. */
  private static final Body PADDED = ScaleReader.decode(new byte[] {4, 5, 0, 7}, Body::readLoosely);

  private final PeerStory story = new PeerStory();
  private final Consensus node = story.engine.consensus();
  private final Map<PeerId, Server> servers = new LinkedHashMap<>();
  private final Set<Hash> rejected = new HashSet<>();
  private final List<Long> finalized = new ArrayList<>();
  private boolean isExecuting = true;
  private @Nullable StakeRules rules;

  /** A peer that answers from one chain. */
  private final class Server {
    final List<Block> chain = new ArrayList<>(List.of(new Block(story.genesis, Body.EMPTY)));
    final Map<Hash, Justification> justifications = new LinkedHashMap<>();
    final List<Request> asked = new ArrayList<>();
    final PeerId id = story.greetedPeer();
    UnaryOperator<List<Blocks.Item>> lie = items -> items;
    Header lastFinal = story.genesis;
    boolean givesLastJustifications = true;
    int changes;

    Server() {
      servers.put(id, this);
    }

    Header tip() {
      return chain.getLast().header();
    }

    Server sharing(Server other, int blocks) {
      chain.addAll(other.chain.subList(1, blocks + 1));
      return this;
    }

    Server grow(int blocks, int transactionsEach) {
      for (int i = 0; i < blocks; i++) {
        Body body = new Body(story.transactions(transactionsEach));
        chain.add(story.block(tip(), tip().slot() + 1, body));
      }
      return this;
    }

    /** Adds a block whose seal is not its author's. */
    Header growUnsealed() {
      Header sealed = story.block(tip(), tip().slot() + 1, Body.EMPTY).header();
      Signature blank = Signature.fromBytes(new byte[Signature.BYTES]);
      chain.add(new Block(sealed.unsealed().seal(blank), Body.EMPTY));
      return tip();
    }

    /** Adds a block whose digest claims one item more, and has an empty one last. */
    Header growMalformed() {
      Header sound = story.block(tip(), tip().slot() + 1, Body.EMPTY).header();
      ScaleWriter out = new ScaleWriter().hash(sound.parentHash()).compact(sound.number());
      out.hash(sound.stateRoot()).hash(sound.bodyRoot()).compact(sound.digest().size() + 1L);
      sound.digest().forEach(out::raw);
      Header malformed = ScaleReader.decode(out.u16(0).toBytes(), Header::readLoosely);
      chain.add(new Block(malformed, Body.EMPTY));
      return malformed;
    }

    Server justify() {
      lastFinal = tip();
      justifications.put(tip().hash(), story.justify(tip().id(), changes));
      return this;
    }

    Server changeSet() {
      chain.add(story.changeBlock(tip(), tip().slot() + 1));
      justify();
      changes++;
      return this;
    }

    Server show() {
      story.sleep(Math.max(0, (tip().slot() + 1) * SLOT - story.now()));
      Position position = new Position(story.firstRound.setId() + changes, 1);
      story.hear(id, new Status(tip().id(), lastFinal.id(), position));
      return this;
    }

    Answer answer(Request request) {
      asked.add(request);
      return switch (request) {
        case GetBlocks get -> new Blocks(get.id(), lie.apply(items(get)));
        case GetJustifications(long number, long setId) when givesLastJustifications ->
            new Justifications(
                number, lastOfEachSet().stream().skip(setId - story.firstRound.setId()).toList());
        default -> request.emptyAnswer();
      };
    }

    private List<Blocks.Item> items(GetBlocks get) {
      Stream<Block> blocks =
          switch (get.start()) {
            case GetBlocks.UpFrom(long number) -> chain.stream().skip(number);
            case GetBlocks.DownFrom(Hash hash) ->
                chain.reversed().stream().dropWhile(block -> !block.hash().equals(hash));
          };
      return blocks
          .limit(get.count())
          .map(block ->
              new Blocks.Item(
                  block.header(),
                  get.bodies() ? block.body() : null,
                  justifications.get(block.hash())))
          .toList();
    }

    private List<Justifications.Item> lastOfEachSet() {
      return chain.stream()
          .skip(1)
          .map(Block::header)
          .filter(header -> header.announcement() != null || header.equals(lastFinal))
          .map(header ->
              new Justifications.Item(header, requireNonNull(justifications.get(header.hash()))))
          .toList();
    }

    /** Such as "up 1", or "down 20 x16": its start's number, and how many blocks it asks for. */
    List<String> askedFor(boolean bodies) {
      return asked.stream()
          .flatMap(request ->
              request instanceof GetBlocks get && get.bodies() == bodies
                  ? Stream.of(describe(get))
                  : Stream.empty())
          .toList();
    }

    private String describe(GetBlocks get) {
      return switch (get.start()) {
        case GetBlocks.UpFrom(long number) -> "up " + number;
        case GetBlocks.DownFrom(Hash hash) ->
            "down %d x%d"
                .formatted(chain.stream().map(Block::hash).toList().indexOf(hash), get.count());
      };
    }

    long justificationRequests() {
      return asked.stream().filter(GetJustifications.class::isInstance).count();
    }
  }

  @Test
  void bodiesAreAskedForNoFurtherThanEightyBlocksAheadOfExecution() {
    isExecuting = false;
    new Server().grow(100, 1).show();

    run(1000);

    assertThat(story.take(Effect.Store.class))
        .hasSize(80)
        .allMatch(store -> store.block().header().number() <= 80);
  }

  @Test
  void aNearHeadIsFetchedDownwardAndItsBodiesInRuns() {
    Server peer = new Server().grow(32, 1).show();

    run(1000);

    assertThat(node.head()).isEqualTo(peer.tip());
    assertThat(peer.askedFor(false)).containsExactly("down 32 x32");
    List<String> runs = peer.askedFor(true);
    assertThat(runs).startsWith("down 1 x1").hasSizeLessThan(16);

    peer.grow(2, 0).show();
    run(1000);

    assertThat(node.head()).isEqualTo(peer.tip());
    assertThat(peer.askedFor(false)).endsWith("down 34 x10");
    assertThat(peer.askedFor(true)).isEqualTo(runs);
  }

  @Test
  void aFarHeadIsFetchedUpwardAndOnePeerThatBringsWholePagesKeepsItsTurn() {
    Server peer = new Server().grow(2 * GetBlocks.MAX_COUNT + 40, 0).show();
    Server idle = new Server().sharing(peer, peer.chain.size() - 1).show();

    run(1000);

    assertThat(Stream.concat(peer.askedFor(false).stream(), idle.askedFor(false).stream()))
        .containsExactlyInAnyOrder(
            "up 1", "up " + (GetBlocks.MAX_COUNT + 1), "up " + (2 * GetBlocks.MAX_COUNT + 1));
    assertThat(node.statusOf(peer.tip().hash()).isPlaced()).isTrue();
  }

  @Test
  void aDeepForkIsFoundByEverLongerStepsBack() {
    Server ours = new Server().grow(700, 0).show();
    run(20_000);
    Server theirs = new Server().sharing(ours, 100).grow(1, 1).grow(699, 0).show();

    run(20_000);

    assertThat(node.head()).isEqualTo(theirs.tip());
    assertThat(theirs.askedFor(false)).startsWith("up 701", "up 573", "up 61");
  }

  @Test
  void aNearHeadOnADeepForkIsReachedFromBelow() {
    Server ours = new Server().grow(200, 0).show();
    run(10_000);
    Server theirs = new Server().sharing(ours, 100).grow(1, 1).grow(101, 0).show();

    run(5000);

    assertThat(node.head()).isEqualTo(theirs.tip());
    assertThat(theirs.askedFor(false)).containsExactly("down 202 x10", "up 65");
  }

  @Test
  void theParentsOfAnAnnouncedBlockAreFetchedThoughNoStatusNamesIt() {
    Server peer = new Server().grow(3, 0);
    story.sleep(3 * SLOT);

    story.hear(peer.id, new Announce(peer.tip(), null));
    assertThat(node.statusOf(peer.tip().hash())).isEqualTo(BlockStatus.UNKNOWN);
    run(1000);

    assertThat(node.head()).isEqualTo(peer.tip());
  }

  @Test
  void justificationsThatComeWithBlocksCarryFinalityThroughEverySet() {
    Server peer = new Server().grow(5, 0).changeSet().grow(5, 0).changeSet();
    for (int block = 0; block < 70; block++) {
      peer.grow(1, 0).justify();
    }
    peer.lastFinal = story.genesis;
    peer.givesLastJustifications = false;
    peer.show();

    run(10_000);

    assertThat(finalized).containsExactly(6L, 12L, 44L, 76L);
    assertThat(story.punished()).isEmpty();
  }

  @Test
  void peersThatSayNothingAreAskedInTurnOnceFHasStoodStill() {
    List<Server> peers = List.of(new Server(), new Server(), new Server());
    for (int slot = 1; slot <= 8; slot++) {
      peers.forEach(Server::show);
      run(SLOT);
      if (slot == 4) {
        assertThat(peers).allMatch(peer -> peer.justificationRequests() == 0);
      }
    }

    assertThat(peers)
        .allSatisfy(peer -> assertThat(peer.justificationRequests()).isBetween(1L, 2L));
  }

  @Test
  void aPageThatStartsAboveAnUnfinalizedChangeIsCheckedAgainstTheRightSet() {
    Server peer = new Server().grow(1, 0).changeSet().grow(1, 0).changeSet().grow(2, 0);
    Server headers = new Server().sharing(peer, 6).show();
    headers.givesLastJustifications = false;
    run(1000);
    assertThat(node.head()).isEqualTo(headers.tip());

    peer.grow(40, 0).justify().grow(1, 0).show();
    run(10_000);

    assertThat(finalized).containsExactly(2L, 4L, 46L);
    assertThat(story.punished()).isEmpty();
  }

  @Test
  void aFollowerOfVotesWaitsATimeoutBeforeItAsksForAJustificationOfItsOwnSet() {
    Server peer = new Server().grow(2, 0).justify().show();

    run(400);
    assertThat(peer.justificationRequests()).isZero();
    run(400);
    assertThat(finalized).containsExactly(2L);

    peer.grow(1, 0).justify().show();
    run(400);
    assertThat(peer.justificationRequests()).isOne();

    peer.changeSet().show();
    run(200);
    assertThat(finalized).containsExactly(2L, 4L);
    run(3 * SLOT);
    assertThat(peer.justificationRequests()).isEqualTo(2);
  }

  @Test
  void aRejectedChainIsFollowedToItsJustificationHoweverLongItIs() {
    Server peer =
        new Server().grow(EngineLimits.HEADER_LOOKAHEAD + 2 * GetBlocks.MAX_COUNT, 0).justify();
    rejected.add(peer.chain.get(1).hash());
    peer.show();

    run(3 * SLOT);

    assertThat(node.isDiverged()).isTrue();
  }

  @Test
  void oneAnswerOfJustificationsServesEverySetInIt() {
    Server peer = new Server().changeSet().changeSet().grow(1, 0).justify().show();

    run(STEP_MILLIS);
    servers.clear();
    run(1000);

    assertThat(finalized).containsExactly(1L, 2L, 3L);
    assertThat(peer.justificationRequests()).isOne();
  }

  @Test
  void headersAndBodiesRunOnlySoFarAheadOfExecution() {
    Server peer = new Server().grow(200, 1).grow(EngineLimits.HEADER_LOOKAHEAD + 500, 0);
    isExecuting = false;
    peer.show();

    run(SLOT);

    assertThat(peer.askedFor(false)).last().isEqualTo("up 3841");
    assertThat(story.take(Effect.Store.class)).hasSize(80);
  }

  enum Lie {
    NOTHING,
    REVERSED,
    ONE_LEFT_OUT,
    FIRST_LEFT_OUT,
    ANOTHER_BODY,
    NO_BODY,
    FORGED_SEAL
  }

  @ParameterizedTest
  @EnumSource
  void aLiarAboutANearHeadOnlyDelaysTheTruth(Lie lie) {
    catchUpDespite(lie, 10);
  }

  @ParameterizedTest
  @EnumSource
  void aLiarAboutAFarHeadOnlyDelaysTheTruth(Lie lie) {
    catchUpDespite(lie, 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPagesJustificationIsOfTheRightSetWheneverAChangeBeforeItBecomesFinal(boolean isFirst) {
    Server peer = new Server().changeSet();
    Server prover = new Server().sharing(peer, 1).justify();
    if (!isFirst) {
      peer.justifications.clear();
    }
    peer.grow(50, 0).justify().lastFinal = story.genesis;
    peer.show();
    story.pass(STEP_MILLIS);
    Answer page = peer.answer(story.sentTo(peer.id, GetBlocks.class).getLast());
    servers.remove(peer.id);

    if (!isFirst) {
      story.hear(peer.id, page);
    }
    prover.show();
    run(2 * SLOT);
    if (isFirst) {
      story.hear(peer.id, page);
    }
    run(SLOT);

    assertThat(finalized).containsExactly(1L, 51L);
    assertThat(story.punished()).isEmpty();
  }

  @Test
  void aMembersBareHeadersPastTheHorizonDoNotFreezeTheSync() {
    Server honest = new Server().grow(EngineLimits.HEADER_LOOKAHEAD + 300, 0).justify();
    Server member = new Server().grow(EngineLimits.HEADER_LOOKAHEAD + 100, 1);
    member.lie = items -> told(Lie.NO_BODY, items);
    member.show();
    run(SLOT);
    story.handle(new Event.Disconnected(member.id, "it left", false));

    honest.show();
    run(20 * SLOT);

    assertThat(finalized).contains(honest.tip().number());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBodyOverTheLimitsIsExecutedOnlyIfAQuorumHasFinalizedIt(boolean isJustified) {
    Server peer = new Server().grow(1, story.genesis.params().maxTransactions() + 1);
    rejected.add(peer.tip().hash());
    (isJustified ? peer.justify() : peer).show();

    run(3 * SLOT);

    assertThat(story.take(Effect.Store.class)).hasSize(isJustified ? 1 : 0);
    assertThat(node.isDiverged()).isEqualTo(isJustified);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100, 1000})
  void aFinalizedHeaderThatDoesNotPassIsADivergenceHoweverDeepItLies(int blocksAbove) {
    Server peer = new Server().grow(3, 0);
    Header failed = peer.growUnsealed();
    peer.grow(blocksAbove, 0).justify().show();

    run(5 * SLOT);

    assertThat(story.take(Effect.DivergedOnHeader.class))
        .extracting(Effect.DivergedOnHeader::failed)
        .containsExactly(failed);
    assertThat(node.isDiverged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 300})
  void aFinalizedHeaderThatDoesNotDecodeIsADivergenceHoweverDeepItLies(int blocksAbove) {
    Server peer = new Server().grow(3, 0);
    Header malformed = peer.growMalformed();
    peer.grow(blocksAbove, 0).justify().show();

    run(5 * SLOT);

    assertThat(story.take(Effect.DivergedOnHeader.class))
        .extracting(Effect.DivergedOnHeader::failed)
        .containsExactly(malformed);
    assertThat(node.findHeader(malformed.hash())).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBodyThatDoesNotDecodeIsADivergenceOnlyIfAQuorumHasFinalizedIt(boolean isJustified) {
    Server peer = new Server();
    peer.chain.add(story.block(story.genesis, 1, PADDED));
    peer.grow(10, 0);
    (isJustified ? peer.justify() : peer).show();

    run(3 * SLOT);

    assertThat(story.take(Effect.Store.class)).noneMatch(store -> store.block().body().size() > 0);
    assertThat(story.take(Effect.DivergedOnBody.class)).hasSize(isJustified ? 1 : 0);
    assertThat(node.isDiverged()).isEqualTo(isJustified);
  }

  @Test
  void aLiarsMalformedHeadersAndBodiesStopNothing() {
    Server honest = new Server().grow(100, 1).justify();
    Server forker = new Server().sharing(honest, 3);
    forker.growMalformed();
    forker.grow(200, 0).show();
    Server padder = new Server().sharing(honest, 100).justify();
    padder.lie =
        items ->
            items.stream()
                .map(item -> new Blocks.Item(item.header(), PADDED, item.justification()))
                .toList();
    padder.show();
    run(SLOT);

    honest.show();
    run(3 * SLOT);

    assertThat(finalized).containsExactly(100L);
    assertThat(node.isDiverged()).isFalse();
  }

  @Test
  void aHeaderThatDoesNotPassStopsNothingUnlessTheJustifiedChainHoldsIt() {
    Server honest = new Server().grow(100, 0).justify();
    Server liar = new Server().sharing(honest, 3);
    liar.growUnsealed();
    liar.grow(200, 0).show();
    run(SLOT);

    honest.show();
    run(3 * SLOT);

    assertThat(finalized).containsExactly(100L);
    assertThat(node.isDiverged()).isFalse();
  }

  @Test
  void anExpiredNodeFetchesAndFinalizesNothing() {
    node.expiry().setRules(SHORT_LOCK);
    Server forger = new Server().grow(100, 0).justify().show();

    run(3 * SLOT);

    assertThat(finalized).isEmpty();
    assertThat(forger.asked).isEmpty();
  }

  @Test
  void anExpiredNodeFinalizesOnlyWhatLeadsToItsCheckpoint() {
    Server honest = new Server().grow(130, 0).justify().grow(200, 0).changeSet();
    honest.grow(50, 0).changeSet();
    trust(honest);
    honest.grow(5, 0).justify();
    Server forger = new Server().sharing(honest, 20).grow(1, 1).justify().grow(10, 0).changeSet();
    forger.grow(400, 0).justify().show();
    honest.show();

    run(10 * SLOT);

    assertThat(finalized).endsWith(331L, 382L, 387L).doesNotContain(21L, 32L);
    assertThat(node.checkpoint().header()).isEqualTo(honest.tip());
    assertThat(node.expiry().hasExpired()).isFalse();
  }

  @Test
  void aCheckpointThatDoesNotLeadToFIsOfNoUse() {
    Server peer = new Server();
    Header orphan =
        story.seal(
            story.genesis, new UnsealedHeader(Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, 1, 0, null));
    peer.chain.add(new Block(orphan, Body.EMPTY));
    trust(peer.grow(30, 0).changeSet());
    peer.show();

    run(SLOT);

    assertThat(node.expiry().standing()).isEqualTo(Expiry.Standing.WRONG_CHECKPOINT);
  }

  /** The node has a short lock, and this peer's tip as its checkpoint. */
  private void trust(Server server) {
    long setId = story.firstRound.setId() + server.changes;
    rules = SHORT_LOCK;
    story.engine.restore(rules);
    story.engine.trust(new OperatorCheckpoint(setId, server.tip().hash(), 10_000), false);
  }

  @Test
  void aRecallWaitsUntilAllThatIsFinalForItsKeeperIsFinalHere() {
    Server server = new Server().grow(2, 1).justify();
    Key identity = PeerStory.identity(77);
    CopyName name = new CopyName(7, 7);
    List<ListedKeeper> listed = List.of(new ListedKeeper(identity, null, true, name));
    story.handle(new Event.CopiesBegun(name, List.of(), listed, listed, Long.MAX_VALUE));
    PeerId keeper = story.peer("test", identity, null);
    BlockId tip = server.tip().id();
    story.hear(keeper, new Status(tip, tip, story.atGenesis.position()));
    story.hear(keeper, new KeptPage(name, Hash.ZERO, List.of(), null));
    story.handle(new Event.Disconnected(keeper, "it has no room", false));
    run(200);
    assertThat(story.take(Effect.ForCopies.class))
        .contains(new Effect.RestoreCopies(List.of(), false))
        .doesNotContain(new Effect.Recalled(listed.getFirst()));

    server.show();
    run(SLOT);
    assertThat(story.take(Effect.Recalled.class)).hasSize(1);
  }

  private void catchUpDespite(Lie lie, int blocks) {
    Server honest = new Server().grow(blocks, 1);
    Server liar = new Server().sharing(honest, blocks);
    liar.lie = items -> told(lie, items);
    liar.show();
    run(200);
    honest.show();

    run(SLOT);

    assertThat(node.head()).isEqualTo(honest.tip());
    assertThat(story.take(Effect.Store.class))
        .extracting(Effect.Store::block)
        .containsExactlyInAnyOrderElementsOf(honest.chain.subList(1, blocks + 1));
    assertThat(liar.asked).hasSizeLessThan(3 * blocks);
  }

  private static List<Blocks.Item> told(Lie lie, List<Blocks.Item> items) {
    Signature blank = Signature.fromBytes(new byte[Signature.BYTES]);
    Stream<Blocks.Item> all = items.stream();
    return switch (lie) {
      case NOTHING -> List.of();
      case REVERSED -> items.reversed();
      case ONE_LEFT_OUT -> all.filter(item -> items.indexOf(item) != 2).toList();
      case FIRST_LEFT_OUT -> all.skip(1).toList();
      case ANOTHER_BODY ->
          all.map(item -> new Blocks.Item(item.header(), Body.EMPTY, null)).toList();
      case NO_BODY -> all.map(item -> new Blocks.Item(item.header(), null, null)).toList();
      case FORGED_SEAL ->
          all.map(item -> new Blocks.Item(item.header().unsealed().seal(blank), item.body(), null))
              .toList();
    };
  }

  /** Peers answer, and the node's own work is done, once in each step. */
  private void run(long millis) {
    for (long passed = 0; passed < millis; passed += STEP_MILLIS) {
      for (Effect.Send send : story.take(Effect.Send.class)) {
        if (send.message() instanceof Request request
            && servers.get(send.peer()) instanceof Server server) {
          story.hear(send.peer(), server.answer(request));
        }
      }
      story.verify();
      if (isExecuting) {
        work();
      }
      story.pass(STEP_MILLIS);
    }
  }

  private void work() {
    for (Effect.Finalize write : story.take(Effect.Finalize.class)) {
      finalized.add(write.justification().target().number());
      story.handle(new Event.Finalized(rules));
    }
    List<Effect.Execute> due = story.take(Effect.Execute.class);
    for (Effect.Execute execute : due) {
      Hash block = execute.header().hash();
      story.handle(new Event.Executed(block, !rejected.contains(block)));
    }
    if (!due.isEmpty()) {
      work();
    }
  }
}
