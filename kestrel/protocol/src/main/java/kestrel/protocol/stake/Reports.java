package kestrel.protocol.stake;

import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Vote;

/** The transactions that a node makes by itself (X12). They have no sender, and pay no fee. */
public final class Reports {
  private Reports() {}

  /** The signature is of a {@link Statement.Presence}. */
  public static Transaction presence(Key key, long number, Signature signature) {
    return finish(start(0).key(key).u32(number).signature(signature));
  }

  /** Each vote comes with its target's header, which shows the chain that it was cast on. */
  public static Transaction votes(
      Vote first, Header firstTarget, Vote second, Header secondTarget) {
    return finish(
        start(1).put(first).bytes(firstTarget.encode()).put(second).bytes(secondTarget.encode()));
  }

  public static Transaction seals(Key key, Header first, Header second) {
    return finish(start(2).key(key).bytes(first.encode()).bytes(second.encode()));
  }

  private static ScaleWriter start(int kind) {
    return new ScaleWriter().u8(4).u8(8).u8(kind);
  }

  private static Transaction finish(ScaleWriter content) {
    return Transaction.ofContent(content.toBytes());
  }
}
