package kestrel.accepted;

import kestrel.crypto.Hash;

/** What has become of a transaction, as its watchers are told (R2). */
public sealed interface TransactionStatus {
  record Future() implements TransactionStatus {}

  record Ready() implements TransactionStatus {}

  record InBlock(Hash block) implements TransactionStatus {}

  record Retracted(Hash block) implements TransactionStatus {}

  record Finalized(Hash block) implements TransactionStatus {}

  /** This rival has used its nonce, in a finalized block. */
  record Usurped(Hash winner) implements TransactionStatus {}

  /** This node cannot tell what has become of it, or what will. */
  record Dropped() implements TransactionStatus {}

  /** It can never run, and its nonce is unused. */
  record Invalid() implements TransactionStatus {}

  /** Whether this is the last that a watcher hears. */
  default boolean isLast() {
    return switch (this) {
      case Future _, Ready _, InBlock _, Retracted _ -> false;
      case Finalized _, Usurped _, Dropped _, Invalid _ -> true;
    };
  }
}
