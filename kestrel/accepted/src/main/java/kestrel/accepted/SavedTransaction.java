package kestrel.accepted;

import java.util.List;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.wire.CopyName;
import kestrel.txpool.PooledTransaction;
import org.jspecify.annotations.Nullable;

/**
 * What a restart, or another client, needs of a kept transaction. The numbers are unsigned.
 *
 * @param senderNonce null if nothing has named it yet
 * @param owners the nodes for which it is kept (N15.2)
 */
public record SavedTransaction(
    Transaction transaction,
    @Nullable SenderNonce senderNonce,
    long lastBlock,
    long priority,
    List<CopyName> owners) {
  public static final List<CopyName> OWN = List.of(CopyName.SELF);

  /** In an export, a last block from here on means that there is none. */
  private static final long NEVER = 0xffff_ffffL;

  /** What a transaction would use up. */
  public record SenderNonce(Key sender, long nonce) {
    static SenderNonce of(PooledTransaction entry) {
      return new SenderNonce(entry.sender, entry.nonce);
    }

    /** One that has no name (X7) is its own sender, and so has a record to itself. */
    static SenderNonce ofNameless(Transaction transaction) {
      return new SenderNonce(Key.fromBytes(transaction.hash().toBytes()), 0);
    }
  }

  /** For one of which only the bytes are known. */
  public static SavedTransaction unnamed(Transaction transaction) {
    return new SavedTransaction(transaction, null, Validity.Valid.NO_EXPIRY, 0, OWN);
  }

  /** The same, from a peer that may have made it up (R5.7). */
  public static SavedTransaction hearsay(Transaction transaction) {
    return new SavedTransaction(transaction, null, Validity.Valid.NO_EXPIRY, 0, List.of());
  }

  /** Reads a line of an export (R5.2). */
  public static SavedTransaction parse(String line) {
    String[] fields = line.split(" ", -1);
    Transaction transaction = Transaction.decode(Hex.decode(fields[0]));
    if (fields.length == 1) {
      return unnamed(transaction);
    }
    if (fields.length != 5) {
      throw new IllegalArgumentException("a line has one field or five");
    }
    long lastBlock = Long.parseUnsignedLong(fields[3]);
    return new SavedTransaction(
        transaction,
        new SenderNonce(
            ScaleReader.decode(Hex.decode(fields[1]), ScaleReader::key),
            Long.parseUnsignedLong(fields[2])),
        Long.compareUnsigned(lastBlock, NEVER) < 0 ? lastBlock : Validity.Valid.NO_EXPIRY,
        Long.parseUnsignedLong(fields[4]),
        OWN);
  }

  public String toLine() {
    String hex = Hex.encode(transaction.encode());
    return senderNonce == null
        ? hex
        : String.join(
            " ",
            hex,
            senderNonce.sender.toString(),
            Long.toUnsignedString(senderNonce.nonce),
            Long.toUnsignedString(lastBlock),
            Long.toUnsignedString(priority));
  }
}
