package kestrel.node.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.codec.Encodable;
import kestrel.codec.Reader;
import kestrel.codec.Writer;
import kestrel.trie.Pair;
import org.jspecify.annotations.Nullable;

/** The keys from {@code from} on, below {@code until} if there is one. */
record Range(byte[] from, byte @Nullable [] until) implements Encodable {
  static final Range ALL = new Range(new byte[0], null);

  /** Each cut makes a piece 256 times as wide as the last. */
  private static final int CUTS = 3;

  static Range read(Reader in) {
    return new Range(in.bytes(), in.option(Reader::bytes));
  }

  @Override
  public void write(Writer out) {
    out.bytes(from).option(until, Writer::bytes);
  }

  /**
   * Cuts this range, the rest of one that just gave these pairs, so that several peers can work on
   * it. Nobody knows where the keys lie, but the bytes that those pairs share say how dense they
   * are here. A bad guess only makes an empty piece.
   */
  List<Range> split(List<Pair> before) {
    byte[] last = before.getLast().key();
    int shared = Arrays.mismatch(before.get(before.size() / 2).key(), last);
    List<Range> pieces = new ArrayList<>();
    byte[] start = from;
    for (int place = shared; place >= 0 && place > shared - CUTS; place--) {
      int here = last[place] & 0xff;
      int limit = limitAt(last, place);
      byte[] cut = Arrays.copyOf(last, place + 1);
      cut[place] = (byte) Math.min(255, (here + limit + 1) / 2);
      if (Arrays.compareUnsigned(start, cut) < 0
          && (until == null || Arrays.compareUnsigned(cut, until) < 0)) {
        pieces.add(new Range(start, cut));
        start = cut;
      }
    }
    pieces.add(new Range(start, until));
    return pieces;
  }

  /** How far this byte of the key can rise, with those before it fixed, and stay in the range. */
  private int limitAt(byte[] key, int place) {
    boolean endsHere =
        until != null && until.length > place && Arrays.equals(until, 0, place, key, 0, place);
    return until != null && endsHere ? until[place] & 0xff : 256;
  }
}
