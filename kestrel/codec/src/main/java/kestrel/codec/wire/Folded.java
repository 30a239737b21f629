package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Challenge;
import kestrel.codec.DecodeException;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** N12: the challenges that one value, their fold, now stands for. */
public record Folded(List<Challenge> challenges) implements Message {
  public static final int MAX_CHALLENGES = 256;

  static Folded read(Reader in) {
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
  public void writeFields(Writer out) {
    out.list(challenges, Writer::put);
  }
}
