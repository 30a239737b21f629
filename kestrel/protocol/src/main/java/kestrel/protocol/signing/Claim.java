package kestrel.protocol.signing;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * A process's request for a key, which a block echoes like any challenge (S13).
 *
 * @param base the number of the head when it was drawn
 * @param run the process, as 48 bits in the order of their bytes
 * @param tag 48 bits that only the key's holders can make or check
 */
public record Claim(long base, long run, long tag) implements Encodable {
  /** The term of a key that has never been admitted. */
  public static final Claim ZERO = new Claim(0, 0, 0);

  public static final Comparator<Claim> ORDER =
      (a, b) -> a.base != b.base ? Long.compare(a.base, b.base) : Long.compare(a.run, b.run);

  private static final int WINDOW_UNITS = 64;
  private static final long SIX_BYTES = (1L << 48) - 1;

  /** No chain is so long. A conformance script gives this term to a key that is to draw nothing. */
  public static final Claim GREATEST = aboveAllIn(1L << 32);

  /** Any challenge can be read so. Only a {@link ClaimSecret} can tell whether it is a claim. */
  public static Claim of(Challenge value) {
    long base = Integer.toUnsignedLong(Integer.reverseBytes((int) (value.high() >>> 32)));
    long run = (value.high() << 16 | value.low() >>> 48) & SIX_BYTES;
    return new Claim(base, run, value.low() & SIX_BYTES);
  }

  /** The run of the process that started with this challenge. */
  public static long runOf(Challenge challenge) {
    return firstSixBytes(Hash.of(challenge.encode()));
  }

  /** No block of this number, or of a lower one, counts a greater claim. */
  public static Claim aboveAllIn(long number) {
    return number == 0 ? ZERO : new Claim(number - 1, SIX_BYTES, SIX_BYTES);
  }

  /** The greatest of each run, in ascending order. */
  public static List<Claim> greatestOfEachRun(Collection<Claim> claims) {
    Map<Long, Claim> byRun = new HashMap<>();
    claims.forEach(claim -> byRun.merge(claim.run, claim, BinaryOperator.maxBy(ORDER)));
    return byRun.values().stream().sorted(ORDER).toList();
  }

  public static Claim read(ScaleReader in) {
    return of(Challenge.read(in));
  }

  static long firstSixBytes(Hash hash) {
    return Challenge.read(new ScaleReader(hash.toBytes())).high() >>> 16;
  }

  public Challenge toChallenge() {
    return new Challenge(
        (long) Integer.reverseBytes((int) base) << 32 | run >>> 16, run << 48 | tag);
  }

  /** Whether, as a term, it is a process's claim, and not zeros or one above all (S10, S13.4). */
  public boolean isOfAProcess() {
    return run != 0 && run != SIX_BYTES;
  }

  public boolean isGreaterThan(Claim other) {
    return ORDER.compare(this, other) > 0;
  }

  /** Whether a block of this number that echoes it counts it. */
  public boolean mayCountIn(long number, ChainParams params) {
    return number > base && number <= base + window(params);
  }

  /** How many blocks after its base may count a claim. */
  public static long window(ChainParams params) {
    return params.slotsIn(WINDOW_UNITS);
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(toChallenge());
  }

  @Override
  public String toString() {
    return Hex.encode(encode());
  }

  /** The values that the block echoes, and whose base would let it count them (G13.1). */
  public static List<Challenge> candidatesIn(Header block, ChainParams params) {
    return block.echo().stream()
        .filter(value -> of(value).mayCountIn(block.number(), params))
        .toList();
  }
}
