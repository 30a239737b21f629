package kestrel.execution.pool;

import kestrel.crypto.Hash;

/** What has become of a transaction, as its watchers are told (R2). */
public sealed interface Fate {
  record Future() implements Fate {}

  record Ready() implements Fate {}

  record InBlock(Hash block) implements Fate {}

  record Retracted(Hash block) implements Fate {}

  record Finalized(Hash block) implements Fate {}

  /** Replaced by another of the same sender and nonce, with a higher priority. */
  record Usurped(Hash replacement) implements Fate {}

  /** This node has let it go, but another may yet have it finalized. */
  record Dropped() implements Fate {}

  /** Another transaction has used its nonce in a finalized block. */
  record Invalid() implements Fate {}

  /** Whether this is the last that a watcher hears. */
  default boolean isLast() {
    return switch (this) {
      case Future _, Ready _, InBlock _, Retracted _ -> false;
      case Finalized _, Usurped _, Dropped _, Invalid _ -> true;
    };
  }
}
