package kestrel.protocol.vote;

import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignedMessage;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A coming author's statement that it is able to author a slot in time, or is not (B8.1). */
public record Word(long slot, boolean isAble, Key author, Signature signature)
    implements Encodable {
  public static Word decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Word::read);
  }

  public static Word read(ScaleReader in) {
    return new Word(in.u64Within(48, "slot"), in.bool(), in.key(), in.signature());
  }

  /** What its author signs (E8). */
  public static byte[] message(Hash genesisHash, long slot, boolean isAble) {
    return new ScaleWriter()
        .ascii("tessera/word")
        .hash(genesisHash)
        .u64(slot)
        .bool(isAble)
        .toBytes();
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(slot).bool(isAble).key(author).signature(signature);
  }

  public SignedMessage signed(Hash genesisHash) {
    return new SignedMessage(author, message(genesisHash, slot, isAble), signature);
  }

  public boolean isValidlySigned(Hash genesisHash) {
    return author.verifies(message(genesisHash, slot, isAble), signature);
  }
}
