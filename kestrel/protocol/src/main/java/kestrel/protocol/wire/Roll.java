package kestrel.protocol.wire;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Heartbeat;

/**
 * The values of keys that wait to resume, under its maker's heartbeat. A heartbeat that names a
 * roll was signed after those values were drawn, which otherwise only a block can show (S7.3).
 */
public record Roll(Heartbeat heartbeat, List<Challenge> values) implements Message {
  public static final int MAX_VALUES = 2000;

  /** The member that may make this period's roll. */
  public static Key makerOf(long period, ValidatorSet set) {
    long drawn = Hash.of(new ScaleWriter().ascii("tessera/roll").u64(period).toBytes()).firstU64();
    return set.member((int) Long.remainderUnsigned(drawn, set.size()));
  }

  /** From its fields, with no tag. */
  public static Roll decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Roll::read);
  }

  static Roll read(ScaleReader in) {
    Heartbeat heartbeat = Heartbeat.read(in);
    List<Challenge> values = in.list(MAX_VALUES, Challenge::read);
    if (values.isEmpty() || !values.equals(values.stream().sorted().distinct().toList())) {
      throw new DecodeException("a roll must list values in strictly ascending order");
    }
    return new Roll(heartbeat, values);
  }

  @Override
  public Tag tag() {
    return Tag.ROLL;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(heartbeat).list(values, ScaleWriter::put);
  }
}
