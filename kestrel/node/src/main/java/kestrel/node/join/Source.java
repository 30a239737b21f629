package kestrel.node.join;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.codec.wire.Answer;
import kestrel.codec.wire.Request;

/** Somebody to ask: the network's peers, or in a test, functions. Any thread may ask. */
interface Source {
  /**
   * @param blame stops using whoever answered, for the reason given
   */
  record Reply(Answer answer, Consumer<String> blame) {}

  /** Waits for a peer and its answer. A peer that is too slow counts as having answered nothing. */
  Reply ask(LongFunction<Request> withId) throws InterruptedException;
}
