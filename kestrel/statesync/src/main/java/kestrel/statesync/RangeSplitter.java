package kestrel.statesync;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.trie.Gap;
import kestrel.trie.KeyValue;

/**
 * Cuts a gap so that several peers can work on it. Nobody knows where its keys lie, but the bytes
 * that the keys just before it share say how dense they are here. A bad guess only makes an empty
 * piece.
 */
final class RangeSplitter {
  /** Each cut makes a piece 256 times as wide as the last. */
  private static final int CUTS = 3;

  private RangeSplitter() {}

  static List<Gap> of(Gap gap, List<KeyValue> before) {
    byte[] last = before.getLast().key();
    int shared = Arrays.mismatch(before.get(before.size() / 2).key(), last);
    List<Gap> pieces = new ArrayList<>();
    Gap rest = gap;
    for (int place = shared; place >= 0 && place > shared - CUTS; place--) {
      int here = last[place] & 0xff;
      byte[] cut = Arrays.copyOf(last, place + 1);
      cut[place] = (byte) Math.min(255, (here + limitAt(gap, last, place) + 1) / 2);
      if (Arrays.compareUnsigned(rest.from(), cut) < 0 && rest.reaches(cut)) {
        pieces.add(rest.endingAt(cut));
        rest = rest.startingAt(cut);
      }
    }
    pieces.add(rest);
    return pieces;
  }

  /** How far this byte of the key can rise, with those before it fixed, and stay in the gap. */
  private static int limitAt(Gap gap, byte[] key, int place) {
    byte[] until = gap.until();
    return until != null && until.length > place && Arrays.equals(until, 0, place, key, 0, place)
        ? until[place] & 0xff
        : 256;
  }
}
