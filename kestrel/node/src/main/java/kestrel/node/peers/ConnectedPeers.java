package kestrel.node.peers;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Request;
import kestrel.statesync.NoPeers;
import kestrel.statesync.SyncPeers;

/** The node's own peers, asked in turn. Some have no address that anyone else could dial. */
public final class ConnectedPeers implements SyncPeers {
  private static final int ANSWER_SECONDS = 20;

  private final Consumer<Event> events;
  private final AtomicLong turn = new AtomicLong();

  public ConnectedPeers(Consumer<Event> events) {
    this.events = events;
  }

  @Override
  public SyncPeers.Reply ask(LongFunction<Request> withId) throws InterruptedException {
    BlockingQueue<Optional<Answer>> heard = new ArrayBlockingQueue<>(1);
    events.accept(new Event.Inquiry(turn.getAndIncrement(), withId, heard::add));
    Answer nothing = withId.apply(0).emptyAnswer();
    Answer answer =
        Objects.requireNonNullElse(heard.poll(ANSWER_SECONDS, SECONDS), Optional.of(nothing))
            .orElseThrow(NoPeers::new);
    return new SyncPeers.Reply(answer.tag() == nothing.tag() ? answer : nothing, _ -> {});
  }
}
