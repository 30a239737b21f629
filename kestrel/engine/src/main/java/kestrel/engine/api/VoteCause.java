package kestrel.engine.api;

/** The clause of F9's Propose, Prevote or Precommit that made a vote due. */
public enum VoteCause {
  /** The key is the round's primary, and the last round's estimate is not final yet. */
  PRIMARY,
  /** The key has resumed, and passes this round (S8.1). */
  RESUMED,
  /** The round can be completed already, so there is nothing to wait for. */
  COMPLETABLE,
  /** Finality is advancing, and there is a new block to vote for. */
  NEW_BLOCK,
  /** No further prevote could move the block that a quorum supports. */
  PREVOTES_SETTLED,
  /** Finality is advancing, and the prevotes show that validators are split. */
  SPLIT,
  /** None of the above, but the round's timer has fired. */
  TIMER
}
