package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** N12: the challenges that one value, their fold, now stands for. */
public record Folded(List<Challenge> challenges) implements Message {
  public static final int MAX_CHALLENGES = 256;

  static Folded read(ScaleReader in) {
    List<Challenge> challenges = in.list(MAX_CHALLENGES, Challenge::read);
    if (challenges.isEmpty()) {
      throw new DecodeException("nothing was folded");
    }
    return new Folded(challenges);
  }

  public Challenge fold() {
    return Challenge.fold(challenges);
  }

  @Override
  public Tag tag() {
    return Tag.FOLDED;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(challenges, ScaleWriter::put);
  }
}
