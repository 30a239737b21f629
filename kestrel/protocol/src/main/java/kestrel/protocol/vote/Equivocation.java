package kestrel.protocol.vote;

import kestrel.crypto.Key;
import kestrel.protocol.block.Header;

/** Two signatures that an honest validator would never both make. */
public sealed interface Equivocation {
  Key offender();

  /** Two votes of one kind and position, for different targets (F2). */
  record DoubleVote(Vote first, Vote second) implements Equivocation {
    @Override
    public Key offender() {
      return first.voter();
    }
  }

  /** Two blocks of one slot (S4). */
  record DoubleBlock(Key offender, Header first, Header second) implements Equivocation {}
}
