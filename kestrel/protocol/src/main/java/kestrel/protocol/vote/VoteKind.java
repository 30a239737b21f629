package kestrel.protocol.vote;

import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** What a vote is for, in the order of the tags of E8. */
public enum VoteKind implements Encodable {
  PREVOTE,
  PRECOMMIT,
  PROPOSAL,
  PASSED_PREVOTE,
  PASSED_PRECOMMIT;

  public static VoteKind fromTag(int tag) {
    return switch (tag) {
      case 0 -> PREVOTE;
      case 1 -> PRECOMMIT;
      case 2 -> PROPOSAL;
      case 3 -> PASSED_PREVOTE;
      case 4 -> PASSED_PRECOMMIT;
      default -> throw new DecodeException("no vote has kind " + tag);
    };
  }

  public static VoteKind read(ScaleReader in) {
    return fromTag(in.u8());
  }

  /** The kind whose place in a round this one takes. */
  public VoteKind stage() {
    return switch (this) {
      case PASSED_PREVOTE -> PREVOTE;
      case PASSED_PRECOMMIT -> PRECOMMIT;
      default -> this;
    };
  }

  /** S8.1: a pass lets a round end, but finalizes nothing, and is no part of an offence. */
  public boolean isPass() {
    return this != stage();
  }

  /** The pass of this stage. A proposal has none. */
  public VoteKind passed() {
    return switch (stage()) {
      case PREVOTE -> PASSED_PREVOTE;
      case PRECOMMIT -> PASSED_PRECOMMIT;
      default -> throw new IllegalStateException("no pass takes the place of a " + this);
    };
  }

  public int tag() {
    return ordinal();
  }

  @Override
  public void write(ScaleWriter out) {
    out.u8(tag());
  }
}
