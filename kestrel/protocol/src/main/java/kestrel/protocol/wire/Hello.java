package kestrel.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * The first message on a connection (N3).
 *
 * @param address the {@code host:port} at which the sender can be dialled, or empty
 */
public record Hello(
    int version, Hash genesisHash, String client, String address, List<Proof> proofs)
    implements Message {
  public static final int VERSION = 1;
  public static final int MAX_CLIENT_BYTES = 64;
  public static final int MAX_ADDRESS_BYTES = 128;

  /** A validator key's word that it runs behind an identity (E8). */
  public record Proof(Key key, Signature signature) {
    /** What the key signs. */
    public static byte[] message(Hash genesisHash, Key identity) {
      return new ScaleWriter().ascii("tessera/peer").hash(genesisHash).key(identity).toBytes();
    }

    public boolean isValidlySigned(Hash genesisHash, Key identity) {
      return key.verifies(message(genesisHash, identity), signature);
    }
  }

  static Hello read(ScaleReader in) {
    in.expect(new byte[] {VERSION}, "version " + VERSION + " of the protocol");
    return new Hello(
        VERSION,
        in.hash(),
        new String(in.bytes(MAX_CLIENT_BYTES), UTF_8),
        readAddress(in),
        in.list(ValidatorSet.MAX_MEMBERS, _ -> new Proof(in.key(), in.signature())));
  }

  /** Bytes that are not UTF-8 are no address, and would not encode to the same length again. */
  static String readAddress(ScaleReader in) {
    byte[] bytes = in.bytes(MAX_ADDRESS_BYTES);
    String address = new String(bytes, UTF_8);
    return Arrays.equals(address.getBytes(UTF_8), bytes) ? address : "";
  }

  @Override
  public Tag tag() {
    return Tag.HELLO;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u8(version).hash(genesisHash).bytes(client.getBytes(UTF_8)).bytes(address.getBytes(UTF_8));
    out.list(proofs, (_, proof) -> out.key(proof.key()).signature(proof.signature()));
  }
}
