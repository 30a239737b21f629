package kestrel.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.bouncycastle.crypto.digests.KeccakDigest;
import org.bouncycastle.util.Pack;

/**
 * A Merlin transcript: labelled messages go in, and a challenge that depends on them all comes out.
 * It is the part of STROBE-128 that Merlin uses, over BouncyCastle's Keccak permutation.
 */
final class MerlinTranscript {
  private static final int RATE_BYTES = 166;

  // STROBE's flags for its three operations that Merlin needs.
  private static final int DATA = 0x02;
  private static final int FRAMING = 0x12;
  private static final int OUTPUT = 0x07;

  private static final Sponge INITIAL = new MerlinTranscript().sponge;

  private final Sponge sponge = new Sponge();
  private int position;
  private int operationStart;

  private MerlinTranscript() {
    absorb(new byte[] {1, (byte) (RATE_BYTES + 2), 1, 0, 1, 96});
    absorb(ascii("STROBEv1.0.2"));
    sponge.permute();
  }

  MerlinTranscript(String protocol) {
    sponge.copy(INITIAL);
    begin(FRAMING);
    absorb(ascii("Merlin v1.0"));
    append("dom-sep", protocol);
  }

  MerlinTranscript append(String label, String message) {
    return append(label, ascii(message));
  }

  MerlinTranscript append(String label, byte[] message) {
    frame(label, message.length);
    begin(DATA);
    absorb(message);
    return this;
  }

  /** Ends the transcript, with 64 bytes. */
  byte[] challenge(String label) {
    int length = 64;
    frame(label, length);
    begin(OUTPUT);
    if (position != 0) {
      endBlock();
    }
    return sponge.first(length);
  }

  private void frame(String label, int length) {
    begin(FRAMING);
    absorb(ascii(label));
    absorb(Pack.intToLittleEndian(length));
  }

  private void begin(int flags) {
    int previousStart = operationStart;
    operationStart = position + 1;
    absorb(new byte[] {(byte) previousStart, (byte) flags});
  }

  private void absorb(byte[] bytes) {
    for (int at = 0; at < bytes.length; ) {
      boolean isWord =
          position % Long.BYTES == 0
              && Math.min(bytes.length - at, RATE_BYTES - position) >= Long.BYTES;
      sponge.xor(position, isWord ? Pack.littleEndianToLong(bytes, at) : bytes[at] & 0xff);
      position += isWord ? Long.BYTES : 1;
      at += isWord ? Long.BYTES : 1;
      if (position == RATE_BYTES) {
        endBlock();
      }
    }
  }

  private void endBlock() {
    sponge.xor(position, operationStart);
    sponge.xor(position + 1, 0x04);
    sponge.xor(RATE_BYTES + 1, 0x80);
    sponge.permute();
    position = 0;
    operationStart = 0;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }

  /** Keccak's 200 bytes of state. */
  private static final class Sponge extends KeccakDigest {
    private static final byte[] ZEROS = new byte[200];

    void copy(Sponge other) {
      System.arraycopy(other.state, 0, state, 0, state.length);
    }

    /** The value must fit what is left of its word. */
    void xor(int index, long value) {
      state[index / Long.BYTES] ^= value << (Byte.SIZE * (index % Long.BYTES));
    }

    /** The library keeps its permutation private, but absorbing a block of zeros is just that. */
    void permute() {
      absorb(ZEROS, 0, getByteLength());
    }

    byte[] first(int length) {
      byte[] bytes = new byte[length];
      Pack.longToLittleEndian(state, 0, length / Long.BYTES, bytes, 0);
      return bytes;
    }
  }
}
