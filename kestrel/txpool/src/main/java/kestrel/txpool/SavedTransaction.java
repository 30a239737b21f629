package kestrel.txpool;

import java.util.List;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a restart needs of an accepted transaction. The claim is saved too, because the program will
 * not name the sender of a transaction whose nonce has been used.
 *
 * @param claim null if the program has never called the transaction valid on this node
 * @param lastBlock unsigned
 */
public record SavedTransaction(
    Transaction transaction, @Nullable Claim claim, long lastBlock, Bid bid) {
  /** In an export, a last block from here on means that there is none. */
  private static final long NEVER = 0xffff_ffffL;

  /** What a transaction would use up. */
  public record Claim(Key sender, long nonce) {}

  /** For one that another client had accepted. */
  public static SavedTransaction unclaimed(Transaction transaction) {
    return new SavedTransaction(transaction, null, Validity.Valid.NO_EXPIRY, Bid.NONE);
  }

  /** Reads a line of an export (R5.2). */
  public static SavedTransaction parse(String line) {
    String[] fields = line.split(" ", -1);
    Transaction transaction = Transaction.decode(Hex.decode(fields[0]));
    if (fields.length == 1) {
      return unclaimed(transaction);
    }
    if (fields.length != 5) {
      throw new IllegalArgumentException("a line has one field or five");
    }
    long lastBlock = Long.parseUnsignedLong(fields[3]);
    return new SavedTransaction(
        transaction,
        new Claim(
            ScaleReader.decode(Hex.decode(fields[1]), ScaleReader::key),
            Long.parseUnsignedLong(fields[2])),
        Long.compareUnsigned(lastBlock, NEVER) < 0 ? lastBlock : Validity.Valid.NO_EXPIRY,
        new Bid(Long.parseUnsignedLong(fields[4]), List.of()));
  }

  /** The next node may find its sender short of funds, and the program then names no nonce. */
  public String toLine() {
    String hex = Hex.encode(transaction.encode());
    return claim == null
        ? hex
        : String.join(
            " ",
            hex,
            claim.sender.toString(),
            Long.toUnsignedString(claim.nonce),
            Long.toUnsignedString(lastBlock),
            Long.toUnsignedString(bid.priority()));
  }

  public static SavedTransaction read(ScaleReader in) {
    return new SavedTransaction(Transaction.read(in), readClaim(in), in.u64(), readBid(in));
  }

  /** As earlier versions wrote it. */
  public static SavedTransaction readWithoutExpiry(ScaleReader in) {
    return new SavedTransaction(
        Transaction.read(in), readClaim(in), Validity.Valid.NO_EXPIRY, Bid.NONE);
  }

  public void writeTo(ScaleWriter out) {
    out.put(transaction)
        .option(claim, (to, each) -> to.key(each.sender).u64(each.nonce))
        .u64(lastBlock)
        .u64(bid.priority())
        .list(bid.replaced(), ScaleWriter::hash);
  }

  private static Bid readBid(ScaleReader in) {
    return new Bid(in.u64(), in.list(ScaleReader::hash));
  }

  private static @Nullable Claim readClaim(ScaleReader in) {
    return in.option(claim -> new Claim(claim.key(), claim.u64()));
  }
}
