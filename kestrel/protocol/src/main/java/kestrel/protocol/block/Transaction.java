package kestrel.protocol.block;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Bytes that only the program understands (E5). The encoding includes the length prefix. */
public final class Transaction implements Encodable {
  /** X3's limit on the encoding. */
  public static final int MAX_BYTES = 278_528;

  private static final int SMALL_BYTES = 512;
  private static final int MAX_INHERENT_BYTES = 32;

  private final byte[] encoded;
  private final Hash hash;

  private Transaction(byte[] encoded) {
    this.encoded = encoded;
    this.hash = Hash.of(encoded);
  }

  /** Puts the length prefix before these bytes. */
  public static Transaction ofContent(byte[] content) {
    return new Transaction(new ScaleWriter(content.length + 5).bytes(content).toBytes());
  }

  public static Transaction decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Transaction::read);
  }

  public static Transaction read(ScaleReader in) {
    int start = in.position();
    in.skip(in.compact());
    return new Transaction(in.since(start));
  }

  /** E4: one that is small enough for a header to carry. */
  public static Transaction readInherent(ScaleReader in) {
    Transaction inherent = read(in);
    if (inherent.encodedLength() > MAX_INHERENT_BYTES) {
      throw new DecodeException("an inherent is over " + MAX_INHERENT_BYTES + " bytes");
    }
    return inherent;
  }

  /** D3.1: its length may be padded. */
  static Transaction readLoosely(ScaleReader in) {
    int start = in.position();
    in.skip(in.looseCompact());
    return new Transaction(in.since(start));
  }

  boolean isPadded() {
    ScaleReader in = new ScaleReader(encoded);
    return ScaleWriter.compactLength(in.looseCompact()) != in.position();
  }

  @Override
  public void write(ScaleWriter out) {
    out.raw(encoded);
  }

  @Override
  public byte[] encode() {
    return encoded;
  }

  public int encodedLength() {
    return encoded.length;
  }

  /** As a payment is. Room is kept for these, since a flood of bytes is cheap (N9, R5.1). */
  public boolean isSmall() {
    return encodedLength() <= SMALL_BYTES;
  }

  public Hash hash() {
    return hash;
  }

  /** The hash's first eight bytes, as the {@code u64} that they spell on the wire. */
  public long shortId() {
    return hash.firstU64();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Transaction transaction && hash.equals(transaction.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "transaction " + hash.brief();
  }
}
