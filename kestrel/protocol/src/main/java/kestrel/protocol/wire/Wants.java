package kestrel.protocol.wire;

import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a node wants a peer to send without being asked (N13).
 *
 * @param entries whether announcements should list the block's body
 * @param offers whether to offer what the peer has pooled, and not only what its clients submit
 * @param leastPriority unsigned; null for no transactions at all
 * @param members whose votes and heartbeats to relay
 */
public record Wants(
    boolean entries, boolean offers, @Nullable Long leastPriority, MemberMask members)
    implements Message {
  public static final Wants NOTHING = new Wants(false, false, null, MemberMask.NOBODY);
  public static final Wants EVERYTHING = new Wants(true, true, 0L, MemberMask.EVERYBODY);

  /** The least priority of a report, which even a node that is behind wants. */
  public static final long REPORT_PRIORITY = 1L << 62;

  static Wants read(ScaleReader in) {
    return new Wants(in.bool(), in.bool(), in.option(ScaleReader::u64), MemberMask.read(in));
  }

  public boolean takes(long priority) {
    return leastPriority != null
        && (Long.compareUnsigned(priority, leastPriority) >= 0
            || LastPlaces.ranksAtLeast(priority, leastPriority));
  }

  /** Whether it takes all that this least priority would ask for. */
  public boolean takesAllFrom(long least) {
    return leastPriority != null
        && Long.compareUnsigned(least, leastPriority) >= 0
        && LastPlaces.ranksAtLeast(least, leastPriority);
  }

  @Override
  public Tag tag() {
    return Tag.WANTS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.bool(entries).bool(offers).option(leastPriority, ScaleWriter::u64).put(members);
  }

  public static boolean isReport(long priority) {
    return Long.compareUnsigned(priority, REPORT_PRIORITY) >= 0;
  }
}
