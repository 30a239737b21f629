package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/**
 * Where this node's keys are: with the node, or behind a signer that may serve a partner too. The
 * rules of F9 fire alike for both, and this is all that they see of the difference.
 */
public interface KeyHolder {
  /** The parts of consensus that a holder is made from. */
  record Parts(
      Header genesis,
      SlotClock clock,
      BlockTree tree,
      HeaderAdmission placement,
      VotePool votes,
      HeartbeatPool heartbeats,
      ChainProgress progress,
      LocalValidators keys,
      BlockAuthor author,
      WriteSequencer writes,
      Outbox outbox) {}

  /**
   * What has come for consensus by way of the holder.
   *
   * @param cast the keys' own votes
   * @param blocks these pass (B3), and their bodies match
   * @param proofs for all the keys (N3), or none if they have not changed
   */
  record Arrivals(
      List<Vote> cast,
      List<Vote> votes,
      List<Header> headers,
      List<Block> blocks,
      List<Heartbeat> heartbeats,
      List<Word> words,
      List<Hello.Proof> proofs) {
    public static final Arrivals NONE =
        new Arrivals(List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

    /** One whose lists can be added to. */
    public static Arrivals collecting() {
      return new Arrivals(
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>());
    }
  }

  /** R5.3: whether the keys sign for this node alone, and so not without it. */
  boolean servesOneNode();

  /** Sees every event before the rest of the engine does. */
  Arrivals take(Event event);

  /** Says whether the rules must wait for an {@link Event.Signed}. S3's first step is done. */
  boolean sign(List<SigningRequest> orders);

  /** B7 lets a key author this. Gives what to build, or null if nothing is to be built yet. */
  Effect.@Nullable Build plan(Effect.Build allowed);

  /** A vote has come to be held, which may be one of these keys' that the logs lack. */
  void noteHeld(Vote vote, boolean isOwn);

  /** A heartbeat has come to be held, which may be a twin's. */
  void noteHeld(Heartbeat heartbeat);

  /** Comes before the rules that sign. */
  void beforeRules();

  /** G13: whether the rules that sign must wait to hear which claims the chain counts. */
  boolean isReading();

  /** F has moved by these blocks, the last of which was marked at that position. */
  void noteFinalized(List<Header> blocks, Position mark);

  /** Comes once no rule applies. */
  void afterRules(Voter voter, boolean hasDiverged);

  /** When, on the timer, it next has something to do; {@code Long.MAX_VALUE} if never. */
  long wakeMillis();
}
