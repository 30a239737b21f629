package kestrel.codec;

import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;

/** A member's word, during a stall, that it is running at this position (E8, S7). */
public record Heartbeat(Position position, long slot, Key member, Signature signature)
    implements Encodable {

  /** S7: finality has stalled when F is this many slots old. */
  public static final int STALL_SLOTS = 5;

  /** What the member signs. */
  public static byte[] message(Hash genesisHash, Position position, long slot) {
    return new Writer().ascii("tessera/beat").hash(genesisHash).put(position).u64(slot).toBytes();
  }

  public static Heartbeat decode(byte[] bytes) {
    return Reader.decode(bytes, Heartbeat::read);
  }

  public static Heartbeat read(Reader in) {
    return new Heartbeat(Position.read(in), in.u64Within(48, "a slot"), in.key(), in.signature());
  }

  @Override
  public void write(Writer out) {
    out.put(position).u64(slot).key(member).signature(signature);
  }

  public boolean isValidlySigned(Hash genesisHash) {
    return member.verifies(message(genesisHash, position, slot), signature);
  }
}
