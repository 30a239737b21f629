package kestrel.consensus;

import kestrel.codec.Header;
import kestrel.codec.Vote;
import kestrel.crypto.Key;

/** Two signatures that an honest validator would never both make. */
public sealed interface Evidence {
  Key offender();

  /** Two votes of one kind and position, for different targets (F2). */
  record DoubleVote(Vote first, Vote second) implements Evidence {
    @Override
    public Key offender() {
      return first.voter();
    }
  }

  /** Two blocks of one slot (S4). */
  record DoubleBlock(Key offender, Header first, Header second) implements Evidence {}
}
