package kestrel.statesync;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.PinnedPeer;
import kestrel.protocol.wire.StateNodes;
import kestrel.protocol.wire.Status;
import kestrel.transport.PeerNetwork;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the network and the clock. A peer's id is the port of its address. */
@Timeout(120)
class SyncLinksTest {
  private static final Key KEY = Key.fromBytes(new byte[Key.BYTES]);
  private static final Header GENESIS =
      Header.genesis(ChainParams.preset(0, 6000), new ValidatorSet(List.of(KEY)), State.EMPTY_ROOT);
  private static final Status AT_GENESIS =
      new Status(GENESIS.id(), GENESIS.id(), new Position(0, 0));
  private static final List<byte[]> SOME_STATE = List.of(new byte[1]);

  private record Sent(PeerId peer, GetState request) {}

  private final List<Address> dialled = new ArrayList<>();
  private final List<PeerId> dropped = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Sent> requests = new LinkedBlockingQueue<>();
  private int unhandled;
  private SyncLinks links = linksTo(2);

  @Test
  void aStrangerThatBringsStateIsStillAskedAfterAMinute() throws Exception {
    links = linksTo(1);
    greet(2);
    for (int i = 0; i < 8; i++) {
      Future<SyncPeers.Reply> pending = ask(links);
      pass(10);
      answer(List.of(new byte[64 << 10]));
      pending.get();
    }
    greet(1);

    assertThat(List.of(askAndAnswer(List.of()), askAndAnswer(SOME_STATE)))
        .containsExactly(peer(1), peer(2));
  }

  @Test
  void strangersTogetherMayKeepTheJoinWaitingForAMinute() throws Exception {
    links = linksTo(1);
    for (int stranger = 2; stranger <= 5; stranger++) {
      greet(stranger);
      Future<SyncPeers.Reply> pending = ask(links);
      pass(15);
      answer(SOME_STATE);
      pending.get();
    }
    greet(1);

    assertThat(List.of(askAndAnswer(List.of()), askAndAnswer(SOME_STATE))).containsOnly(peer(1));

    SyncPeers.Peer stranger =
        links.peers().stream()
            .filter(each -> each.address().equals(address(2).toString()))
            .findAny()
            .orElseThrow();
    Future<SyncPeers.Reply> pending = ask(stranger.source());
    pass(4);
    assertThat(pending).isNotDone();
    assertThat(dropped).containsExactly(peer(2));
  }

  @Test
  void aPeerThatIsSilentForTwentySecondsIsDroppedAndHasAnsweredNothing() throws Exception {
    pass(1);
    greet(1);
    Future<SyncPeers.Reply> pending = ask(links);

    pass(20);
    assertThat(dropped).isEmpty();
    pass(1);
    assertThat(dropped).containsExactly(peer(1));

    links.handle(new Event.Disconnected(peer(1), "dropped", false));
    assertThat(((StateNodes) pending.get().answer()).nodes()).isEmpty();
  }

  @Test
  void onceNoPeerServesTheOldestGivesUpItsPlaceToAnotherAddress() throws Exception {
    links = linksTo(13);
    pass(1);
    for (Address address : List.copyOf(dialled)) {
      assertThat(dropped).isEmpty();
      greet(address.port());
      askAndAnswer(List.of());
      pass(address.equals(dialled.getLast()) ? 0 : 1);
    }
    assertThat(dropped).isEmpty();

    pass(1);
    assertThat(dropped).containsExactly(peer(dialled.getFirst().port()));
  }

  @Test
  void aPeerThatIsAskedAloneMayKeepTheJoinWaitingForAMinuteInAll() throws Exception {
    greet(1);
    greet(2);
    SyncPeers slow = links.peers().getFirst().source();
    for (int i = 0; i < 4; i++) {
      Future<SyncPeers.Reply> pending = ask(slow);
      pass(15);
      answer(SOME_STATE);
      assertThat(((StateNodes) pending.get().answer()).nodes()).isNotEmpty();
    }

    SyncPeers.Reply last = slow.ask(id -> new GetState(id, Hash.ZERO, new byte[0], null, 0));

    assertThat(((StateNodes) last.answer()).nodes()).isEmpty();
    assertThat(requests).isEmpty();
  }

  @Test
  void aPeerThatRefusedAStateIsAskedForItAgainAfterThirtySeconds() throws Exception {
    pass(1);
    greet(1);
    askAndAnswer(List.of());
    greet(2);

    pass(29);
    assertThat(List.of(askAndAnswer(SOME_STATE), askAndAnswer(SOME_STATE))).containsOnly(peer(2));
    pass(1);
    assertThat(askAndAnswer(SOME_STATE)).isEqualTo(peer(1));
  }

  @Test
  void aPeerThatHungUpOnARequestIsPassedOverWhenItComesBack() throws Exception {
    greet(1);
    Future<SyncPeers.Reply> pending = ask(links);
    requests.take();
    links.handle(new Event.Disconnected(peer(1), "it hangs up", false));
    pending.get();
    greet(1);
    greet(2);

    assertThat(List.of(askAndAnswer(SOME_STATE), askAndAnswer(SOME_STATE))).containsOnly(peer(2));
  }

  @Test
  void aPeerThatGivesNoStatusIsWaitedForFiveSecondsAndThenLeftOut() throws Exception {
    greet(1);
    connect(peer(2), address(2));
    Future<List<SyncPeers.Peer>> peers = untilItWaits(links::peers);

    pass(5);

    assertThat(peers.get())
        .extracting(SyncPeers.Peer::address)
        .containsExactly(address(1).toString());
  }

  @Test
  void aPeerThatGivesItsStatusWithinFiveSecondsIsCountedAtOnce() throws Exception {
    greet(1);
    Future<List<SyncPeers.Peer>> peers = untilItWaits(links::peers);

    pass(4);
    greet(2);

    assertThat(peers.get()).hasSize(2);
  }

  @Test
  void theFirstPeerIsAskedByEveryThreadThatWasWaitingForOne() throws Exception {
    connect(peer(1), address(1));
    List<Future<SyncPeers.Reply>> pending = Stream.generate(() -> ask(links)).limit(5).toList();

    hear(peer(1), AT_GENESIS);

    for (int i = 0; i < pending.size(); i++) {
      assertThat(requests.take().peer()).isEqualTo(peer(1));
    }
  }

  @Test
  void anAnswerLetsAWaitingRequestGoAtOnce() throws Exception {
    greet(1);
    List<Future<SyncPeers.Reply>> pending = Stream.generate(() -> ask(links)).limit(13).toList();
    assertThat(requests).hasSize(12);

    for (Future<SyncPeers.Reply> reply : pending) {
      answer(SOME_STATE);
      assertThat(((StateNodes) reply.get().answer()).nodes()).isEqualTo(SOME_STATE);
    }
  }

  @Test
  void requestsToOnePeerAloneAndToAnyGetTheirOwnAnswers() throws Exception {
    greet(1);
    greet(2);
    links.handle(new Event.Disconnected(peer(2), "it hangs up", false));
    Future<List<SyncPeers.Peer>> peers = untilItWaits(links::peers);
    pass(5);
    SyncPeers alone = peers.get().getFirst().source();
    List<Future<SyncPeers.Reply>> pending = List.of(ask(links), ask(links), ask(alone));

    for (Future<SyncPeers.Reply> reply : pending) {
      StateNodes answer = new StateNodes(requests.take().request().id(), SOME_STATE);
      hear(peer(1), answer);
      assertThat(reply.get().answer()).isEqualTo(answer);
    }
  }

  @Test
  void aPeerThatDialsInIsDroppedUnheard() throws Exception {
    links = linksTo(0);

    connect(peer(9), null);
    hear(peer(9), AT_GENESIS);

    assertThat(dropped).containsExactly(peer(9));
    assertThat(links.peers()).isEmpty();
    assertThat(unhandled).isZero();
    links.handle(new Event.Disconnected(peer(9), "dropped", false));
  }

  @Test
  void aBlamedPeerGivesUpItsPlaceAndStaysConnectedOnlyAmongTwentyFour() throws Exception {
    links = linksTo(25);
    pass(1);
    for (int liars = 0; liars < 25; liars++) {
      assertThat(dropped).isEmpty();
      assertThat(dialled).hasSize(Math.min(12 + liars, 25));
      greet(dialled.get(liars).port());
      Future<SyncPeers.Reply> reply = ask(links);
      answer(SOME_STATE);
      reply.get().blame().accept("it lied");
      pass(1);
    }

    assertThat(dropped).containsExactly(peer(dialled.getLast().port()));
  }

  @Test
  void deadAddressesHideNoOtherAndOnly1024AreKept() {
    links = linksTo(1);
    pass(1);
    greet(1);
    hear(
        peer(1),
        new Peers(
            IntStream.rangeClosed(2, 1025)
                .mapToObj(port -> new Peers.Entry(address(port).toString(), null))
                .toList()));
    boolean[] wasDialled = new boolean[1026];

    // One run in a billion leaves an address undrawn.
    for (int second = 0; second < 2600; second++) {
      dialled.clear();
      pass(1);
      for (Address address : dialled) {
        wasDialled[address.port()] = true;
        links.handle(new Event.DialFailed(address, "refused"));
      }
    }

    assertThat(IntStream.rangeClosed(2, 1025).filter(port -> !wasDialled[port]))
        .containsExactly(1025);
  }

  @Test
  void aRequestIsGivenUpOnceNobodyHasTakenACallForLong() {
    Future<SyncPeers.Reply> pending = ask(links);
    pass(91);

    assertThat(pending)
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(NoPeers.class);
  }

  @Test
  void onlyThePinnedIdentityIsTakenAtAPinnedAddress() {
    Key other = Key.fromBytes(GENESIS.hash().toBytes());
    var pins = List.of(new PinnedPeer(KEY, address(1)), new PinnedPeer(other, address(2)));
    SyncLinks pinned =
        new SyncLinks(
            GENESIS, new Network(), new FirstPeers(List.of(address(1), address(2)), pins, false));
    for (int port = 1; port <= 2; port++) {
      pinned.handle(
          new Event.Connected(peer(port), KEY, Origin.named("host"), address(port), address(0)));
    }

    assertThat(dropped).containsExactly(peer(2));
  }

  private SyncLinks linksTo(int bootNodes) {
    List<Address> addresses =
        IntStream.rangeClosed(1, bootNodes).mapToObj(SyncLinksTest::address).toList();
    return new SyncLinks(GENESIS, new Network(), new FirstPeers(addresses, List.of(), true));
  }

  private void pass(int seconds) {
    IntStream.range(0, seconds).forEach(_ -> links.tick());
  }

  private void connect(PeerId peer, @Nullable Address dialledAt) {
    links.handle(new Event.Connected(peer, KEY, Origin.named("host"), dialledAt, address(0)));
  }

  private void greet(int port) {
    connect(peer(port), address(port));
    hear(peer(port), AT_GENESIS);
  }

  private void hear(PeerId peer, Message message) {
    unhandled++;
    links.handle(new Event.Received(peer, message, 0));
  }

  /** Says who was asked. */
  private PeerId askAndAnswer(List<byte[]> nodes) throws Exception {
    Future<SyncPeers.Reply> pending = ask(links);
    PeerId asked = answer(nodes);
    pending.get();
    return asked;
  }

  private PeerId answer(List<byte[]> nodes) throws InterruptedException {
    Sent sent = requests.take();
    hear(sent.peer(), new StateNodes(sent.request().id(), nodes));
    return sent.peer();
  }

  private static Future<SyncPeers.Reply> ask(SyncPeers source) {
    return untilItWaits(() -> source.ask(id -> new GetState(id, Hash.ZERO, new byte[0], null, 0)));
  }

  /** Runs the call on a thread of its own, and returns once that thread waits or has ended. */
  private static <T> Future<T> untilItWaits(Callable<T> call) {
    FutureTask<T> result = new FutureTask<>(call);
    Thread thread = Thread.ofPlatform().daemon().start(result);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      LockSupport.parkNanos(100_000);
    }
    return result;
  }

  private static Address address(int port) {
    return new Address("127.0.0.1", port);
  }

  private static PeerId peer(int port) {
    return new PeerId(port);
  }

  private final class Network implements PeerNetwork {
    @Override
    public void dial(Address address, boolean mayBePrivate, Set<Key> spared) {
      dialled.add(address);
    }

    @Override
    public boolean isConnected(PeerId peer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send(PeerId peer, Message message, Runnable whenGone) {
      if (message instanceof GetState request) {
        requests.add(new Sent(peer, request));
      }
    }

    @Override
    public void handled(Event.Received received) {
      unhandled--;
    }

    @Override
    public void vet(PeerId peer, boolean isVetted) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void pause(PeerId peer, long millis) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void disconnect(PeerId peer, String reason) {
      dropped.add(peer);
    }
  }
}
