package kestrel.engine.api;

import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Roll;

/** What consensus has come to hold since it was last asked, for gossip to pass on. */
public sealed interface News {
  /** N7. {@code own} if it came from this node's signer. */
  record VoteHeld(Vote vote, boolean own) implements News {}

  /** N8. */
  record HeartbeatHeld(Heartbeat heartbeat) implements News {}

  /** N8. */
  record RollHeld(Roll roll) implements News {}

  /** N8.1. */
  record WordHeld(Word word) implements News {}

  /** N6: the block is live and whole. */
  record BlockWhole(Header header) implements News {}

  /** F has moved here, durably. */
  record Finalized(Checkpoint checkpoint, Justification justification) implements News {}
}
