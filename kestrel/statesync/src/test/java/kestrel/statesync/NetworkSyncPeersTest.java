package kestrel.statesync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.StateNodes;
import kestrel.protocol.wire.Status;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NetworkSyncPeersTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000),
          new ValidatorSet(List.of(Identity.random().key())),
          State.EMPTY_ROOT);
  private static final Status AT_GENESIS =
      new Status(GENESIS.id(), GENESIS.id(), new Position(0, 0));
  private static final List<byte[]> TRUTH = List.of(new byte[1]);
  private static final List<byte[]> LIE = List.of(new byte[2]);

  @Test
  void neitherAPeerThatRefusesNorOneThatWasBlamedIsAskedAgain() throws Exception {
    try (Peer honest = new Peer(TRUTH);
        Peer refuser = new Peer(List.of());
        Peer liar = new Peer(LIE);
        NetworkSyncPeers source = sourceOf(honest, refuser, liar)) {
      while (honest.asked.get() < 20 || refuser.asked.get() == 0 || liar.asked.get() == 0) {
        ask(source, Hash.ZERO);
      }
      int refusals = refuser.asked.get();
      liar.say(AT_GENESIS);
      liar.awaitAllHandled();
      askTimes(20, source, Hash.ZERO);
      assertThat(refuser.asked).hasValue(refusals);
      assertThat(liar.asked).hasValue(1);
    }
  }

  @Test
  void whenEveryPeerRefusesTheyAreStillAsked() throws Exception {
    try (Peer refuser = new Peer(List.of());
        NetworkSyncPeers source = sourceOf(refuser)) {
      askTimes(20, source, Hash.ZERO);
      assertThat(refuser.asked).hasValue(20);
    }
  }

  @Test
  void aPeerIsComparedAsItDescribesItselfEvenOnceBlamed() throws Exception {
    try (Peer kestrel = new Peer(LIE, "kestrel/1", GENESIS.hash());
        Peer other = new Peer(TRUTH);
        NetworkSyncPeers source = sourceOf(kestrel, other)) {
      while (kestrel.asked.get() == 0 || other.asked.get() == 0) {
        ask(source, Hash.ZERO);
      }

      List<SyncPeers.Peer> peers =
          source.peers().stream().filter(SyncPeers.Peer::isKestrel).toList();
      assertThat(peers)
          .extracting(SyncPeers.Peer::address)
          .containsExactly(kestrel.address().toString());
      assertThat(source.peers()).hasSize(2);

      ask(peers.getFirst().source(), Hash.ZERO);
      assertThat(kestrel.asked).hasValue(2);
    }
  }

  @Test
  void aPeerOfAnotherChainIsDroppedUnasked() throws Exception {
    try (Peer foreigner = new Peer(TRUTH, "", Hash.ZERO);
        Peer honest = new Peer(TRUTH);
        NetworkSyncPeers source = sourceOf(foreigner, honest)) {
      foreigner.dropped.get();
      ask(source, Hash.ZERO);
      ask(source, Hash.ZERO);
      honest.awaitRounds();

      assertThat(foreigner.asked).hasValue(0);
      assertThat(foreigner.connections).hasValue(1);
    }
  }

  @Test
  void aPeerIsGreetedToldTheStatusAgainServedNothingAndLeftAtTheEnd() throws Exception {
    try (Peer peer = new Peer(TRUTH)) {
      try (NetworkSyncPeers _ = sourceOf(peer)) {
        assertThat(peer.heard.take()).isInstanceOf(Hello.class);
        assertThat(peer.heard.take()).isInstanceOf(Status.class);
        assertThat(peer.heard.take()).isInstanceOf(GetPeers.class);
        assertThat(peer.next(Status.class).finalized()).isEqualTo(GENESIS.id());

        peer.say(new GetState(7, GENESIS.hash(), new byte[0], null, 0));
        assertThat(peer.next(StateNodes.class).nodes()).isEmpty();
      }
      peer.dropped.get();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPeerThatAnotherNamesIsDialledOnlyWithDiscovery(boolean discovery) throws Exception {
    try (Peer boot = new Peer(TRUTH);
        Peer named = new Peer(TRUTH);
        Peer unaddressed = new Peer(TRUTH);
        var _ =
            new NetworkSyncPeers(
                GENESIS,
                Identity.random(),
                ANY_PORT,
                new FirstPeers(List.of(boot.address()), List.of(), discovery))) {
      boot.next(GetPeers.class);
      Stream<String> addresses =
          Stream.of("junk", "0.0.0.0:" + unaddressed.address().port(), named.address().toString());

      boot.say(new Peers(addresses.map(address -> new Peers.Entry(address, null)).toList()));
      (discovery ? named : boot).awaitRounds();

      assertThat(named.connections).hasValue(discovery ? 1 : 0);
      assertThat(unaddressed.connections).hasValue(0);
    }
  }

  @Test
  void aPeerThatHangsUpHasAnsweredNothingAndIsDialledAgain() throws Exception {
    try (Peer peer = new Peer(TRUTH);
        NetworkSyncPeers source = sourceOf(peer)) {
      SyncPeers firstConnection = awaitPeers(source, 1).getFirst().source();
      peer.isSilent = true;
      Future<List<byte[]>> pending = askInBackground(source);
      peer.next(GetState.class);

      peer.hangUp();

      assertThat(pending.get()).isEmpty();
      assertThat(ask(firstConnection, Hash.ZERO)).isEmpty();
      peer.isSilent = false;
      assertThat(ask(source, Hash.ZERO)).containsExactlyElementsOf(TRUTH);
    }
  }

  @Test
  void aThirteenthRequestWaitsForAnAnswer() throws Exception {
    try (Peer peer = new Peer(TRUTH);
        NetworkSyncPeers source = sourceOf(peer)) {
      peer.isSilent = true;
      List<Future<List<byte[]>>> pending =
          Stream.generate(() -> askInBackground(source)).limit(13).toList();
      List<GetState> open = new ArrayList<>();
      while (open.size() < 12) {
        open.add(peer.next(GetState.class));
      }
      peer.awaitRounds();
      assertThat(peer.asked).hasValue(12);

      peer.isSilent = false;
      open.forEach(get -> peer.say(new StateNodes(get.id(), TRUTH)));

      for (Future<List<byte[]>> answer : pending) {
        assertThat(answer.get()).containsExactlyElementsOf(TRUTH);
      }
    }
  }

  @Test
  void idlePeersTakeTurnsAndABusyOneIsPassedOver() throws Exception {
    try (Peer slow = new Peer(TRUTH);
        Peer quick = new Peer(TRUTH);
        NetworkSyncPeers source = sourceOf(slow, quick)) {
      SyncPeers.Peer slowAlone =
          awaitPeers(source, 2).stream()
              .filter(peer -> peer.address().equals(slow.address().toString()))
              .findAny()
              .orElseThrow();
      askTimes(6, source, Hash.ZERO);
      assertThat(slow.asked).hasValue(3);

      slow.awaitAllHandled();
      slow.isSilent = true;
      askInBackground(slowAlone.source());
      slow.next(GetState.class);
      askTimes(6, source, Hash.ZERO);

      assertThat(quick.asked).hasValue(9);
    }
  }

  @Test
  void aPeerThatRefusedOneStateIsStillAskedForAnotherAndForOtherThings() throws Exception {
    try (Peer honest = new Peer(TRUTH);
        Peer refuser = new Peer(List.of());
        NetworkSyncPeers source = sourceOf(honest, refuser)) {
      awaitPeers(source, 2);
      askTimes(4, source, Hash.ZERO);
      askTimes(4, source, GENESIS.hash());
      assertThat(refuser.asked).hasValue(2);

      source.ask(id -> new GetJustifications(id, 0));
      refuser.next(GetJustifications.class);
    }
  }

  @Test
  void noMoreThanTwelvePeersAreConnected() throws Exception {
    Peer[] peers = new Peer[14];
    for (int i = 0; i < peers.length; i++) {
      peers[i] = new Peer(TRUTH);
    }
    try (NetworkSyncPeers source = sourceOf(peers)) {
      awaitPeers(source, 12);
      Stream.of(peers).filter(peer -> peer.connections.get() > 0).toList().getFirst().awaitRounds();

      assertThat(source.peers()).hasSize(12);
    } finally {
      Stream.of(peers).forEach(Peer::close);
    }
  }

  private static List<SyncPeers.Peer> awaitPeers(SyncPeers source, int count)
      throws InterruptedException {
    List<SyncPeers.Peer> peers = source.peers();
    while (peers.size() < count) {
      peers = source.peers();
    }
    return peers;
  }

  private static Future<List<byte[]>> askInBackground(SyncPeers source) {
    FutureTask<List<byte[]>> answer = new FutureTask<>(() -> ask(source, Hash.ZERO));
    Thread.ofPlatform().daemon().start(answer);
    return answer;
  }

  private static void askTimes(int times, SyncPeers source, Hash block)
      throws InterruptedException {
    for (int i = 0; i < times; i++) {
      ask(source, block);
    }
  }

  private static List<byte[]> ask(SyncPeers source, Hash block) throws InterruptedException {
    SyncPeers.Reply reply = source.ask(id -> new GetState(id, block, new byte[0], null, 0));
    List<byte[]> nodes = ((StateNodes) reply.answer()).nodes();
    if (nodes.stream().anyMatch(node -> node.length == 2)) {
      reply.blame().accept("it lied");
    }
    return nodes;
  }

  private static NetworkSyncPeers sourceOf(Peer... peers) throws IOException {
    List<Address> addresses = List.of(peers).stream().map(Peer::address).toList();
    return new NetworkSyncPeers(
        GENESIS, Identity.random(), ANY_PORT, new FirstPeers(addresses, List.of(), false));
  }

  /** Gives the same answer to every GetState, after one of the wrong kind and one unasked. */
  private static final class Peer implements AutoCloseable {
    final AtomicInteger asked = new AtomicInteger();
    final CompletableFuture<Event> dropped = new CompletableFuture<>();
    final AtomicInteger connections = new AtomicInteger();
    final BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
    volatile boolean isSilent;
    private final AtomicReference<PeerId> joiner = new AtomicReference<>();
    private final Hello hello;
    private final List<byte[]> answer;
    private final CompletableFuture<Transport> transport = new CompletableFuture<>();

    Peer(List<byte[]> answer) throws IOException {
      this(answer, "", GENESIS.hash());
    }

    Peer(List<byte[]> answer, String client, Hash chain) throws IOException {
      this.hello = new Hello(Hello.VERSION, chain, client, "", List.of());
      this.answer = answer;
      transport.complete(new Transport(Identity.random(), ANY_PORT, this::handle));
    }

    Address address() {
      return new Address(ANY_PORT.host(), transport.join().port());
    }

    void say(Message message) {
      transport.join().send(requireNonNull(joiner.get()), message);
    }

    void hangUp() {
      transport.join().disconnect(requireNonNull(joiner.get()), "it hangs up");
    }

    <T extends Message> T next(Class<T> kind) throws InterruptedException {
      Message message = heard.take();
      while (!kind.isInstance(message)) {
        message = heard.take();
      }
      return kind.cast(message);
    }

    /** The joiner answers in order, so it has then seen all that was said before. */
    void awaitAllHandled() throws InterruptedException {
      say(new GetJustifications(1, 0));
      next(Justifications.class);
    }

    /** The joiner sends its status whenever it looks for more peers to dial. */
    void awaitRounds() throws InterruptedException {
      heard.clear();
      next(Status.class);
      next(Status.class);
    }

    private void handle(Event event) {
      if (event instanceof Event.Connected connected) {
        connections.incrementAndGet();
        joiner.set(connected.peer());
        say(hello);
        say(AT_GENESIS);
      } else if (event instanceof Event.Disconnected) {
        dropped.complete(event);
      } else if (event instanceof Event.Received received) {
        boolean answers = !isSilent;
        if (received.message() instanceof GetState) {
          asked.incrementAndGet();
        }
        heard.add(received.message());
        if (answers && received.message() instanceof Request request) {
          answer(request);
        }
        transport.join().handled(received);
      }
    }

    private void answer(Request request) {
      say(new Blocks(request.id(), List.of()));
      say(new StateNodes(0, LIE));
      say(
          request instanceof GetState
              ? new StateNodes(request.id(), answer)
              : request.emptyAnswer());
    }

    @Override
    public void close() {
      transport.join().close();
    }
  }
}
