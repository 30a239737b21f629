package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Wants;
import kestrel.protocol.wire.Words;
import org.junit.jupiter.api.Test;

/** N8.1: how a word crosses a node that has no key. */
class WordGossipTest {
  private final PeerStory story = new PeerStory(16);
  private final PeerId sender = knowing(1, story.members.getFirst());
  private final PeerId wanting = knowing(2);
  private final PeerId indifferent = knowing(3);
  private final long nextSlot = story.genesis.params().slotAt(story.now()) + 1;

  @Test
  void itGoesOnceToThoseThatWantItsMemberAndToTheOtherAuthors() {
    PeerId older = story.greetedPeer();
    PeerId author = knowing(4, story.members.getLast());
    story.hear(author, Wants.NOTHING);
    story.hear(indifferent, Wants.NOTHING);
    Words words = wordFor(nextSlot, story.genesis.hash());

    hear(words);
    hear(words);

    assertThat(story.sentTo(wanting, Words.class)).containsExactly(words);
    assertThat(story.sentTo(author, Words.class)).containsExactly(words);
    assertThat(List.of(sender, indifferent, older))
        .allMatch(peer -> story.sentTo(peer, Words.class).isEmpty());
  }

  @Test
  void aSentrySendsItsValidatorsToEveryone() {
    story.hear(sender, new Route(2, true));
    story.hear(indifferent, Wants.NOTHING);
    hear(wordFor(nextSlot, story.genesis.hash()));
    assertThat(story.sentTo(indifferent, Words.class)).hasSize(1);
  }

  @Test
  void oneForAnotherTimeIsNotEvenChecked() {
    hear(wordFor(nextSlot - 1, Hash.ZERO));
    hear(wordFor(nextSlot + 1, Hash.ZERO));
    assertThat(story.sentTo(wanting, Words.class)).isEmpty();
    assertThat(story.punished()).isEmpty();
  }

  @Test
  void aForgedOneEndsTheConnection() {
    hear(wordFor(nextSlot, Hash.ZERO));
    assertThat(story.sentTo(wanting, Words.class)).isEmpty();
    assertThat(story.punished()).containsExactly(sender);
  }

  private PeerId knowing(int number, SigningKey... keys) {
    return story.peer(Feature.append("test", Feature.OURS), PeerStory.identity(number), null, keys);
  }

  private Words wordFor(long slot, Hash chain) {
    SigningKey key = story.members.getFirst();
    return new Words(
        List.of(new Word(slot, true, key.key(), key.sign(Word.message(chain, slot, true)))));
  }

  private void hear(Words words) {
    story.hear(sender, words);
    story.verify();
    story.pass(50);
  }
}
