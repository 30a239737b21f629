package kestrel.node.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import kestrel.codec.wire.Address;
import kestrel.codec.wire.GetWitness;
import kestrel.consensus.Effect;
import kestrel.consensus.PeerId;
import kestrel.consensus.net.Query;
import kestrel.consensus.net.StoredChain;
import kestrel.crypto.Hash;
import kestrel.network.Identity;
import kestrel.network.Transport;
import org.junit.jupiter.api.Test;

class LinksTest {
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
    List<Runnable> witnesses = new ArrayList<>();
    Executor others = Runnable::run;
    Query query =
        new Query(
            new GetWitness(1, Hash.ZERO), Engines.alone().consensus().checkpoint(), List.of());

    try (Transport transport =
        new Transport(Identity.random(), new Address("127.0.0.1", 0), _ -> {})) {
      new Links(transport, UNTOUCHABLE, others, others, witnesses::add, _ -> {})
          .serve(new Effect.Serve(new PeerId(1), query));

      assertThat(witnesses).hasSize(1);
      witnesses.getFirst().run();
    }
  }
}
