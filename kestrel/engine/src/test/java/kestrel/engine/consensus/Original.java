package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Position;

/** A process that is at work with member 0's key, beside which a test can start others. */
final class Original {
  enum Disk {
    EMPTY,
    COPY
  }

  final Story story = new Story(4, 0);
  final List<Header> chain = new ArrayList<>();

  Original() {
    story.restart();
    while (story.sealed.isEmpty()) {
      chain.add(story.finalizeNextSlot());
    }
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    story.sealed.clear();
  }

  /** It has caught up with the chain and the rounds, and has heard no vote of its key. */
  Story startAnother(Disk disk) {
    SigningLog log = story.logOf(0);
    Story second =
        story.secondMachine(disk == Disk.COPY ? log : SigningLog.empty(log.key(), false));
    chain.forEach(second::valid);
    second.endRound(story.node.position().round() - 1, chain.getLast());
    assertThat(second.node.position()).isEqualTo(story.node.position());
    second.at(second.now + Story.T);
    return second;
  }

  /** Its peers then give it the votes that ended the last round. */
  void restart() {
    long lastRound = story.node.position().round() - 1;
    story.restart();
    story.endRound(lastRound, chain.getLast());
  }

  static List<Position> positionsOf(Story process) {
    return process.cast.stream().map(vote -> vote.ballot().position()).toList();
  }

  /** The second has voted and sealed, but in no round or slot of the first's. */
  static void assertSignApart(Story first, Story second) {
    assertThat(positionsOf(second)).isNotEmpty().noneMatch(positionsOf(first)::contains);
    List<Long> slots = first.sealed.stream().map(Header::slot).toList();
    assertThat(second.sealed).map(Header::slot).isNotEmpty().noneMatch(slots::contains);
  }
}
