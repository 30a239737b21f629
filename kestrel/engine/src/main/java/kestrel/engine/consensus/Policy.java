package kestrel.engine.consensus;

import kestrel.protocol.vote.Justification;

/**
 * What the spec adds to F9's rules for a running node alone. It only delays what the rules would
 * sign, says a word, or stops the node. A script compares the rules to the millisecond, and so C5
 * has it run with {@link #NONE}. The simulator runs {@link RunningPolicy}, as a node does.
 */
interface Policy {
  Policy NONE =
      new Policy() {
        @Override
        public boolean speak() {
          return false;
        }

        @Override
        public long wordDueMillis() {
          return Long.MAX_VALUE;
        }

        @Override
        public long prevoteDueMillis() {
          return Long.MIN_VALUE;
        }

        @Override
        public void await(Justification justification) {}
      };

  /** B8.1: has the keys give their words for the next slot, and says whether that was due. */
  boolean speak();

  /** When {@link #speak} is next due, on the slot clock. */
  long wordDueMillis();

  /** Until when, on the slot clock, a prevote waits for a block that would beat its target. */
  long prevoteDueMillis();

  /** D3: the target is being fetched, and the node diverges if a header on the way fails. */
  void await(Justification justification);
}
