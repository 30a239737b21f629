package kestrel.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.PeerQuery;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.StoredChain;
import kestrel.node.Engines;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.SteppedThreads;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.PeerId;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import org.junit.jupiter.api.Test;

class PeerServiceTest {
  private static final StoredChain UNTOUCHABLE =
      (StoredChain)
          Proxy.newProxyInstance(
              StoredChain.class.getClassLoader(),
              new Class<?>[] {StoredChain.class},
              (_, method, _) -> {
                throw new AssertionError("it worked on a " + method.getName());
              });

  @Test
  void aWitnessWaitsApartFromOtherAnswersAndIsNotMadeForAPeerThatHasGone() throws IOException {
    SteppedThreads threads = new SteppedThreads();
    PeerQuery query =
        new PeerQuery(
            new GetWitness(1, Hash.ZERO), Engines.alone().consensus().checkpoint(), List.of());

    try (Transport transport =
        new Transport(Identity.random(), new Address("127.0.0.1", 0), _ -> {})) {
      new PeerService(transport, UNTOUCHABLE, threads, Reasons.IGNORED, _ -> {})
          .serve(new Effect.Serve(new PeerId(1), query));

      assertThat(threads.step(NodeThread.SERVE)).isFalse();
      assertThat(threads.step(NodeThread.SERVE_STATE)).isTrue();
    }
  }
}
