package kestrel.node.peers;

import java.util.function.Consumer;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerQuery;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.api.StoredChain;
import kestrel.node.activity.LogAllowance;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Request;
import kestrel.store.api.StateGone;
import kestrel.transport.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The effects that concern peers: reaching them, checking what they sign, and answering them. */
public record PeerService(
    PeerNetwork transport,
    StoredChain chain,
    Threads threads,
    Reasons reasons,
    Consumer<Event> events,
    VoteChecks votes) {
  private static final Logger log = LoggerFactory.getLogger(PeerService.class);
  private static final LogAllowance DROPS = new LogAllowance();

  public PeerService(
      PeerNetwork transport,
      StoredChain chain,
      Threads threads,
      Reasons reasons,
      Consumer<Event> events) {
    this(
        transport,
        chain,
        threads,
        reasons,
        events,
        new VoteChecks(threads.executor(NodeThread.VERIFY), events));
  }

  public void dial(Effect.Dial dial) {
    transport.dial(dial.address(), dial.mayBePrivate(), dial.spared());
  }

  public void pause(Effect.Pause pause) {
    transport.pause(pause.peer(), pause.millis());
  }

  public void vet(Effect.Vet vet) {
    transport.vet(vet.peer(), vet.isVetted());
  }

  public void send(Effect.Send send) {
    transport.send(send.peer(), send.message());
  }

  public void disconnect(Effect.Disconnect disconnect) {
    if (disconnect.misbehaved()) {
      reasons.dropped(Drop.PEER_MISBEHAVED, disconnect.peer());
      log.atLevel(DROPS.take(Level.INFO))
          .log("Dropping {}: {}", disconnect.peer(), disconnect.reason());
    } else {
      log.debug("Closing {}: {}", disconnect.peer(), disconnect.reason());
    }
    transport.disconnect(disconnect.peer(), disconnect.reason());
  }

  public void handled(Event.Received received) {
    transport.handled(received);
  }

  public void verify(Effect.Verify verify) {
    if (verify.check() instanceof SignatureCheck.OfVotes check) {
      votes.add(check);
      return;
    }
    NodeThread thread =
        verify.check() instanceof SignatureCheck.OfJustification
            ? NodeThread.JUSTIFY
            : NodeThread.VERIFY;
    threads.executor(thread).execute(() -> events.accept(verify.check().run()));
  }

  public void serve(Effect.Serve serve) {

    // A validator that lacks part of a block must not queue behind those who are joining or
    // checking.
    Request request = serve.query().request();
    NodeThread thread =
        request instanceof GetState || request instanceof GetWitness
            ? NodeThread.SERVE_STATE
            : NodeThread.SERVE;
    threads
        .executor(thread)
        .execute(() -> {
          Message answer = answer(serve);
          Event served = new Event.Served(serve.peer(), answer.encode().length);
          transport.send(serve.peer(), answer, () -> events.accept(served));
        });
  }

  /**
   * No work is done for a peer that has gone, or asking and leaving would grow the queue for ever.
   */
  private Message answer(Effect.Serve serve) {
    PeerQuery query = serve.query();
    if (!transport.isConnected(serve.peer())) {
      reasons.dropped(Drop.REQUEST_PEER_GONE, query.request());
      return query.request().emptyAnswer();
    }
    try {
      return query.answerFrom(chain);
    } catch (StateGone _) {
      reasons.dropped(Drop.REQUEST_STATE_GONE, query.request());
      return query.request().emptyAnswer();
    }
  }
}
