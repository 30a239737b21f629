package kestrel.statesync;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.Version;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.StateNodes;
import kestrel.protocol.wire.Status;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a few peers connected, only to ask them things. It relays nothing and serves nothing. */
public final class NetworkSyncPeers implements SyncPeers, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(NetworkSyncPeers.class);
  private static final int MAX_PEERS = 12;
  private static final int MAX_ADDRESSES = 1_024;

  /** Below N10's 16, since a server may count an answer as open until it has been read. */
  private static final int REQUESTS_PER_PEER = 12;

  private static final int GATHERING_SECONDS = 5;
  private static final int GATHERING_POLL_MILLIS = 100;
  private static final int ANSWER_SECONDS = 20;
  private static final int SECONDS_PASSED_OVER = 30;
  private static final int QUIET_ROUNDS_BEFORE_WARNING = 10;

  private static final class Link {
    final PeerId id;
    final Address address;
    final Map<Long, Asked> asked = new HashMap<>();
    boolean isKestrel;
    @Nullable Status status;
    boolean ready;
    long lastRequestId;

    Link(PeerId id, Address address) {
      this.id = id;
      this.address = address;
    }
  }

  private record Asked(Request request, CompletableFuture<Answer> answer) {}

  /** A peer gave nothing of this block's state, by refusing or by silence. */
  private record Failure(Hash block, long atNanos) {}

  private final Header genesis;
  private final boolean discovery;
  private final Transport transport;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<PeerId, Link> links = new HashMap<>();
  private final Set<Address> addresses;
  private final Set<Address> inUse = new HashSet<>();
  private final Set<Address> blamed = new HashSet<>();
  private final Map<Address, Failure> failures = new HashMap<>();
  private long requestId;
  private int quietRounds;

  public NetworkSyncPeers(
      Header genesis, Address listen, List<Address> bootNodes, boolean discovery)
      throws IOException {
    this.genesis = genesis;
    this.discovery = discovery;
    this.addresses = new HashSet<>(bootNodes);
    Address anyPort = new Address(listen.host(), 0);
    this.transport = new Transport(Identity.random(), anyPort, this::handle);
    timer.scheduleWithFixedDelay(this::keepConnected, 0, 1, SECONDS);
  }

  @Override
  public Reply ask(LongFunction<Request> withId) throws InterruptedException {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Request request;
    Link link;
    synchronized (this) {
      request = withId.apply(++requestId);
      while ((link = leastBusy(request)) == null) {
        wait();
      }
      send(link, request, answer);
    }
    return await(link, request, answer);
  }

  /** Gives the peers that are being dialled, and those that they name, a little time to answer. */
  @Override
  public synchronized List<Peer> peers() throws InterruptedException {
    long endNanos = System.nanoTime() + SECONDS.toNanos(GATHERING_SECONDS);
    while (greeted().size() < Math.min(addresses.size(), MAX_PEERS)
        && endNanos - System.nanoTime() > 0) {
      wait(GATHERING_POLL_MILLIS);
    }
    return greeted();
  }

  private List<Peer> greeted() {
    List<Peer> peers = new ArrayList<>();
    for (Link link : links.values()) {
      if (link.status != null) {
        SyncPeers alone = withId -> askOnly(link, withId);
        peers.add(new Peer(link.address.toString(), link.isKestrel, link.status, alone));
      }
    }
    return peers;
  }

  private Reply askOnly(Link link, LongFunction<Request> withId) throws InterruptedException {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Request request;
    synchronized (this) {
      request = withId.apply(++requestId);
      send(link, request, answer);
    }
    return await(link, request, answer);
  }

  private void send(Link link, Request request, CompletableFuture<Answer> answer) {
    if (!links.containsKey(link.id)) {
      answer.complete(request.emptyAnswer());
      return;
    }
    link.lastRequestId = request.id();
    link.asked.put(request.id(), new Asked(request, answer));
    transport.send(link.id, request);
  }

  private Reply await(Link link, Request request, CompletableFuture<Answer> promised)
      throws InterruptedException {
    Answer answer = request.emptyAnswer();
    try {
      answer = promised.get(ANSWER_SECONDS, SECONDS);
    } catch (ExecutionException | TimeoutException _) {
      transport.disconnect(link.id, "it did not answer");
    }
    if (request instanceof GetState get && ((StateNodes) answer).nodes().isEmpty()) {
      noteFailure(link, get.block());
    }
    return new Reply(answer, why -> blame(link, why));
  }

  private synchronized void noteFailure(Link link, Hash block) {
    failures.put(link.address, new Failure(block, System.nanoTime()));
    notifyAll();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    transport.close();
  }

  /**
   * Among equals, the one asked longest ago, so that a retry goes to somebody else. A peer that
   * refuses is never busy, and would get every request, so it is passed over while others may
   * serve.
   */
  private @Nullable Link leastBusy(Request request) {
    List<Link> ready = links.values().stream().filter(link -> link.ready).toList();
    List<Link> willing = ready.stream().filter(link -> !failedLately(link, request)).toList();
    return (willing.isEmpty() ? ready : willing)
        .stream()
            .filter(link -> link.asked.size() < REQUESTS_PER_PEER)
            .min(
                Comparator.<Link>comparingInt(link -> link.asked.size())
                    .thenComparingLong(link -> link.lastRequestId))
            .orElse(null);
  }

  private boolean failedLately(Link link, Request request) {
    Failure failure = failures.get(link.address);
    return failure != null
        && request instanceof GetState get
        && get.block().equals(failure.block())
        && System.nanoTime() - failure.atNanos() < SECONDS.toNanos(SECONDS_PASSED_OVER);
  }

  /**
   * It gives up its place, but stays connected if there is room: what looks like a lie may be the
   * truth about a rival chain, which the {@link PeerComparison} must see.
   */
  private synchronized void blame(Link link, String why) {
    link.ready = false;
    if (blamed.add(link.address)) {
      log.warn("Dropping {}: {}", link.address, why);
    }
    inUse.remove(link.address);
    if (link.status == null || links.size() > 2 * MAX_PEERS) {
      transport.disconnect(link.id, why);
    }
  }

  private synchronized void keepConnected() {
    links.keySet().forEach(peer -> transport.send(peer, status()));
    List<Address> choices = new ArrayList<>(addresses);
    choices.removeIf(address -> inUse.contains(address) || blamed.contains(address));
    Collections.shuffle(choices);
    for (Address address : choices.subList(0, Math.min(choices.size(), MAX_PEERS - inUse.size()))) {
      inUse.add(address);
      transport.dial(address);
    }
    quietRounds = links.isEmpty() ? quietRounds + 1 : 0;
    if (quietRounds % QUIET_ROUNDS_BEFORE_WARNING == QUIET_ROUNDS_BEFORE_WARNING - 1) {
      log.warn("No peer is connected. Check network.boot_nodes.");
    }
  }

  private synchronized void handle(Event event) {
    switch (event) {
      case Event.Connected(PeerId peer, _, _, Address dialled, _) -> greet(peer, dialled);
      case Event.DialFailed(Address address, _) -> inUse.remove(address);
      case Event.Disconnected(PeerId peer, _, _) -> forget(peer);
      case Event.Received received -> {
        Link link = links.get(received.peer());
        if (link != null) {
          receive(link, received.message());
        }
        transport.handled(received);
      }
      default -> {}
    }
    if (event instanceof Event.Received received && received.message() instanceof Answer) {
      notify();
    } else {
      notifyAll();
    }
  }

  private void greet(PeerId peer, @Nullable Address dialled) {
    if (dialled == null) {
      transport.disconnect(peer, "this node is still joining");
      return;
    }
    links.put(peer, new Link(peer, dialled));
    transport.send(peer, new Hello(Hello.VERSION, genesis.hash(), Version.CLIENT, "", List.of()));
    transport.send(peer, status());
    transport.send(peer, new GetPeers());
  }

  private void forget(PeerId peer) {
    Link link = links.remove(peer);
    if (link != null) {
      inUse.remove(link.address);
      link.asked.values().forEach(asked -> asked.answer().complete(asked.request().emptyAnswer()));
    }
  }

  private void receive(Link link, Message message) {
    switch (message) {
      case Hello hello when !hello.genesisHash().equals(genesis.hash()) ->
          blame(link, "it is on another chain");
      case Hello hello -> link.isKestrel = hello.client().startsWith("kestrel/");
      case Status status -> {
        link.status = status;
        link.ready = !blamed.contains(link.address);
      }
      case Peers(List<Peers.Entry> entries) when discovery -> entries.forEach(this::learn);
      case Request request -> transport.send(link.id, request.emptyAnswer());
      case Answer answer -> {
        Asked asked = link.asked.get(answer.id());
        if (asked != null && answer.tag() == asked.request().emptyAnswer().tag()) {
          link.asked.remove(answer.id());
          asked.answer().complete(answer);
        }
      }
      default -> {}
    }
  }

  private void learn(Peers.Entry entry) {
    Address address = Address.parse(entry.address());
    if (address != null && address.isDiallable() && addresses.size() < MAX_ADDRESSES) {
      addresses.add(address);
    }
  }

  private Status status() {
    return new Status(
        genesis.id(), genesis.id(), new Position(Position.first(genesis.hash()).setId(), 0));
  }
}
