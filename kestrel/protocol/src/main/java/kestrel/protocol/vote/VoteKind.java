package kestrel.protocol.vote;

import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** What a vote is for, in the order of the tags of E8. */
public enum VoteKind implements Encodable {
  PREVOTE,
  PRECOMMIT,
  PROPOSAL;

  public static VoteKind fromTag(int tag) {
    return switch (tag) {
      case 0 -> PREVOTE;
      case 1 -> PRECOMMIT;
      case 2 -> PROPOSAL;
      default -> throw new DecodeException("no vote has kind " + tag);
    };
  }

  public static VoteKind read(ScaleReader in) {
    return fromTag(in.u8());
  }

  public int tag() {
    return ordinal();
  }

  @Override
  public void write(ScaleWriter out) {
    out.u8(tag());
  }
}
