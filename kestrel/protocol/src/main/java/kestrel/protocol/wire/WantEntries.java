package kestrel.protocol.wire;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for a block to be announced again, this time with its entries (N6). */
public record WantEntries(Hash block) implements Message {
  static WantEntries read(ScaleReader in) {
    return new WantEntries(in.hash());
  }

  @Override
  public Tag tag() {
    return Tag.WANT_ENTRIES;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.hash(block);
  }
}
