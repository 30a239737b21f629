package kestrel.protocol.block;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** A block's transactions, in order (E5). */
public record Body(List<Transaction> transactions) implements Encodable {
  /** No chain allows more (X9), so a longer body does not decode. */
  public static final int MAX_TRANSACTIONS = 65_535;

  public static final Body EMPTY = new Body(List.of());

  public Body {
    transactions = List.copyOf(transactions);
  }

  public static Body read(ScaleReader in) {
    return new Body(in.list(MAX_TRANSACTIONS, Transaction::read));
  }

  /** D3.1: also reads a malformed body, which a quorum of another client may have finalized. */
  public static Body readLoosely(ScaleReader in) {
    return new Body(in.list(Transaction::readLoosely));
  }

  /** D3.1: {@link #read} would refuse it, so it must never be stored or sent. */
  public boolean isMalformed() {
    return size() > MAX_TRANSACTIONS || transactions.stream().anyMatch(Transaction::isPadded);
  }

  @Override
  public void write(ScaleWriter out) {
    out.list(transactions, ScaleWriter::put);
  }

  @Override
  public byte[] encode() {
    return new ScaleWriter(Math.toIntExact(encodedLength())).put(this).toBytes();
  }

  public int size() {
    return transactions.size();
  }

  public long encodedLength() {
    long length = ScaleWriter.compactLength(size());
    for (Transaction transaction : transactions) {
      length += transaction.encodedLength();
    }
    return length;
  }

  /** X3's {@code limits}. */
  public boolean isWithin(ChainParams params) {
    return size() <= params.maxTransactions()
        && encodedLength() <= params.maxBodyBytes()
        && transactions.stream().allMatch(each -> each.encodedLength() <= Transaction.MAX_BYTES);
  }

  /** Under a header that has no inherent. */
  public Hash root() {
    return root(null);
  }

  /** E6: the hash of the hashes of the transactions, and then of the header's inherent. */
  public Hash root(@Nullable Transaction inherent) {
    byte[] hashes = new byte[(size() + (inherent == null ? 0 : 1)) * Hash.BYTES];
    for (int i = 0; i < size(); i++) {
      transactions.get(i).hash().write(hashes, i * Hash.BYTES);
    }
    if (inherent != null) {
      inherent.hash().write(hashes, size() * Hash.BYTES);
    }
    return Hash.of(hashes);
  }
}
