package kestrel.engine.consensus;

import kestrel.engine.forkchoice.LateRivals;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.validator.WordSender;
import kestrel.protocol.vote.Justification;

/** The policy of a node on a real network. Its authors also wait for late parents (F10). */
final class RunningPolicy implements Policy {
  private final ConsensusParts parts;
  private final WordSender speaking;
  private final LateRivals rivals;

  RunningPolicy(ConsensusParts parts) {
    this.parts = parts;
    speaking = new WordSender(parts.genesis.params(), parts.words, parts.pace, parts.seals);
    rivals = new LateRivals(parts.genesis.params(), parts.clock, parts.tree, parts.turns);
    parts.authoring.awaitLateParents();
  }

  @Override
  public boolean speak() {
    return speaking.speak();
  }

  @Override
  public long wordDueMillis() {
    return speaking.dueMillis();
  }

  @Override
  public long prevoteDueMillis() {
    return rivals.areCommon() && parts.voting().candidate() instanceof LiveBlock candidate
        ? rivals.dueMillis(candidate)
        : Long.MIN_VALUE;
  }

  @Override
  public void await(Justification justification) {
    parts.finalizing.await(justification);
  }
}
