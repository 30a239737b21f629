package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import kestrel.crypto.Hash;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * Makes every request of sync (N14). Its callers say what they lack, and who says that it has it.
 *
 * <p>Three things bound a request. Its {@link Lookup} says whose turn it is. A peer may have only a
 * few open. And whole bodies, from all peers together, must fit the {@link BodyWindow}.
 */
final class Fetcher {
  final BodyWindow window;

  private final PeerContext context;
  private final Timer timer;
  private final PendingRequests requests;

  /** The timer is set for whenever another request may be due. */
  Fetcher(PeerContext context, Timer timer) {
    this.context = context;
    this.timer = timer;
    this.requests = new PendingRequests(context);
    this.window = new BodyWindow(context, timer);
  }

  Lookup newLookup() {
    return new Lookup(context, timer);
  }

  /** If it has not, the caller gets another look then. */
  boolean hasPassed(long millis) {
    if (context.now() < millis) {
      timer.at(millis);
    }
    return context.now() >= millis;
  }

  /** How many more requests the peer may be sent now. */
  int roomAt(Peer peer) {
    return requests.roomAt(peer);
  }

  /** The peer to ask now, if any. One whose hint is given as null is not to be asked. */
  @Nullable Peer next(Lookup lookup, Function<Peer, Lookup.@Nullable Hint> hints) {
    return lookup.next(peer -> roomAt(peer) > 0 ? hints.apply(peer) : null);
  }

  <A extends Answer> void ask(
      Peer peer, LongFunction<Request> withId, Class<A> type, Consumer<A> whenAnswered) {
    requests.ask(peer, withId, type, whenAnswered);
  }

  /** The answer is given as far as it is the chain below {@code top}, lowest first. */
  void askForHeaders(Peer peer, Hash top, int count, Consumer<List<Header>> whenAnswered) {
    ask(
        peer,
        id -> new GetBlocks(id, new GetBlocks.DownFrom(top), count, false),
        Blocks.class,
        answer -> whenAnswered.accept(chainDownFrom(top, answer)));
  }

  /**
   * @param take returns how many of the answer's bodies were still lacked
   */
  void askForBodies(Peer peer, List<Header> run, ToIntFunction<Blocks> take) {
    BodyWindow.Flight flight = window.asked(peer, run);
    ask(
        peer,
        id -> new GetBlocks(id, new GetBlocks.DownFrom(run.getLast().hash()), run.size(), true),
        Blocks.class,
        answer -> window.answered(flight, take.applyAsInt(answer)));
  }

  void askForJustifications(Peer peer, long setId, Consumer<Justifications> whenAnswered) {
    ask(peer, id -> new GetJustifications(id, setId), Justifications.class, whenAnswered);
  }

  /** The same, of a peer that has given no hint. It keeps no other request waiting. */
  void pollForJustifications(Peer peer, long setId, Consumer<Justifications> whenAnswered) {
    requests.askAside(
        peer, id -> new GetJustifications(id, setId), Justifications.class, whenAnswered);
  }

  /** Returns whether the answer was asked for. */
  boolean receive(Peer peer, Answer answer) {
    return requests.receive(peer, answer);
  }

  void forget(Peer peer) {
    requests.forget(peer);
  }

  /** The headers of an answer to {@code DownFrom}, as far as they are that chain, lowest first. */
  private static List<Header> chainDownFrom(Hash top, Blocks answer) {
    List<Header> chain = new ArrayList<>();
    Hash expected = top;
    for (Blocks.Item item : answer.items()) {
      if (!item.header().hash().equals(expected) || chain.size() == GetBlocks.MAX_COUNT) {
        break;
      }
      chain.add(item.header());
      expected = item.header().parentHash();
    }
    return chain.reversed();
  }
}
