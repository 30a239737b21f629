package kestrel.protocol.wire;

import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for what the receiver keeps of this account, from this nonce on (R5.8). */
public record GetKeptOf(Key account, long nonce) implements CopyMessage {
  static GetKeptOf read(ScaleReader in) {
    return new GetKeptOf(in.key(), in.u64());
  }

  @Override
  public Tag tag() {
    return Tag.GET_KEPT_OF;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.key(account).u64(nonce);
  }
}
