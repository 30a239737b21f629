package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import kestrel.engine.api.PeerQuery;
import kestrel.engine.api.StoredChain;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import org.junit.jupiter.api.Test;

class PeerQueryTest {
  private final PeerStory story = new PeerStory();

  @Test
  void ofJustificationsForEveryBlockOneIn32IsGivenAndThoseOfChangeBlocks() {
    List<Header> chain = new ArrayList<>();
    for (Header tip = story.genesis; tip.number() < 70; chain.add(tip)) {
      tip =
          story
              .block(tip, tip.slot() + 1, Body.EMPTY, tip.number() == 39 ? story.set : null)
              .header();
    }
    StoredChain justifiesAll =
        (StoredChain)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StoredChain.class},
                (_, _, _) -> story.justify(story.genesis.id()));
    GetBlocks request = new GetBlocks(1, new GetBlocks.UpFrom(1), 70, false);

    Blocks answer =
        (Blocks)
            new PeerQuery(request, story.engine.consensus().checkpoint(), chain)
                .answerFrom(justifiesAll);

    assertThat(answer.items())
        .hasSize(70)
        .filteredOn(item -> item.justification() != null)
        .extracting(item -> item.header().number())
        .containsExactly(1L, 32L, 40L, 64L);
  }
}
