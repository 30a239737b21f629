package kestrel.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Blake2bBatch;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** A new block, perhaps with its whole body in short (N6). */
public record Announce(Header header, @Nullable List<Entry> entries) implements Message {
  /** More than this would hold up the votes that share the urgent lane. */
  private static final int MAX_URGENT_BYTES = 96 << 10;

  /** One transaction of the body. */
  public sealed interface Entry {
    int encodedLength();
  }

  /** A transaction that the receiver probably has. */
  public record ShortId(long value, int check) implements Entry {
    /** The check depends on the block, so nobody can prepare two transactions that share both. */
    public static ShortId of(Hash block, Transaction transaction) {
      byte[] both = new ScaleWriter(2 * Hash.BYTES).hash(block).hash(transaction.hash()).toBytes();
      return new ShortId(transaction.shortId(), (int) Hash.of(both).firstU64() & 0xffff);
    }

    /** The same for each, hashed side by side. */
    public static List<ShortId> ofAll(Hash block, List<Transaction> transactions) {
      // In a loop of its own, the waits for memory overlap.
      byte[] hashes = new byte[transactions.size() * Hash.BYTES];
      for (int i = 0; i < transactions.size(); i++) {
        transactions.get(i).hash().write(hashes, i * Hash.BYTES);
      }
      byte[] checks = new byte[hashes.length];
      Blake2bBatch batch = Blake2bBatch.ofThisThread();
      for (int at = 0; at < hashes.length; at += Hash.BYTES) {
        int start = batch.begin(2 * Hash.BYTES);
        block.write(batch.buffer(), start);
        System.arraycopy(hashes, at, batch.buffer(), start + Hash.BYTES, Hash.BYTES);
        batch.end(2 * Hash.BYTES, checks, at);
      }
      batch.flush();
      List<ShortId> all = new ArrayList<>(transactions.size());
      for (int at = 0; at < hashes.length; at += Hash.BYTES) {
        int check = (int) Hash.read(checks, at).firstU64() & 0xffff;
        all.add(new ShortId(Hash.read(hashes, at).firstU64(), check));
      }
      return all;
    }

    @Override
    public int encodedLength() {
      return 1 + Long.BYTES + Short.BYTES;
    }
  }

  /** A transaction that it probably lacks. */
  public record Whole(Transaction transaction) implements Entry {
    @Override
    public int encodedLength() {
      return 1 + transaction.encodedLength();
    }
  }

  /** The whole body by short ids. */
  public static Announce inShort(Block block) {
    return new Announce(
        block.header(),
        block.body().transactions().stream()
            .<Entry>map(each -> ShortId.of(block.hash(), each))
            .toList());
  }

  static Announce read(ScaleReader in) {
    return new Announce(
        Header.readLoosely(in),
        in.option(_ -> in.list(Body.MAX_TRANSACTIONS, Announce::readEntry)));
  }

  private static Entry readEntry(ScaleReader in) {
    return in.bool() ? new Whole(Transaction.read(in)) : new ShortId(in.u64(), in.u16());
  }

  private static void writeEntry(ScaleWriter out, Entry entry) {
    switch (entry) {
      case ShortId(long value, int check) -> out.bool(false).u64(value).u16(check);
      case Whole(Transaction transaction) -> out.bool(true).put(transaction);
    }
  }

  @Override
  public boolean hasMalformedBlock() {
    return header.isMalformed();
  }

  @Override
  public Tag tag() {
    return Tag.ANNOUNCE;
  }

  @Override
  public Lane lane() {
    long bytes = entries == null ? 0 : entries.stream().mapToLong(Entry::encodedLength).sum();
    return bytes <= MAX_URGENT_BYTES ? Lane.URGENT : Lane.BULK;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(header).option(entries, (_, all) -> out.list(all, Announce::writeEntry));
  }
}
