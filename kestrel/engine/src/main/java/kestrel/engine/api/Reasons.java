package kestrel.engine.api;

import kestrel.protocol.vote.Ballot;

/**
 * Hears why the node did what it did, in order to log and count it. It must not block, and nothing
 * that the engine does depends on it.
 */
public interface Reasons {
  Reasons IGNORED = new Reasons() {};

  /** At least one of this node's keys is about to sign this. */
  default void voting(Ballot ballot, VoteCause cause) {}

  /** {@code what} is turned into text only if it is logged, so passing it costs nothing. */
  default void dropped(Drop reason, Object what) {}

  default void placed(TreePlace place) {}

  default void lostParent(ParentLoss why, String address) {}
}
