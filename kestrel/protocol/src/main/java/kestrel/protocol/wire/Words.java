package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Word;

/** The words of coming authors (N8.1). */
public record Words(List<Word> words) implements Message {
  public static final int MAX_WORDS = 64;

  static Words read(ScaleReader in) {
    List<Word> words = in.list(MAX_WORDS, Word::read);
    if (words.isEmpty()) {
      throw new DecodeException("a list of words is empty");
    }
    return new Words(words);
  }

  @Override
  public Tag tag() {
    return Tag.WORDS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(words, ScaleWriter::put);
  }
}
