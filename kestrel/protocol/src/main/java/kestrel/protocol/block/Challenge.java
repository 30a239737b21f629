package kestrel.protocol.block;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A value that nobody could know in advance, so that a block which echoes it is new (S2). */
public record Challenge(long high, long low) implements Encodable, Comparable<Challenge> {
  /** What a heartbeat carries when its node needs no echo. */
  public static final Challenge NONE = new Challenge(0, 0);

  private static final int BYTES = 16;

  public static Challenge draw(RandomGenerator random) {
    return new Challenge(random.nextLong(), random.nextLong());
  }

  /** N12: one value that stands for all of these. */
  public static Challenge fold(List<Challenge> challenges) {
    return read(
        new ScaleReader(
            Hash.of(new ScaleWriter().list(challenges, ScaleWriter::put).toBytes()).toBytes()));
  }

  public static Challenge read(ScaleReader in) {
    ByteBuffer bytes = ByteBuffer.wrap(in.raw(BYTES));
    return new Challenge(bytes.getLong(), bytes.getLong());
  }

  @Override
  public void write(ScaleWriter out) {
    out.raw(ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array());
  }

  /** The order of their bytes. */
  @Override
  public int compareTo(Challenge other) {
    int byHigh = Long.compareUnsigned(high, other.high);
    return byHigh != 0 ? byHigh : Long.compareUnsigned(low, other.low);
  }
}
