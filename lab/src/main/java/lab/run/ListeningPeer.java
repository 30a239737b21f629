package lab.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.crypto.Hex;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.Wants;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import lab.record.Recorder;

/**
 * A peer that only listens, and records each header and vote that it is sent. It says that it is at
 * genesis, so that nodes ask it for nothing, and in round 1 of each peer's own set, so that they
 * send it all the votes they hold (N7).
 */
final class ListeningPeer implements AutoCloseable {
  private static final long REDIAL_MILLIS = 500;
  private static final int MAX_EARLY_MESSAGES = 10_000;

  private record Heard(Votes votes, long atMillis) {}

  private final Header genesis;
  private final MemberMask members;
  private final Recorder record;
  private final ChainRecord chain;
  private final Transport transport;
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final Set<Address> undialled;
  private final Map<PeerId, Address> peers = new HashMap<>();
  private final Map<PeerId, Long> setOfPeer = new HashMap<>();
  private final NavigableMap<Long, ValidatorSet> sets = new TreeMap<>();
  private final Map<Ballot, BitSet> recorded = new HashMap<>();

  /** Votes of sets whose members are not known yet. */
  private List<Heard> early = new ArrayList<>();

  ListeningPeer(
      Header genesis, List<Address> nodes, MemberMask members, Recorder record, ChainRecord chain)
      throws IOException {
    this.genesis = genesis;
    this.members = members;
    this.record = record;
    this.chain = chain;
    this.undialled = new HashSet<>(nodes);
    this.transport = new Transport(Identity.random(), new Address("0.0.0.0", 0), events::add);
    sets.put(Position.first(genesis.hash()).setId(), requireNonNull(genesis.announcement()));
  }

  void run() throws InterruptedException {
    long nextTickMillis = 0;
    while (!Thread.interrupted()) {
      if (System.currentTimeMillis() >= nextTickMillis) {
        nextTickMillis = System.currentTimeMillis() + REDIAL_MILLIS;
        undialled.forEach(transport::dial);
        undialled.clear();
        peers.keySet().forEach(this::report);
      }
      if (events.poll(REDIAL_MILLIS, MILLISECONDS) instanceof Event event) {
        handle(event);
      }
    }
  }

  @Override
  public void close() {
    transport.close();
  }

  private void handle(Event event) {
    switch (event) {
      case Event.Connected(PeerId peer, _, _, Address dialled, _) when dialled != null -> {
        peers.put(peer, dialled);
        transport.send(peer, new Hello(Hello.VERSION, genesis.hash(), "lab", "", List.of()));
        report(peer);
        transport.send(peer, new Wants(false, false, null, members));
      }
      case Event.DialFailed(Address address, _) -> undialled.add(address);
      case Event.Disconnected(PeerId peer, _, _) -> {
        setOfPeer.remove(peer);
        if (peers.remove(peer) instanceof Address address) {
          undialled.add(address);
        }
      }
      case Event.Received received -> {
        receive(received.peer(), received.message());
        transport.handled(received);
      }
      default -> {}
    }
  }

  private void receive(PeerId peer, Message message) {
    switch (message) {
      case Status status -> {
        Long setId = status.position().setId();
        if (!setId.equals(setOfPeer.put(peer, setId))) {
          report(peer);
        }
      }
      case Announce announce -> chain.saw(announce.header(), null);
      case Votes votes -> hear(new Heard(votes, System.currentTimeMillis()));
      case Justifications answer -> learnSets(answer);
      case Request request -> transport.send(peer, request.emptyAnswer());
      default -> {}
    }
  }

  private void report(PeerId peer) {
    long setId = setOfPeer.getOrDefault(peer, sets.lastKey());
    transport.send(peer, new Status(genesis.id(), genesis.id(), new Position(setId, 1)));
    if (setId > sets.lastKey()) {
      transport.send(peer, new GetJustifications(sets.lastKey() - sets.firstKey(), sets.lastKey()));
    }
  }

  /** The request's id says which set it began with. */
  private void learnSets(Justifications answer) {
    long setId = sets.firstKey() + answer.id();
    for (Justifications.Item item : answer.items()) {
      if (item.header().announcement() instanceof ValidatorSet next) {
        sets.putIfAbsent(++setId, next);
      }
    }
    List<Heard> waiting = early;
    early = new ArrayList<>();
    waiting.forEach(this::hear);
  }

  private void hear(Heard heard) {
    Votes votes = heard.votes();
    ValidatorSet set = sets.get(votes.ballot().position().setId());
    if (set == null && early.size() < MAX_EARLY_MESSAGES) {
      early.add(heard);
    }
    if (set == null || !votes.fits(set.size())) {
      return;
    }
    BitSet seen = recorded.computeIfAbsent(votes.ballot(), _ -> new BitSet());
    for (Vote vote : votes.votes(set)) {
      int member = set.indexOf(vote.voter());
      if (members.names(member) && !seen.get(member)) {
        seen.set(member);
        record.write(
            Recorder.line("vote")
                .put("t", heard.atMillis())
                .put("vote", Hex.encode(vote.encode())));
      }
    }
  }
}
