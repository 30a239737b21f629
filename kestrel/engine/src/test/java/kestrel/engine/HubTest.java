package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Ping;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N17.3, for a hub with two roots and a child, among seven members. */
class HubTest {
  private static final String CLIENT = Feature.append("test", Feature.OURS);

  /** So many near ones that it need not be one itself. */
  private static final List<Tree.Root> ROOTS =
      IntStream.range(0, 7)
          .mapToObj(i -> new Tree.Root("192.0.2." + (i + 1) + ":1", true, Portion.NOTHING))
          .toList();

  private final PeerStory story = PeerStory.fastMember(7, CLIENT);
  private final PeerId first = nearMember(1);
  private final PeerId second = nearMember(2);
  private final PeerId child = nearMember(3);

  /** What each root that is left would give. */
  private final Map<PeerId, Portion> rooms = new HashMap<>();

  @BeforeEach
  void becomeAHub() {
    rooms.putAll(Map.of(first, Portion.ALL, second, Portion.VOTES));
    passRounds(60);
    story.hear(
        child,
        new Tree(
            Role.LEAF, false, false, Portion.NOTHING, Portion.ALL, Portion.NOTHING, List.of()));
    passRounds(1);
    assertThat(toldTo(child).role()).isEqualTo(Role.HUB);
    assertThat(toldTo(child).gives()).isEqualTo(Portion.ALL);
  }

  @Test
  void itKeepsItsChildrenWhileOneRootCarriesTheirVotes() {
    rooms.put(first, Portion.NOTHING);
    passRounds(10);

    assertThat(toldTo(child).gives()).isEqualTo(Portion.ALL);
    assertThat(toldTo(child).isFed()).isFalse();
  }

  @Test
  void withNoRootItGivesNothing() {
    rooms.replaceAll((_, _) -> Portion.NOTHING);
    passRounds(1);

    assertThat(toldTo(child).gives()).isEqualTo(Portion.NOTHING);
  }

  private void passRounds(int count) {
    for (int i = 0; i < count; i++) {
      for (PeerId root : List.of(first, second)) {
        Portion room = rooms.getOrDefault(root, Portion.NOTHING);
        Portion asked = toldTo(root).takes();
        Portion gives = room.covers(asked) ? asked : Portion.NOTHING;
        story.hear(root, new Tree(Role.ROOT, true, false, room, Portion.NOTHING, gives, ROOTS));
      }
      story.hear(child, story.atGenesis);
      Position round = story.engine.consensus().position();
      for (VoteKind kind : List.of(VoteKind.PREVOTE, VoteKind.PRECOMMIT)) {
        story.hear(second, story.votes(kind, round, 1, 2, 3, 4, 5));
        story.verify();
      }
      story.take(Effect.Persist.class).forEach(_ -> story.handle(new Event.Persisted()));
      story.pass(200);
    }
  }

  private PeerId nearMember(int member) {
    PeerId peer = story.peer(CLIENT, PeerStory.identity(member), null, story.members.get(member));
    Ping ping = story.sentTo(peer, Ping.class).getLast();
    story.pass(2);
    story.hear(peer, new Ping(ping.value(), true));
    return peer;
  }

  private Tree toldTo(PeerId peer) {
    return story.sentTo(peer, Tree.class).getLast();
  }
}
