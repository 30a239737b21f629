package kestrel.execution.host;

import java.util.Arrays;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers of yes or no, by the hash of the question. Any thread may use it.
 *
 * <p>A question has one bucket, which forgets its oldest. An answer is wanted once or twice, soon
 * after it is made, so favouring what was often used would keep just the wrong ones. The table
 * holds no object, and so gives the collector no work.
 */
public final class AnswerTable {
  private static final int WORDS = Hash.BYTES / Long.BYTES;
  private static final int WAYS = 4;
  private static final int BUCKET_WORDS = WAYS * WORDS;

  /** They take the two lowest bits of an entry's first word. The hash's other 254 are kept. */
  private static final long USED = 2;

  private static final long YES = 1;

  /** Each has its own lock, and takes its room at its first answer. */
  private static final int PARTS = 64;

  private final Part[] parts = new Part[PARTS];

  public AnswerTable(long bytes) {
    int buckets = Math.toIntExact(Math.max(1, bytes / (PARTS * BUCKET_WORDS * Long.BYTES)));
    Arrays.setAll(parts, _ -> new Part(buckets));
  }

  @Nullable Boolean get(Hash question) {
    return partOf(question).get(question);
  }

  void put(Hash question, boolean answer) {
    partOf(question).put(question, answer);
  }

  private Part partOf(Hash question) {
    return parts[Math.floorMod(question.w2(), PARTS)];
  }

  private static final class Part {
    private final int buckets;
    private long @Nullable [] words;

    Part(int buckets) {
      this.buckets = buckets;
    }

    synchronized @Nullable Boolean get(Hash question) {
      int start = startOf(question);
      for (int at = start; words != null && at < start + BUCKET_WORDS; at += WORDS) {
        if ((words[at] | YES) == (question.w0() | USED | YES)
            && words[at + 1] == question.w1()
            && words[at + 2] == question.w2()
            && words[at + 3] == question.w3()) {
          return (words[at] & YES) != 0;
        }
      }
      return null;
    }

    synchronized void put(Hash question, boolean answer) {
      if (words == null) {
        words = new long[buckets * BUCKET_WORDS];
      }
      int at = startOf(question);
      System.arraycopy(words, at, words, at + WORDS, BUCKET_WORDS - WORDS);
      words[at] = (question.w0() & ~YES) | USED | (answer ? YES : 0);
      words[at + 1] = question.w1();
      words[at + 2] = question.w2();
      words[at + 3] = question.w3();
    }

    private int startOf(Hash question) {
      return Math.floorMod(question.w3(), buckets) * BUCKET_WORDS;
    }
  }
}
