package kestrel.protocol.vote;

import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A member's signed word that it is running, while it comes back or during a stall (E8, S7). */
public record Heartbeat(Beat beat, Key member, Signature signature) implements Encodable {
  public static Heartbeat decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Heartbeat::read);
  }

  public static Heartbeat read(ScaleReader in) {
    return new Heartbeat(Beat.read(in), in.key(), in.signature());
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(beat).key(member).signature(signature);
  }

  public boolean isValidlySigned(Hash genesisHash) {
    return member.verifies(beat.message(genesisHash), signature);
  }
}
