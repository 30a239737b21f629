package kestrel.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Event;
import kestrel.engine.api.SignatureCheck;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

class VoteChecksTest {
  private static final SigningKey SECRET = SigningKey.fromSeed(new byte[32]);
  private static final int NO_FORGERY = -1;

  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Event.Checked> results = new ArrayList<>();
  private final VoteChecks checks =
      new VoteChecks(tasks::add, event -> results.add((Event.Checked) event));

  @Test
  void aForgeryEndsOnlyItsOwnPeersCheck() {
    add(3, NO_FORGERY);
    add(4, 0);
    add(5, NO_FORGERY);
    add(6, 5);
    add(2, NO_FORGERY);

    tasks.getFirst().run();

    assertThat(results).map(Event.Checked::good).containsExactly(3, 0, 5, 5, 2);
  }

  @Test
  void whatDoesNotFitOneBatchIsLeftForAnotherThread() {
    add(64, NO_FORGERY);
    add(64, 63);
    add(1, NO_FORGERY);

    tasks.removeFirst().run();
    assertThat(results).map(Event.Checked::good).containsExactly(64, 63);

    tasks.forEach(Runnable::run);
    assertThat(results).map(Event.Checked::good).containsExactly(64, 63, 1);
  }

  private void add(int count, int forged) {
    List<Vote> votes = IntStream.range(0, count).mapToObj(i -> vote(i, i == forged)).toList();
    checks.add(new SignatureCheck.OfVotes(new PeerId(tasks.size()), votes));
  }

  private static Vote vote(int round, boolean isForged) {
    Ballot ballot = new Ballot(new Position(0, round), VoteKind.PREVOTE, new BlockId(Hash.ZERO, 0));
    return new Vote(ballot, SECRET.key(), SECRET.sign(isForged ? new byte[1] : ballot.encode()));
  }
}
