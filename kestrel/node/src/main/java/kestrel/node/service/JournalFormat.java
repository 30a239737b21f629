package kestrel.node.service;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.txpool.SavedTransaction;
import org.jspecify.annotations.Nullable;

/**
 * The records of the journal of accepted transactions. Each says that one is kept or let go, and is
 * a line of Base64, with a checksum, between two newlines of its own. So damage spoils only the
 * records that it touches, and no client can hide a record inside a transaction.
 */
final class JournalFormat {
  enum Damage {
    NONE,
    /** No intact record follows, so it may be a write that was never confirmed. */
    AT_THE_END,
    WITHIN
  }

  /** What is kept, oldest first. */
  record Contents(List<SavedTransaction> kept, Damage damage) {}

  private static final class Line {
    private final byte[] file;
    private final int start;
    private final int end;

    Line(byte[] file, int start, int end) {
      this.file = file;
      this.start = start;
      this.end = end;
    }

    byte[] bytes() {
      return Arrays.copyOfRange(file, start, end);
    }
  }

  private static final int KEPT = 0;
  private static final int LET_GO = 1;
  private static final byte NEWLINE = '\n';

  /** So that one damaged record does not bring back a payment that its sender has cancelled. */
  private static final int LET_GO_COPIES = 2;

  private JournalFormat() {}

  /** A replacement goes first, so that a torn write cannot lose both it and what it replaced. */
  static byte[] encode(List<SavedTransaction> kept, List<Hash> letGo) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (SavedTransaction saved : kept) {
      ScaleWriter record = new ScaleWriter().u8(KEPT);
      saved.writeTo(record);
      writeLine(record.toBytes(), out);
    }
    for (int copy = 0; copy < LET_GO_COPIES; copy++) {
      letGo.forEach(hash -> writeLine(new ScaleWriter().u8(LET_GO).hash(hash).toBytes(), out));
    }
    return out.toByteArray();
  }

  /**
   * Lines never pass for the first format, since a newline would begin a length that is too long.
   */
  static Contents decode(byte[] file) {
    Contents lines = decode(linesOf(file));
    if (lines.damage == Damage.NONE) {
      return lines;
    }
    Contents first = decodeFirstFormat(file);
    return first.damage == Damage.NONE || lines.kept.isEmpty() ? first : lines;
  }

  /**
   * What is kept by the intact records of two files that were written alike. A record has the same
   * place in both, which orders them. If a power cut left one not yet written anew, that one still
   * holds all that was confirmed.
   */
  static List<SavedTransaction> merge(byte[] file, byte[] copy) {
    List<Line> lines = linesOf(file);
    lines.addAll(linesOf(copy));
    lines.sort(Comparator.comparingInt(line -> line.start));
    return decode(lines).kept;
  }

  private static Contents decode(List<Line> lines) {
    Map<Hash, SavedTransaction> kept = new LinkedHashMap<>();
    Damage damage = Damage.NONE;
    for (Line line : lines) {
      if (recordIn(line.bytes()) instanceof ScaleReader record) {
        apply(record, kept);
        damage = damage == Damage.NONE ? Damage.NONE : Damage.WITHIN;
      } else if (damage == Damage.NONE) {
        damage = Damage.AT_THE_END;
      }
    }
    return new Contents(List.copyOf(kept.values()), damage);
  }

  private static List<Line> linesOf(byte[] file) {
    List<Line> lines = new ArrayList<>();
    for (int start = 0, end; start < file.length; start = end + 1) {
      end = endOfLine(file, start);
      if (end > start) {
        lines.add(new Line(file, start, end));
      }
    }
    return lines;
  }

  /** Earlier versions wrote the kept transactions end to end, with no checksum. */
  private static Contents decodeFirstFormat(byte[] file) {
    Map<Hash, SavedTransaction> kept = new LinkedHashMap<>();
    try {
      for (ScaleReader in = new ScaleReader(file); in.remaining() > 0; ) {
        SavedTransaction saved = SavedTransaction.readWithoutExpiry(in);
        if (saved.transaction().encodedLength() == 1) {
          throw new DecodeException("zeros are no transaction");
        }
        kept.put(saved.transaction().hash(), saved);
      }
      return new Contents(List.copyOf(kept.values()), Damage.NONE);
    } catch (DecodeException torn) {
      return new Contents(List.copyOf(kept.values()), Damage.AT_THE_END);
    }
  }

  private static void apply(ScaleReader record, Map<Hash, SavedTransaction> kept) {
    if (record.u8() == KEPT) {
      SavedTransaction saved = SavedTransaction.read(record);
      kept.put(saved.transaction().hash(), saved);
    } else {
      kept.remove(record.hash());
    }
  }

  private static void writeLine(byte[] record, ByteArrayOutputStream out) {
    ByteBuffer checked = ByteBuffer.allocate(record.length + Integer.BYTES);
    checked.put(record).putInt(checksum(record));
    out.write(NEWLINE);
    out.writeBytes(Base64.getEncoder().encode(checked.array()));
    out.write(NEWLINE);
  }

  /** Null if the line is damaged. */
  private static @Nullable ScaleReader recordIn(byte[] line) {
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
    byte[] record = Arrays.copyOf(checked, length);
    return checksum(record) == ByteBuffer.wrap(checked).getInt(length)
        ? new ScaleReader(record)
        : null;
  }

  private static int endOfLine(byte[] file, int start) {
    int end = start;
    while (end < file.length && file[end] != NEWLINE) {
      end++;
    }
    return end;
  }

  private static int checksum(byte[] record) {
    CRC32C crc = new CRC32C();
    crc.update(record);
    return (int) crc.getValue();
  }
}
