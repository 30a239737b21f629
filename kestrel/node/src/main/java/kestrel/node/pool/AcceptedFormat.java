package kestrel.node.pool;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import kestrel.accepted.SavedTransaction;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.crypto.Hash;
import kestrel.execution.Validity;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.CopyName;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the file of accepted transactions. Each is a line of Base64, with a checksum,
 * between two newlines of its own. So damage spoils only the entries that it touches, and no client
 * can hide an entry inside a transaction.
 */
final class AcceptedFormat {
  enum Damage {
    NONE,
    /** No intact entry follows, so it may be a write that was never confirmed. */
    AT_THE_END,
    WITHIN
  }

  /** Reads one file's intact entries in turn, holding one at a time. */
  static final class Reader implements Closeable {
    private static final int MAX_LINE_BYTES = 2 * Transaction.MAX_BYTES;

    Damage damage = Damage.NONE;
    long length;

    /** The last that came before any damage, since stamps stand for all before them (R5.4). */
    List<Long> stamps = List.of();

    private final InputStream in;
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16).limit(0);
    private @Nullable ScaleReader entry;
    private long entryStart;

    Reader(InputStream in) {
      this.in = in;
    }

    private void advance() throws IOException {
      entry = null;
      while (entry == null && hasMore()) {
        entryStart = length;
        byte[] line = readLine();
        if (entryIn(line) instanceof byte[] intact) {
          take(intact);
        } else if (line.length > 0 && damage == Damage.NONE) {
          damage = Damage.AT_THE_END;
        }
      }
    }

    private void take(byte[] intact) {
      if (damage != Damage.NONE) {
        damage = Damage.WITHIN;
      }
      ScaleReader fields = new ScaleReader(intact);
      if (intact[0] != STAMPS) {
        entry = fields;
      } else if (damage == Damage.NONE) {
        fields.u8();
        stamps = fields.list(ScaleReader::u64);
      }
    }

    private byte[] readLine() throws IOException {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      while (hasMore()) {
        length++;
        byte next = buffer.get();
        if (next == NEWLINE) {
          break;
        } else if (line.size() < MAX_LINE_BYTES) {
          line.write(next);
        }
      }
      return line.toByteArray();
    }

    private boolean hasMore() throws IOException {
      if (!buffer.hasRemaining()) {
        buffer.position(0).limit(in.readNBytes(buffer.array(), 0, buffer.capacity()));
      }
      return buffer.hasRemaining();
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }

  private static final int KEPT = 0;
  private static final int STAMPS = 2;
  private static final byte NEWLINE = '\n';

  private AcceptedFormat() {}

  static void encode(SavedTransaction saved, ByteArrayOutputStream out) {
    byte[] entry =
        new ScaleWriter()
            .u8(KEPT)
            .put(saved.transaction())
            .option(
                saved.senderNonce(),
                (to, senderNonce) -> to.key(senderNonce.sender()).u64(senderNonce.nonce()))
            .u64(saved.lastBlock())
            .u64(saved.priority())
            // Format 2 listed here those that it had replaced.
            .compact(0)
            .list(saved.owners(), ScaleWriter::put)
            .toBytes();
    frame(entry, out);
  }

  static void encodeStamps(List<Long> stamps, ByteArrayOutputStream out) {
    frame(new ScaleWriter().u8(STAMPS).list(stamps, ScaleWriter::u64).toBytes(), out);
  }

  private static void frame(byte[] entry, ByteArrayOutputStream out) {
    ByteBuffer checked = ByteBuffer.allocate(entry.length + Integer.BYTES);
    checked.put(entry).putInt(checksum(entry));
    out.write(NEWLINE);
    out.writeBytes(Base64.getEncoder().encode(checked.array()));
    out.write(NEWLINE);
  }

  /**
   * What is kept by the intact entries of two files that were written alike, oldest first. An entry
   * has the same place in both, which orders them. If a power cut left one not yet written anew,
   * that one still holds all that was confirmed.
   */
  static List<SavedTransaction> merge(Reader file, Reader copy) throws IOException {
    Map<Hash, SavedTransaction> kept = new LinkedHashMap<>();
    file.advance();
    copy.advance();
    while (true) {
      boolean isCopyNext =
          file.entry == null || (copy.entry != null && copy.entryStart < file.entryStart);
      Reader next = isCopyNext ? copy : file;
      if (next.entry == null) {
        return List.copyOf(kept.values());
      }
      apply(next.entry, kept);
      next.advance();
    }
  }

  /** A newline and three letters of Base64 would be a length that no transaction has. */
  static boolean isFirstFormat(byte[] firstFour) {
    return firstFour.length == 4 && (firstFour[0] != NEWLINE || firstFour[3] == 0);
  }

  /** Format 1 has the transactions end to end, with no checksum. Its last may be torn. */
  static List<SavedTransaction> decodeFirstFormat(ScaleReader in, Runnable ifTorn) {
    List<SavedTransaction> kept = new ArrayList<>();
    try {
      while (in.remaining() > 0) {
        Transaction transaction = Transaction.read(in);
        if (transaction.encodedLength() == 1) {
          throw new DecodeException("zeros are no transaction");
        }
        kept.add(
            new SavedTransaction(
                transaction,
                readSenderNonce(in),
                Validity.Valid.NO_EXPIRY,
                0,
                SavedTransaction.OWN));
      }
    } catch (DecodeException torn) {
      ifTorn.run();
    }
    return kept;
  }

  /** Format 2 has no owners, and a second kind of entry, for one that was let go. */
  private static void apply(ScaleReader in, Map<Hash, SavedTransaction> kept) {
    if (in.u8() != KEPT) {
      kept.remove(in.hash());
      return;
    }
    Transaction transaction = Transaction.read(in);
    SenderNonce senderNonce = readSenderNonce(in);
    long lastBlock = in.u64();
    long priority = in.u64();
    in.list(ScaleReader::hash);
    List<CopyName> owners = in.remaining() == 0 ? SavedTransaction.OWN : in.list(CopyName::read);
    kept.merge(
        transaction.hash(),
        new SavedTransaction(transaction, senderNonce, lastBlock, priority, owners),
        AcceptedFormat::combine);
  }

  /** Of two entries for one transaction, neither may take away what the other says. */
  static SavedTransaction combine(SavedTransaction first, SavedTransaction second) {
    SavedTransaction named = second.senderNonce() == null ? first : second;
    return new SavedTransaction(
        named.transaction(),
        named.senderNonce(),
        named.lastBlock(),
        named.priority(),
        Stream.concat(first.owners().stream(), second.owners().stream()).distinct().toList());
  }

  private static @Nullable SenderNonce readSenderNonce(ScaleReader in) {
    return in.option(senderNonce -> new SenderNonce(senderNonce.key(), senderNonce.u64()));
  }

  /** Null if the line is damaged. */
  private static byte @Nullable [] entryIn(byte[] line) {
    byte[] checked;
    try {
      checked = Base64.getDecoder().decode(line);
    } catch (IllegalArgumentException notBase64) {
      return null;
    }
    int length = checked.length - Integer.BYTES;
    if (length < 1) {
      return null;
    }
    byte[] entry = Arrays.copyOf(checked, length);
    return checksum(entry) == ByteBuffer.wrap(checked).getInt(length) ? entry : null;
  }

  private static int checksum(byte[] entry) {
    CRC32C crc = new CRC32C();
    crc.update(entry);
    return (int) crc.getValue();
  }
}
