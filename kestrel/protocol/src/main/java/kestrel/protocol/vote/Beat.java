package kestrel.protocol.vote;

import static java.nio.charset.StandardCharsets.US_ASCII;

import kestrel.crypto.Hash;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** What a heartbeat says (E8, S7): where a node is, and what it would like a block to echo. */
public record Beat(Position position, long slot, Hash head, Challenge challenge, Standing standing)
    implements Encodable {
  private static final String PREFIX = "tessera/beat";

  /** How far the key has come back. Its byte is its place in this list. */
  public enum Standing {
    UNTRUSTED,
    SILENT,
    VOTING
  }

  public static Beat read(ScaleReader in) {
    return new Beat(
        Position.read(in),
        in.u64Within(48, "a slot"),
        in.hash(),
        Challenge.read(in),
        standing(in.u8()));
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(position).u64(slot).hash(head).put(challenge).u8(standing.ordinal());
  }

  /** S7.3: the same, with a roll's fold in place of the second half of the head's hash. */
  public Beat naming(Challenge fold) {
    Hash both = new Hash(head.w0(), head.w1(), fold.high(), fold.low());
    return new Beat(position, slot, both, challenge, standing);
  }

  /** S7.3: the fold of the roll that it names, if it names any. */
  public Challenge rollFold() {
    return new Challenge(head.w2(), head.w3());
  }

  /** What the member signs. */
  public byte[] message(Hash genesisHash) {
    return new ScaleWriter().ascii(PREFIX).hash(genesisHash).put(this).toBytes();
  }

  /** Whether these bytes begin as a {@link #message} does. */
  public static boolean isMessage(byte[] bytes) {
    return new String(bytes, US_ASCII).startsWith(PREFIX);
  }

  private static Standing standing(int tag) {
    if (tag >= Standing.values().length) {
      throw new DecodeException("a key's standing cannot be " + tag);
    }
    return Standing.values()[tag];
  }
}
