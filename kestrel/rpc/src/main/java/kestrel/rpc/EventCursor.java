package kestrel.rpc;

import java.util.regex.Pattern;

/** A place among the finalized chain's events, which is the same on every node (R6.4). */
record EventCursor(long block, int record) {
  private static final Pattern FORM = Pattern.compile("\\d{1,10}-\\d{1,9}");

  static EventCursor parse(String text) {
    if (!FORM.matcher(text).matches()) {
      throw new IllegalArgumentException("expected a block's number, or a cursor such as 12-0");
    }
    int dash = text.indexOf('-');
    return new EventCursor(
        Long.parseLong(text.substring(0, dash)), Integer.parseInt(text.substring(dash + 1)));
  }

  EventCursor nextBlock() {
    return new EventCursor(block + 1, 0);
  }

  @Override
  public String toString() {
    return block + "-" + record;
  }
}
