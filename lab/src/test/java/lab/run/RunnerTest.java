package lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import lab.ledger.Accounts;
import lab.load.Endpoint;
import lab.load.FinalizedBlocks;
import lab.load.Wallet;
import lab.record.Recorder;
import lab.scenario.Member;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of a run whose faults would let a scenario pass falsely, or fail wrongly. */
class RunnerTest {
  private static final Plan PLAN =
      new Plan(Scenario.of(Json.parse("{\"groups\": {\"v\": {\"count\": 2}}}")), 1, 1);
  private static final ValidatorSet SET = new ValidatorSet(Accounts.validators(1, 2).keys());

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"true, 7", "false, -1"})
  void aHealDeliversOnlyTheBytesOfASenderThatStillLives(boolean survives, int heard)
      throws IOException, InterruptedException {
    Member sender = PLAN.members().getFirst();
    Member receiver = PLAN.members().getLast();
    AtomicBoolean isAlive = new AtomicBoolean(true);
    try (Venue venue = Venue.OneMachine.reserve(2, 31_000, true);
        Recorder record = new Recorder(folder.resolve("record"));
        Relay relay = new Relay(site(venue), record, _ -> isAlive::get);
        ServerSocket door = listen(venue.peer(receiver));
        Socket out = dial(venue.peer(sender), venue.advertised(receiver));
        Socket in = door.accept()) {
      relay.partition(List.of(List.of(sender), List.of(receiver)), false);
      out.getOutputStream().write(7);
      Thread.sleep(500);
      isAlive.set(survives);
      relay.partition(List.of(), false);
      assertThat(in.getInputStream().read()).isEqualTo(heard);
    }
  }

  @Test
  void stakesAreReadAtTheNodesThatHaveFinalizedTheMost() {
    Map<String, BlockId> finalized =
        Map.of("cut-off", new BlockId(Hash.ZERO, 3), "ahead", new BlockId(Hash.ZERO, 9));
    assertThat(Progress.furthest(List.of("cut-off", "down", "ahead"), finalized::get))
        .containsExactly("ahead");
  }

  @Test
  void theJustificationOfAChangeIsFetchedThoughNoNoticeNamedIt()
      throws IOException, InterruptedException {
    BlockingQueue<Hash> asked = new LinkedBlockingQueue<>();
    Methods methods = new Methods();
    methods.add(
        "tessera_justification",
        arguments -> {
          asked.add(arguments.parsed(0, Hash::fromHex));
          return "0x";
        });
    Header genesis = Header.genesis(ChainParams.preset(0, 1_000), SET, Hash.ZERO);
    Header change = child(genesis, SET);
    try (FakeNode node = FakeNode.serving(methods);
        Recorder record = new Recorder(folder.resolve("record"));
        Activities activities = new Activities(record)) {
      Site site = site(new Venue.Hosts(List.of("localhost"), 0));
      ChainRecord chain = new ChainRecord(site, genesis, record, activities, List::of);
      chain.saw(change, node.rpc());
      chain.sawFinalized(child(change, null), node.rpc());
      assertThat(asked.poll(30, SECONDS)).isEqualTo(change.hash());
    }
  }

  @Test
  void aRunEndsOnlyOnceItsRecordHasStoppedGrowing() throws IOException, InterruptedException {
    Header genesis = Header.genesis(ChainParams.preset(0, 1_000), SET, Hash.ZERO);
    List<Header> blocks =
        Stream.iterate(genesis, parent -> child(parent, null)).skip(1).limit(30).toList();
    try (Recorder record = new Recorder(folder.resolve("record"));
        Activities activities = new Activities(record)) {
      Site site = site(new Venue.Hosts(List.of("localhost"), 0));
      ChainRecord chain = new ChainRecord(site, genesis, record, activities, List::of);
      chain.saw(blocks.getLast(), null);
      activities.start(
          "a slow node",
          () -> {
            for (Header block : blocks.reversed()) {
              chain.saw(block, null);
              Thread.sleep(100);
            }
          });

      chain.awaitFetches(2_000);

      assertThat(chain.upTo(blocks.getLast().id())).hasSize(30);
    }
  }

  @Test
  void aRunEndsThoughItsChainGoesOnGrowing() throws IOException, InterruptedException {
    Header genesis = Header.genesis(ChainParams.preset(0, 1_000), SET, Hash.ZERO);
    List<Header> blocks =
        Stream.iterate(genesis, parent -> child(parent, null)).skip(1).limit(600).toList();
    try (Recorder record = new Recorder(folder.resolve("record"));
        Activities activities = new Activities(record)) {
      Site site = site(new Venue.Hosts(List.of("localhost"), 0));
      ChainRecord chain = new ChainRecord(site, genesis, record, activities, List::of);
      chain.saw(blocks.getFirst(), null);
      activities.start(
          "authors",
          () -> {
            for (Header block : blocks) {
              chain.saw(block, null);
              Thread.sleep(50);
            }
          });

      chain.awaitFetches(500);

      assertThat(chain.upTo(blocks.getLast().id())).isEmpty();
    }
  }

  @Test
  void searchesForLostBlocksLeaveRoomToFetchANewOne() throws IOException, InterruptedException {
    Header genesis = Header.genesis(ChainParams.preset(0, 1_000), SET, Hash.ZERO);
    List<Header> blocks =
        Stream.iterate(genesis, parent -> child(parent, null)).skip(1).limit(20).toList();
    BlockingQueue<Hash> searched = new LinkedBlockingQueue<>();
    BlockingQueue<Hash> fetched = new LinkedBlockingQueue<>();
    try (FakeNode slow = FakeNode.serving(neverAnswering(searched));
        FakeNode author = FakeNode.serving(neverAnswering(fetched));
        Recorder record = new Recorder(folder.resolve("record"));
        Activities activities = new Activities(record)) {
      Site site = site(new Venue.Hosts(List.of("localhost"), 0));
      ChainRecord chain =
          new ChainRecord(site, genesis, record, activities, () -> List.of(slow.rpc()));
      blocks.subList(0, 19).forEach(lost -> chain.saw(lost, null));
      for (int i = 0; i < ChainRecord.CONCURRENT_FETCHES; i++) {
        assertThat(searched.poll(30, SECONDS)).isNotNull();
      }

      chain.saw(blocks.getLast(), author.rpc());

      assertThat(fetched.poll(30, SECONDS)).isEqualTo(blocks.getLast().hash());
      assertThat(searched).as("searches that began once another had given up").isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theDeathOfANodeVoidsARunOnlyIfNoOtherEverGivesItsBlocksFees(boolean isBack)
      throws IOException {
    AtomicBoolean isCaughtUp = new AtomicBoolean();
    Methods methods = new Methods();
    methods.add(
        "state_getStorage",
        _ -> {
          if (!isCaughtUp.get()) {
            throw RpcError.internal("it is catching up");
          }
          return null;
        });
    FakeNode dead = FakeNode.serving(methods);
    dead.server().close();
    try (dead;
        FakeNode other = FakeNode.serving(methods);
        Recorder record = new Recorder(folder.resolve("record"))) {
      FeeRecord fees =
          new FeeRecord(
              record,
              List.of(new Endpoint("dead", dead.rpc()), new Endpoint("other", other.rpc())));
      fees.follow(SET.member(0), "stream");

      fees.add(List.of(new FinalizedBlocks.Found("dead", Hash.ZERO, 1, List.of())));
      isCaughtUp.set(isBack);
      fees.close();
    }
    try (InputStream lines = new GZIPInputStream(Files.newInputStream(folder.resolve("record")))) {
      assertThat(new String(lines.readAllBytes(), UTF_8).lines())
          .map(line -> Json.parse(line).get("type").asString())
          .containsExactly(isBack ? "fees" : "problem");
    }
  }

  @ParameterizedTest
  @CsvSource({"NEVER, false", "UNTIL_FINAL, true"})
  void onlyAWalletThatResendsSubmitsAnAcceptedTransactionAgain(
      Wallet.Resending resending, boolean again) throws IOException, InterruptedException {
    BlockingQueue<Boolean> submissions = new LinkedBlockingQueue<>();
    Methods methods = new Methods();
    methods.addFeed(
        "author_submitAndWatchExtrinsic",
        "author_unwatchExtrinsic",
        "author_extrinsicUpdate",
        (_, subscription) -> {
          submissions.add(true);
          subscription.send("dropped");
          return () -> {};
        });
    try (FakeNode node = FakeNode.serving(methods);
        Wallet wallet = new Wallet(List.of(new Endpoint("fake", node.rpc())), resending)) {
      wallet.send(Transaction.ofContent(new byte[1]), 0, 0);
      assertThat(submissions.poll(30, SECONDS)).isNotNull();
      assertThat(submissions.poll(again ? 30 : 1, SECONDS) != null).isEqualTo(again);
    }
  }

  /** Notes which bodies are asked for. */
  private static Methods neverAnswering(BlockingQueue<Hash> asked) {
    Methods methods = new Methods();
    methods.add(
        "chain_getBlock",
        arguments -> {
          asked.add(arguments.parsed(0, Hash::fromHex));
          return new CompletableFuture<>();
        });
    return methods;
  }

  private Site site(Venue venue) {
    return new Site(PLAN, venue, 0, folder, folder, 0);
  }

  private static Header child(Header parent, @Nullable ValidatorSet next) {
    long number = parent.number() + 1;
    return new UnsealedHeader(parent.hash(), number, Hash.ZERO, Hash.ZERO, number, 0, next)
        .seal(Signature.fromBytes(new byte[Signature.BYTES]));
  }

  private static ServerSocket listen(Address at) throws IOException {
    return new ServerSocket(at.port(), 1, InetAddress.getByName(at.host()));
  }

  private static Socket dial(Address from, Address to) throws IOException {
    return new Socket(to.host(), to.port(), InetAddress.getByName(from.host()), 0);
  }
}
