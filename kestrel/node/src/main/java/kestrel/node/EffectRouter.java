package kestrel.node;

import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.node.monitor.StatusCollector;
import kestrel.node.service.BlockService;
import kestrel.node.service.DiskService;
import kestrel.node.service.DivergenceService;
import kestrel.node.service.HeadPublisher;
import kestrel.node.service.PeerService;
import kestrel.node.service.PoolService;
import kestrel.node.service.ShadowRecord;

/** Hands each effect to the part that carries it out. Nothing here may block. */
record EffectRouter(
    PeerService links,
    BlockService blocks,
    DiskService writes,
    PoolService transactions,
    DivergenceService disagreements,
    HeadPublisher publisher,
    StatusCollector overviews,
    ShadowRecord shadow) {

  void carryOut(Effect effect) {
    switch (effect) {
      case Effect.Dial dial -> links.dial(dial);
      case Effect.Pause pause -> links.pause(pause);
      case Effect.Send send -> links.send(send);
      case Effect.Disconnect disconnect -> links.disconnect(disconnect);
      case Effect.Verify verify -> links.verify(verify);
      case Effect.Serve serve -> links.serve(serve);
      case Effect.Admit admit -> transactions.admit(admit.transactions());
      case Effect.Store store -> writes.store(store.block());
      case Effect.Execute execute -> blocks.execute(execute.header());
      case Effect.Build build -> blocks.build(build);
      case Effect.Persist persist -> writes.persist(persist);
      case Effect.Sign sign -> writes.sign(sign);
      case Effect.Finalize finalize -> {
        shadow.finalizing(finalize.chain());
        writes.finalize(finalize);
      }
      case Effect.Alarm alarm -> disagreements.raise(alarm);
      case Effect.Diverged diverged -> writes.inTurn(() -> disagreements.record(diverged));
      case Effect.Equivocated proof -> writes.inTurn(() -> disagreements.keep(proof.evidence()));
    }
  }

  /** Call once the event's effects have been handed out. */
  void handled(Event event, Engine engine) {
    if (event instanceof Event.Received received) {
      links.handled(received);
    }
    publisher.publish(engine.consensus());
    overviews.count(event, engine.consensus());
    shadow.follow(event, engine.consensus());
  }
}
