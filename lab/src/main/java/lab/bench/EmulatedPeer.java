package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One member among the node's peers, with an address and a connection of its own. It passes on what
 * the emulated network has done (N6, N7, N9). Only the thread of its {@link Neighbours} calls it.
 */
final class EmulatedPeer implements AutoCloseable {
  /** With the features of 0.2.0, and none that it would have to act on (N3.1). */
  private static final String CLIENT = "lab +7";

  private static final int MOST_LAG_MILLIS = 30;

  /** In a mesh the node supplies as much as it is supplied (spec/policy/gossip.md). */
  private static final int TAKERS_OF_VOTES = 6;

  private static final int TAKERS_OF_OFFERS = 7;
  private static final int TAKERS_OF_ENTRIES = 3;

  /** How far this peer has come with one stage of a round. */
  private static final class Relaying {
    final Round.Casting casting;
    int held;
    int shown;

    Relaying(Round.Casting casting) {
      this.casting = casting;
    }
  }

  private final Emulation emulation;
  private final int index;
  private final int member;
  private final long lagNanos;
  private final RandomGenerator random;
  private final Identity identity = Identity.random();
  private final Transport transport;
  private final Address address;
  private final PaymentStream.Reader payments;
  private final List<Relaying> relayings = new ArrayList<>();
  private final List<Round> undecided = new ArrayList<>();
  private BlockId head;
  private BlockId finalized;
  private @Nullable PeerId node;
  private Wants wanted = Wants.NOTHING;
  private long nodesRound;

  EmulatedPeer(Emulation emulation, int index, Neighbours neighbours) throws IOException {
    this.emulation = emulation;
    this.index = index;
    this.member = emulation.committee().emulatedMember(index);
    this.random = emulation.random("peer " + index);
    this.lagNanos = isInMesh() ? random.nextLong(MILLISECONDS.toNanos(MOST_LAG_MILLIS)) : 0;
    this.payments = emulation.payments().new Reader();
    this.head = emulation.committee().genesis().id();
    this.finalized = head;
    // A node shares out its work and its places by subnet (N4).
    String host = "127.2." + (index + 1) + ".1";
    this.transport =
        new Transport(identity, new Address(host, 0), event -> neighbours.take(this, event));
    this.address = new Address(host, transport.port());
  }

  Address address() {
    return address;
  }

  boolean isConnected() {
    return node != null;
  }

  /** Whether its announcements have the block's entries. */
  boolean givesEntries() {
    return isInMesh() ? wanted.entries() : isFeeding();
  }

  void greet(PeerId peer) {
    node = peer;
    wanted = Wants.NOTHING;
    transport.vet(peer, true);
    Hash genesis = emulation.committee().genesis().hash();
    SigningKey key = emulation.committee().signer(member);
    Hello.Proof proof =
        new Hello.Proof(key.key(), key.sign(Hello.Proof.message(genesis, identity.key())));
    send(new Hello(Hello.VERSION, genesis, CLIENT, "", List.of(proof)));
    sendStatus();
    send(new Route(0, false));
    send(wants());
  }

  void lose(PeerId peer) {
    if (peer.equals(node)) {
      node = null;
    }
  }

  /** Answers what needs no block. */
  void hear(Event.Received received) {
    switch (received.message()) {
      case Status status -> nodesRound = status.position().round();
      case Wants wants -> wanted = wants;
      case WantVotes want -> sendVotes(want);
      case WantTransactions want ->
          send(
              new Transactions(
                  want.shortIds().stream()
                      .map(emulation.payments()::find)
                      .filter(Objects::nonNull)
                      .toList()));
      case HaveTransactions offer when random.nextInt(TAKERS_OF_OFFERS) == 0 ->
          send(new WantTransactions(offer.shortIds()));
      case GetPeers _ -> send(new Peers(List.of()));
      default -> {}
    }
    transport.handled(received);
  }

  void announce(Announce whole) {
    if (!isInMesh()) {
      relayPayments();
    }
    send(givesEntries() ? whole : new Announce(whole.header(), null));
  }

  /** Its next Status says so. */
  void moveHeadTo(BlockId block) {
    if (block.number() > head.number()) {
      head = block;
    }
  }

  void join(Round round) {
    undecided.add(round);
    relayings.add(new Relaying(round.prevotes()));
    relayings.add(new Relaying(round.precommits()));
  }

  /** Sends the votes that the node wants, and with {@code showsRest} the bits of the others. */
  void relayVotes(boolean showsRest) {
    long nowNanos = System.nanoTime() - lagNanos;
    boolean pushesAll = isFeeding();
    for (Relaying relaying : relayings) {
      List<Round.Arrival> arrivals = relaying.casting.arrivals();
      List<Round.Arrival> due = new ArrayList<>();
      while (relaying.held < arrivals.size() && arrivals.get(relaying.held).nanos() <= nowNanos) {
        Round.Arrival next = arrivals.get(relaying.held++);
        if (isInMesh()
            ? next.member() == member || wanted.members().names(next.member())
            : pushesAll) {
          due.add(next);
        }
      }
      long round = relaying.casting.ballot().position().round();
      boolean hasNews = !due.isEmpty() || (showsRest && relaying.shown < relaying.held);
      if (hasNews && nodesRound > 0 && round >= nodesRound - 1) {
        relaying.shown = relaying.held;
        // Votes past a quorum may wait (N7).
        if (nowNanos < relaying.casting.quorumNanos()) {
          emulation.conduct().noteRelayed(due, System.nanoTime());
        }
        send(relaying.casting.message(relaying.held, due));
      }
    }
    while (!undecided.isEmpty() && undecided.getFirst().precommits().quorumNanos() <= nowNanos) {
      finalized = undecided.removeFirst().block().id();
      moveHeadTo(finalized);
      relayings.removeIf(each -> each.casting.ballot().position().round() < finalized.number());
      sendStatus();
    }
  }

  /** What is due while the node wants none is not offered later, so it comes with its block. */
  void relayPayments() {
    List<Transaction> due =
        payments.dueBy(System.nanoTime() - lagNanos).stream()
            .map(PaymentStream.Payment::transaction)
            .toList();
    boolean wantsSome = wanted.leastPriority() instanceof Long least && !Wants.isReport(least);
    for (int from = 0; from < due.size(); from += Transactions.MAX_COUNT) {
      List<Transaction> part =
          due.subList(from, Math.min(due.size(), from + Transactions.MAX_COUNT));
      if (isFeeding()) {
        send(new Transactions(part));
      } else if (isInMesh() && wanted.offers() && wantsSome) {
        send(new HaveTransactions(part.stream().map(Transaction::shortId).toList()));
      }
    }
  }

  Status status() {
    long setId = emulation.committee().positionOf(finalized).setId();
    long round = index < emulation.supply().relays ? finalized.number() + 1 : 0;
    return new Status(
        head, finalized, new Position(setId, round), emulation.timetable().wallMillis());
  }

  void sendStatus() {
    send(status());
  }

  void send(Message message) {
    if (node instanceof PeerId peer) {
      emulation.conduct().countSent();
      transport.send(peer, message);
    }
  }

  private void sendVotes(WantVotes want) {
    for (Relaying relaying : relayings) {
      Round.Casting casting = relaying.casting;
      if (casting.ballot().position().equals(want.position())
          && casting.ballot().kind() == want.kind()) {
        List<Round.Arrival> named =
            casting.arrivals().subList(0, relaying.held).stream()
                .filter(arrival -> want.members().names(arrival.member()))
                .toList();
        send(casting.message(relaying.held, named));
      }
    }
  }

  private Wants wants() {
    if (!isInMesh()) {
      return new Wants(index == 0, false, null, MemberMask.NOBODY);
    }
    int members = emulation.committee().set().size();
    BitSet half = new BitSet();
    for (int each = index % 2; index < TAKERS_OF_VOTES && each < members; each += 2) {
      half.set(each);
    }
    boolean offers = index >= TAKERS_OF_VOTES && index < TAKERS_OF_VOTES + TAKERS_OF_OFFERS;
    boolean entries = index >= emulation.supply().peers - TAKERS_OF_ENTRIES;
    return new Wants(entries, offers, 0L, MemberMask.of(half, members));
  }

  private boolean isInMesh() {
    return emulation.supply() == Supply.MESH;
  }

  /** A turn lasts from one block's announcement to the next. */
  private boolean isFeeding() {
    return !isInMesh() && index == emulation.conduct().announced() % emulation.supply().relays;
  }

  @Override
  public void close() {
    transport.close();
  }
}
