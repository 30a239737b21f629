package lab.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.Wants;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The rest of the network, as the measured node's one peer. It speaks the wire protocol, executes
 * nothing, and notes when it hears what.
 */
final class LabPeer implements AutoCloseable {
  /** A block that the node authored, as its announcement arrived. */
  record Authored(Header header, int transactions, long heardNanos) {}

  private final Committee committee;
  private final Library library;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("peer").daemon().factory());
  private final Transport transport;
  private final Map<Hash, Long> headNanos = new ConcurrentHashMap<>();
  private final Map<Long, Authored> authoredBySlot = new ConcurrentHashMap<>();
  private final AtomicInteger votesHeard = new AtomicInteger();
  private final AtomicInteger connections = new AtomicInteger();
  private volatile Status own;
  private volatile Status heard;
  private volatile @Nullable PeerId node;
  private volatile @Nullable Long greetedNanos;

  LabPeer(Committee committee, Library library, Header head) throws IOException {
    this.committee = committee;
    this.library = library;
    Header genesis = committee.genesis();
    own = status(head.id(), library.ancestor(head, Plan.FINALITY_LAG_BLOCKS).id());
    heard = status(genesis.id(), genesis.id());
    transport =
        new Transport(
            Identity.random(),
            new Address("127.0.0.1", 0),
            event -> thread.execute(() -> take(event)));
    thread.scheduleAtFixedRate(this::sendStatus, 1, 1, SECONDS);
  }

  Address address() {
    return new Address("127.0.0.1", transport.port());
  }

  /** Hands the node a block's transactions, as gossip would have. */
  void gossip(Block block) {
    send(new Transactions(block.body().transactions()));
  }

  /** N6: by short ids, so the node must ask for whatever it has not pooled. */
  static Announce announcementOf(Block block) {
    return Announce.inShort(block);
  }

  synchronized void announce(Announce announcement) {
    send(announcement);
    if (announcement.header().number() >= own.head().number()) {
      own = status(announcement.header().id(), own.finalized());
      sendStatus();
    }
  }

  /** A node that follows votes gets a round of them. Any other asks for the justification. */
  synchronized void finalizeBlock(Header block) {
    if (block.number() > own.finalized().number()) {
      own = status(own.head(), block.id());
      sendStatus();
      if (heard.followsVotes()) {
        send(committee.votes(VoteKind.PREVOTE, block.id()));
        send(committee.votes(VoteKind.PRECOMMIT, block.id()));
      }
    }
  }

  /** Has the other validators say that they are running, and are where the node is. */
  synchronized void beat(long slot) {
    send(committee.heartbeats(heard.position(), slot, own.head()));
  }

  void finalizeBehind(Header head) {
    finalizeBlock(library.ancestor(head, Plan.FINALITY_LAG_BLOCKS));
  }

  /** Where the node last said that it stood. */
  Status heard() {
    return heard;
  }

  @Nullable Long greetedNanos() {
    return greetedNanos;
  }

  /** When the node first named this block as its head. */
  @Nullable Long headNanos(Header block) {
    return headNanos.get(block.hash());
  }

  @Nullable Authored authored(long slot) {
    return authoredBySlot.get(slot);
  }

  int votesHeard() {
    return votesHeard.get();
  }

  int connections() {
    return connections.get();
  }

  private Status status(BlockId head, BlockId finalized) {
    return new Status(head, finalized, committee.positionOf(finalized));
  }

  private void take(Event event) {
    if (event instanceof Event.Connected connected) {
      greet(connected.peer());
    } else if (event instanceof Event.Received received) {
      hear(received.message());
      transport.handled(received);
    }
  }

  private synchronized void greet(PeerId peer) {
    connections.incrementAndGet();
    node = peer;
    send(new Hello(Hello.VERSION, committee.genesis().hash(), "lab", "", List.of()));
    sendStatus();
    send(new Wants(true, false, null, MemberMask.EVERYBODY));
  }

  private void hear(Message message) {
    long nowNanos = System.nanoTime();
    switch (message) {
      case Status status -> {
        headNanos.putIfAbsent(status.head().hash(), nowNanos);
        heard = status;
        if (greetedNanos == null) {
          greetedNanos = nowNanos;
        }
      }
      case Announce(Header header, var entries) when entries != null && committee.isNodes(header) ->
          authoredBySlot.putIfAbsent(header.slot(), new Authored(header, entries.size(), nowNanos));
      case Votes votes when committee.hasNodesVote(votes) -> votesHeard.incrementAndGet();
      case GetPeers _ -> send(new Peers(List.of()));
      case Request request -> send(library.answer(request, own));
      default -> {}
    }
  }

  private synchronized void sendStatus() {
    send(own);
  }

  private void send(Message message) {
    PeerId peer = node;
    if (peer != null) {
      transport.send(peer, message);
    }
  }

  @Override
  public void close() {
    transport.close();
    thread.shutdownNow();
  }
}
