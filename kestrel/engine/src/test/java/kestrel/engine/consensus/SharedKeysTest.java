package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.News;
import kestrel.engine.api.StartState;
import kestrel.engine.validator.HeartbeatPool;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.LocalValidators;
import kestrel.engine.validator.Voter;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What consensus does for a holder whose keys are behind a signer. */
class SharedKeysTest {
  /** It leaves the drafting to a partner, and has no order to wait for. */
  private static final class Follower implements KeyHolder {
    int timesAfterRules;

    @Override
    public Arrivals take(Event event) {
      return Arrivals.NONE;
    }

    @Override
    public boolean sign(List<SigningRequest> orders) {
      return false;
    }

    @Override
    public Effect.@Nullable Build plan(Effect.Build allowed) {
      return null;
    }

    @Override
    public void noteHeld(Vote vote, boolean isOwn) {}

    @Override
    public void noteHeld(Heartbeat heartbeat) {}

    @Override
    public void beforeRules() {}

    @Override
    public boolean servesOneNode() {
      return false;
    }

    @Override
    public boolean isReading() {
      return false;
    }

    @Override
    public void noteFinalized(List<Header> blocks, Position mark) {}

    @Override
    public void afterRules(Voter voter, boolean hasDiverged) {
      timesAfterRules++;
    }

    @Override
    public long wakeMillis() {
      return Long.MAX_VALUE;
    }
  }

  private final Story story = new Story(4);
  private final KeyHolder.Arrivals arrivals = KeyHolder.Arrivals.collecting();

  @Test
  void aHolderThatBuildsNothingAndNeedsNoAnswerHoldsUpNoRule() {
    Follower holder = new Follower();
    List<SigningLog> logs = List.of(SigningLog.empty(story.set.member(0), true));
    Consensus node =
        new Consensus(
            StartState.atGenesis(story.genesis, logs, story.claimSecrets(), story.now),
            EngineLimits.NODE,
            _ -> holder);
    node.admitLaunchedKeys();
    long dueMillis = Story.PARAMS.slotStartMillis(story.slotWhere(0, 0, 0));

    assertThat(node.settle(dueMillis)).isEmpty();
    assertThat(holder.timesAfterRules).isOne();

    node.votes(story.votes(PREVOTE, 1, story.genesis, 1, 2, 3));
    node.votes(story.votes(PRECOMMIT, 1, story.genesis, 1, 2, 3));
    assertThat(node.settle(dueMillis)).hasExactlyElementsOfTypes(Effect.Persist.class);
  }

  @Test
  void aKeysVoteIsKeptAsItsOwnOnlyUpToTheNextRound() {
    Vote next = story.votes(PREVOTE, 2, story.genesis, 0).getFirst();
    Vote far = story.votes(PREVOTE, 3, story.genesis, 0).getFirst();
    Vote other = story.votes(PREVOTE, 1, story.genesis, 1).getFirst();
    arrivals.cast().addAll(List.of(next, far));
    arrivals.votes().add(other);

    story.node.arrived(arrivals);

    assertThat(story.node.takeNews())
        .containsExactly(
            new News.VoteHeld(next, true),
            new News.VoteHeld(far, false),
            new News.VoteHeld(other, false));
  }

  @Test
  void aKeysVoteThatComesFromTheSignerKeepsItsTurnToAuthor() {
    long slot = story.slotWhere(3, 0, 1);
    story.atSlot(slot - 1);
    story.prevote(story.genesis, 0, 1, 2);
    arrivals.cast().addAll(story.votes(PREVOTE, 1, story.genesis, 3));
    story.node.arrived(arrivals);

    story.atSlot(slot);
    story.valid(story.block(story.genesis, slot, 1, null));
    assertThat(story.node.head()).isEqualTo(story.genesis);
  }

  @Test
  void whatThePartnerShowsComesInHoweverManyOthersItsAuthorHasSealed() {
    story.atSlot(1);
    for (int rival = 0; rival < EngineLimits.NODE.blocksPerAuthor(); rival++) {
      story.valid(story.block(story.genesis, 1));
    }
    Header bare = story.block(story.genesis, 1);
    Header whole = story.block(story.genesis, 1);
    arrivals.headers().add(bare);
    arrivals.blocks().add(new Block(whole, Body.EMPTY));

    story.node.arrived(arrivals);
    story.settle();

    assertThat(story.node.statusOf(bare.hash())).isEqualTo(BlockStatus.HEADER);
    assertThat(story.effects(Effect.Execute.class)).endsWith(new Effect.Execute(whole));
  }

  @Test
  void heartbeatsFromTheSignerAreHeld() {
    story.atSlot(1);
    arrivals.heartbeats().add(story.heartbeatOf(0, 1, Challenge.NONE));

    story.node.arrived(arrivals);

    assertThat(story.node.heldHeartbeats()).isEqualTo(arrivals.heartbeats());
  }

  @Test
  void theSignersKeysReplaceThoseHeldBefore() {
    Story holding = new Story(4, 0, 1);
    LocalValidators keys = holding.parts.keys();
    KeyState last = keys.states().getLast();

    keys.replace(List.of(keys.members().getLast()));

    assertThat(keys.states()).containsExactly(last);
  }

  @Test
  void aDraftNeedEchoOnlyTheHeartbeatsThatWereHeldByAGivenTime() {
    Challenge challenge = new Challenge(9, 9);
    story.atSlot(1);
    story.node.heartbeats(List.of(story.heartbeatOf(0, 1, challenge)));
    HeartbeatPool pool = story.parts.heartbeats();

    assertThat(pool.challengesAfter(story.genesis, story.now)).containsExactly(challenge);
    assertThat(pool.challengesAfter(story.genesis, story.now - 1)).isEmpty();
  }
}
