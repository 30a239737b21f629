package kestrel.statesync;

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
import java.util.function.LongFunction;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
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
import kestrel.transport.PeerNetwork;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a few peers connected, only to ask them things. It relays nothing and serves nothing. It
 * has no socket and no clock: its owner hands it each event, and calls {@link #tick} every second.
 */
final class SyncLinks implements SyncPeers {
  private static final Logger log = LoggerFactory.getLogger(SyncLinks.class);
  private static final int MAX_PEERS = 12;
  private static final int MAX_ADDRESSES = 1_024;

  /** Below N10's 16, since a server may count an answer as open until it has been read. */
  private static final int REQUESTS_PER_PEER = 12;

  private static final int GATHERING_SECONDS = 5;
  private static final int ANSWER_SECONDS = 20;
  private static final int SECONDS_PASSED_OVER = 30;
  private static final int SECONDS_FOR_ONE_PEER = 60;

  /** There is no end of strangers, so they share this much of the join's time. */
  private static final int SECONDS_FOR_STRANGERS = 60;

  /** They earn it back with the state that they bring. */
  private static final int BYTES_WORTH_A_SECOND = 4096;

  /** What one still gets after that, to show a rival chain. */
  private static final int SECONDS_FOR_LATE_STRANGER = 3;

  private static final int SECONDS_BETWEEN_WARNINGS = 10;
  private static final int SECONDS_WITH_NOBODY = 90;

  private static final class Link {
    final PeerId id;
    final Address address;
    final Map<Long, Asked> asked = new HashMap<>();
    boolean isKestrel;
    @Nullable Status status;
    boolean ready;
    boolean hasAnsweredNothing;
    long lastRequestId;
    final long sinceSecond;

    Link(PeerId id, Address address, long second) {
      this.sinceSecond = second;
      this.id = id;
      this.address = address;
    }
  }

  /** Asks one peer, which answers nothing once it has kept the join waiting for long enough. */
  private final class Alone implements SyncPeers {
    private final Link link;
    private long waitedSeconds;

    Alone(Link link) {
      this.link = link;
    }

    @Override
    public Reply ask(LongFunction<Request> withId) throws InterruptedException {
      Request request = numbered(withId);
      if (waitedSeconds >= secondsFor(link)) {
        return new Reply(request.emptyAnswer(), _ -> {});
      }
      long since = second();
      Reply reply = await(link, send(link, request, Math.min(ANSWER_SECONDS, secondsFor(link))));
      waitedSeconds += second() - since;
      if (waitedSeconds >= secondsFor(link)) {
        log.warn("{} is too slow, and goes uncompared", link.address);
      }
      return reply;
    }
  }

  private record Asked(Request request, CompletableFuture<Answer> answer, long untilSecond) {}

  /** A peer gave nothing of this block's state, by refusing or by silence. */
  private record Failure(Hash block, long untilSecond) {}

  private final Header genesis;
  private final FirstPeers first;
  private final PeerNetwork network;
  private final Map<PeerId, Link> links = new HashMap<>();
  private final List<Address> bootNodes;
  private final Set<Address> addresses;
  private final Set<Address> inUse = new HashSet<>();
  private final Set<Address> blamed = new HashSet<>();
  private final Map<Address, Failure> failures = new HashMap<>();
  private long requestId;
  private long second;

  /** When a peer was last ready to be asked. */
  private long readySecond;

  /** For how long nothing but strangers' answers has been awaited. */
  private long strangersSeconds;

  SyncLinks(Header genesis, PeerNetwork network, FirstPeers first) {
    this.first = first;
    this.genesis = genesis;
    this.network = network;
    this.bootNodes = first.addresses();
    this.addresses = new HashSet<>(bootNodes);
  }

  @Override
  public Reply ask(LongFunction<Request> withId) throws InterruptedException {
    Link link;
    CompletableFuture<Answer> answer;
    synchronized (this) {
      Request request = numbered(withId);
      while ((link = leastBusy(request)) == null) {
        if (second - readySecond > SECONDS_WITH_NOBODY) {
          throw new NoPeers();
        }
        wait();
      }
      answer = send(link, request, ANSWER_SECONDS);
    }
    return await(link, answer);
  }

  /** Gives the peers that are being dialled, and those that they name, a little time to answer. */
  @Override
  public synchronized List<Peer> peers() throws InterruptedException {
    long endSecond = second + GATHERING_SECONDS;
    while (greeted().size() < Math.min(addresses.size(), MAX_PEERS) && second < endSecond) {
      wait();
    }
    return greeted();
  }

  /** They are dialled even if others have every place. */
  @Override
  public synchronized List<Peer> named() throws InterruptedException {
    List<String> names = bootNodes.stream().map(Address::toString).distinct().toList();
    for (Address address : bootNodes) {
      if (!blamed.contains(address) && inUse.add(address)) {
        network.dial(address);
      }
    }
    for (long endSecond = second + GATHERING_SECONDS; ; wait()) {
      List<Peer> named = greeted().stream().filter(peer -> names.contains(peer.address())).toList();
      if (named.size() >= names.size() || second >= endSecond) {
        return named;
      }
    }
  }

  private List<Peer> greeted() {
    List<Peer> peers = new ArrayList<>();
    for (Link link : links.values()) {
      if (link.status != null) {
        peers.add(new Peer(link.address.toString(), link.isKestrel, link.status, new Alone(link)));
      }
    }
    return peers;
  }

  private synchronized int secondsFor(Link link) {
    return isNamed(link) || strangersSeconds < SECONDS_FOR_STRANGERS
        ? SECONDS_FOR_ONE_PEER
        : SECONDS_FOR_LATE_STRANGER;
  }

  private boolean isNamed(Link link) {
    return bootNodes.contains(link.address);
  }

  private synchronized long second() {
    return second;
  }

  private synchronized Request numbered(LongFunction<Request> withId) {
    return withId.apply(++requestId);
  }

  private synchronized CompletableFuture<Answer> send(Link link, Request request, int seconds) {
    if (!links.containsKey(link.id)) {
      return CompletableFuture.completedFuture(request.emptyAnswer());
    }
    Asked asked = new Asked(request, new CompletableFuture<>(), second + seconds);
    link.lastRequestId = request.id();
    link.asked.put(request.id(), asked);
    network.send(link.id, request);
    return asked.answer();
  }

  private Reply await(Link link, CompletableFuture<Answer> answer) throws InterruptedException {
    try {
      return new Reply(answer.get(), why -> blame(link, why));
    } catch (ExecutionException e) {
      throw new IllegalStateException("every request ends in an answer", e);
    }
  }

  private void complete(Link link, Asked asked, Answer answer) {
    if (asked.request() instanceof GetState get) {
      if (((StateNodes) answer).nodes().isEmpty()) {
        failures.put(link.address, new Failure(get.block(), second + SECONDS_PASSED_OVER));
      } else {
        failures.remove(link.address);
        long bytes = ((StateNodes) answer).nodes().stream().mapToLong(node -> node.length).sum();
        long earnedSeconds = isNamed(link) ? 0 : bytes / BYTES_WORTH_A_SECOND;
        strangersSeconds = Math.max(0, strangersSeconds - earnedSeconds);
      }
    }
    link.hasAnsweredNothing = answer.equals(asked.request().emptyAnswer());
    asked.answer().complete(answer);
  }

  /**
   * Among equals, the one asked longest ago, so that a retry goes to somebody else. A peer that
   * refuses is never busy, and would get every request, so it is passed over while others may
   * serve.
   */
  private @Nullable Link leastBusy(Request request) {
    List<Link> ready = whoMayBeAsked(request);
    List<Link> willing = ready.stream().filter(link -> !failedLately(link, request)).toList();
    return (willing.isEmpty() ? ready : willing)
        .stream()
            .filter(link -> link.asked.size() < REQUESTS_PER_PEER)
            .min(
                Comparator.<Link>comparingInt(link -> link.asked.size())
                    .thenComparingLong(link -> link.lastRequestId))
            .orElse(null);
  }

  /**
   * Strangers that have had their time are asked only for history that the named peers lack. A
   * state that those refuse has expired, and a stranger could serve it key by key for ever.
   */
  private List<Link> whoMayBeAsked(Request request) {
    List<Link> ready = links.values().stream().filter(link -> link.ready).toList();
    List<Link> named =
        ready.stream()
            .filter(
                link -> isNamed(link) && (request instanceof GetState || !link.hasAnsweredNothing))
            .toList();
    return strangersSeconds < SECONDS_FOR_STRANGERS || named.isEmpty() ? ready : named;
  }

  private boolean failedLately(Link link, Request request) {
    Failure failure = failures.get(link.address);
    return failure != null
        && request instanceof GetState get
        && get.block().equals(failure.block())
        && second < failure.untilSecond();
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
      network.disconnect(link.id, why);
    }
  }

  /** A second has passed. */
  synchronized void tick() {
    second++;
    if (links.values().stream().anyMatch(link -> link.ready)) {
      readySecond = second;
    }
    List<Link> awaited = links.values().stream().filter(link -> !link.asked.isEmpty()).toList();
    if (!awaited.isEmpty() && awaited.stream().noneMatch(this::isNamed)) {
      strangersSeconds++;
    }
    for (Link link : links.values()) {
      if (link.asked.values().stream().anyMatch(asked -> second > asked.untilSecond())) {
        network.disconnect(link.id, "it did not answer");
      } else {
        network.send(link.id, status());
      }
    }
    dialMore();
    if (links.isEmpty() && second % SECONDS_BETWEEN_WARNINGS == 0) {
      log.warn(
          "No peer is connected. Check that network.boot_nodes are up, and take callers that they have not pinned.");
    }
    notifyAll();
  }

  private void dialMore() {
    List<Address> choices = new ArrayList<>(addresses);
    choices.removeIf(address -> inUse.contains(address) || blamed.contains(address));
    Collections.shuffle(choices);
    // Anyone can fill the table of addresses, so a boot node has every other turn.
    if (second % 2 == 0) {
      choices.sort(Comparator.comparing(address -> !bootNodes.contains(address)));
    }
    if (!choices.isEmpty()) {
      dropOneIfNoneServes();
    }
    for (Address address :
        choices.subList(0, Math.clamp(MAX_PEERS - inUse.size(), 0, choices.size()))) {
      inUse.add(address);
      network.dial(address);
    }
  }

  /**
   * Peers that serve nothing must not keep the places (N14). But while one serves they all stay, as
   * the others may be on a rival chain.
   */
  private void dropOneIfNoneServes() {
    List<Link> placed =
        links.values().stream().filter(link -> inUse.contains(link.address)).toList();
    if (placed.size() >= MAX_PEERS && placed.stream().allMatch(this::servesNothing)) {
      placed.stream()
          .min(Comparator.comparingLong(link -> link.sinceSecond))
          .ifPresent(link -> network.disconnect(link.id, "it serves nothing"));
    }
  }

  private boolean servesNothing(Link link) {
    return link.ready
        ? failures.get(link.address) instanceof Failure failure && second < failure.untilSecond()
        : second - link.sinceSecond > ANSWER_SECONDS;
  }

  synchronized void handle(Event event) {
    switch (event) {
      case Event.Connected(PeerId peer, Key identity, _, Address dialled, _) ->
          greet(peer, identity, dialled);
      case Event.DialFailed(Address address, _) -> inUse.remove(address);
      case Event.Disconnected(PeerId peer, _, _) -> forget(peer);
      case Event.Received received -> {
        Link link = links.get(received.peer());
        if (link != null) {
          receive(link, received.message());
        }
        network.handled(received);
      }
      default -> {}
    }
    // An answer makes room for one request, and a hundred threads may be waiting.
    if (event instanceof Event.Received received && received.message() instanceof Answer) {
      notify();
    } else {
      notifyAll();
    }
  }

  private void greet(PeerId peer, Key identity, @Nullable Address dialled) {
    if (dialled == null) {
      network.disconnect(peer, "this node is still joining");
      return;
    }
    if (!first.mayBeAt(dialled, identity)) {
      log.warn("The node at {} is not the pinned one", dialled);
      inUse.remove(dialled);
      network.disconnect(peer, "it is not the pinned one");
      return;
    }
    links.put(peer, new Link(peer, dialled, second));
    network.send(peer, new Hello(Hello.VERSION, genesis.hash(), Version.CLIENT, "", List.of()));
    network.send(peer, status());
    network.send(peer, new GetPeers());
  }

  private void forget(PeerId peer) {
    Link link = links.remove(peer);
    if (link != null) {
      inUse.remove(link.address);
      link.asked.values().forEach(asked -> complete(link, asked, asked.request().emptyAnswer()));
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
      case Peers(List<Peers.Entry> entries) when first.discovery() -> entries.forEach(this::learn);
      case Request request -> network.send(link.id, request.emptyAnswer());
      case Answer answer -> {
        Asked asked = link.asked.get(answer.id());
        if (asked != null && answer.tag() == asked.request().emptyAnswer().tag()) {
          link.asked.remove(answer.id());
          complete(link, asked, answer);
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
