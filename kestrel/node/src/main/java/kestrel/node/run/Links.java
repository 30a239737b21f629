package kestrel.node.run;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.codec.wire.GetState;
import kestrel.codec.wire.GetWitness;
import kestrel.codec.wire.Message;
import kestrel.codec.wire.Request;
import kestrel.consensus.Effect;
import kestrel.consensus.Event;
import kestrel.consensus.net.Query;
import kestrel.consensus.net.StoredChain;
import kestrel.network.Transport;
import kestrel.store.PrunedState;
import kestrel.store.UnknownState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The effects that concern peers: reaching them, checking what they sign, and answering them. */
record Links(
    Transport transport,
    StoredChain chain,
    Executor verifiers,
    Executor servers,
    Executor stateServers,
    Consumer<Event> events) {
  private static final Logger log = LoggerFactory.getLogger(Links.class);

  void dial(Effect.Dial dial) {
    transport.dial(dial.address(), dial.mayBePrivate());
  }

  void pause(Effect.Pause pause) {
    transport.pause(pause.peer(), pause.millis());
  }

  void send(Effect.Send send) {
    transport.send(send.peer(), send.message());
  }

  void disconnect(Effect.Disconnect disconnect) {
    if (disconnect.misbehaved()) {
      log.info("Dropping {}: {}", disconnect.peer(), disconnect.reason());
    } else {
      log.debug("Closing {}: {}", disconnect.peer(), disconnect.reason());
    }
    transport.disconnect(disconnect.peer(), disconnect.reason());
  }

  void handled(Event.Received received) {
    transport.handled(received);
  }

  void verify(Effect.Verify verify) {
    verifiers.execute(() -> events.accept(verify.check().run()));
  }

  void serve(Effect.Serve serve) {

    // A validator that lacks part of a block must not queue behind those who are joining or
    // checking.
    Request request = serve.query().request();
    Executor threads =
        request instanceof GetState || request instanceof GetWitness ? stateServers : servers;
    threads.execute(() -> {
      Message answer = answer(serve);
      Event served = new Event.Served(serve.peer(), answer.encode().length);
      transport.send(serve.peer(), answer, () -> events.accept(served));
    });
  }

  /**
   * No work is done for a peer that has gone, or asking and leaving would grow the queue for ever.
   */
  private Message answer(Effect.Serve serve) {
    Query query = serve.query();
    try {
      return transport.isConnected(serve.peer())
          ? query.answerFrom(chain)
          : query.request().emptyAnswer();
    } catch (PrunedState | UnknownState notKept) {
      return query.request().emptyAnswer();
    }
  }
}
