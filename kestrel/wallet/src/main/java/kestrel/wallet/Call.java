package kestrel.wallet;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleWriter;

/** What a transaction asks of the program. Bounds are not checked, so that tests can cross them. */
public interface Call extends Encodable {
  int MAX_KEY_BYTES = 446;
  int MAX_VALUE_BYTES = 65_536;
  int MAX_CLEARED = 64;
  int MAX_BATCH = 256;
  int MAX_REMARK_BYTES = 65_536;

  /** The fuel that it pays for, whatever it uses. */
  long weight();

  /** Unless {@code keepAlive}, a sender left below the minimum balance is reaped. */
  record Transfer(Key to, BigInteger value, boolean keepAlive) implements Call {
    public Transfer(Key to, long value) {
      this(to, BigInteger.valueOf(value), true);
    }

    @Override
    public void write(ScaleWriter out) {
      Amounts.writeCompact(out.u8(1).u8(keepAlive ? 3 : 0).u8(0).key(to), value);
    }

    @Override
    public long weight() {
      return 800_000;
    }
  }

  record TransferAll(Key to, boolean keepAlive) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(1).u8(4).u8(0).key(to).bool(keepAlive);
    }

    @Override
    public long weight() {
      return 800_000;
    }
  }

  record Put(byte[] key, byte[] value) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(3).u8(0).bytes(key).bytes(value);
    }

    @Override
    public long weight() {
      return new Delete(key).weight() + 60L * value.length;
    }
  }

  record Delete(byte[] key) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(3).u8(1).bytes(key);
    }

    @Override
    public long weight() {
      return 2_000_000 + 600L * key.length * key.length;
    }
  }

  /** Clears the first items from {@code start} on. Shorter keys come first. */
  record ClearFrom(byte[] start, int count) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(3).u8(2).bytes(start).u32(count);
    }

    @Override
    public long weight() {
      return 52_000_000 + 2_000_000L * count;
    }
  }

  /** Directly after a transfer in a batch, one of up to 64 bytes is that payment's reference. */
  record Remark(byte[] text, boolean withEvent) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(0).u8(withEvent ? 7 : 0).bytes(text);
    }

    @Override
    public long weight() {
      return 200_000 + 10L * text.length;
    }
  }

  /**
   * Loops, recurses through narrow and wide frames, then allocates up to {@code memory}. Only the
   * program for tests has it.
   */
  record Compute(long loops, int depth, int wideDepth, long memory, long limit) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(4).u8(0).u32(loops).u16(depth).u16(wideDepth).u32(memory).u32(limit);
    }

    @Override
    public long weight() {
      return limit;
    }

    public Compute withLimit(long fuel) {
      return new Compute(loops, depth, wideDepth, memory, fuel);
    }
  }

  /** All of the calls take effect, or none. */
  record Batch(List<Call> calls) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(5).u8(2).list(calls, ScaleWriter::put);
    }

    @Override
    public long weight() {
      return 100_000 + calls.stream().mapToLong(Call::weight).sum();
    }
  }

  /**
   * Transfers and remarks, each with its own outcome. Unless {@code forced}, a failure is the last.
   */
  record Payments(List<Call> calls, boolean forced) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(5).u8(forced ? 4 : 0).list(calls, ScaleWriter::put);
    }

    @Override
    public long weight() {
      return new Batch(calls).weight();
    }
  }

  /** What an account signs, to have a call of its own sent by a sponsor. */
  record Consented(Key signer, long nonce, long lastBlock, Call call) implements Encodable {
    @Override
    public void write(ScaleWriter out) {
      out.key(signer).u32(nonce).u32(lastBlock).put(call);
    }

    public byte[] message(Hash genesis, Key sponsor) {
      ScaleWriter out = new ScaleWriter().ascii("tessera/sponsored").hash(genesis).key(sponsor);
      return out.hash(Hash.of(encode())).toBytes();
    }
  }

  /** Runs another account's call, at the sender's cost. */
  record Sponsored(SignatureScheme scheme, byte[] signature, Consented consented) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(12).u8(0).u8(scheme.ordinal()).raw(signature).put(consented);
    }

    @Override
    public long weight() {
      return 500_000 + consented.call().weight();
    }
  }

  /** The calls of stakers and of the council, which all have one weight. */
  sealed interface Rare extends Call {
    @Override
    default long weight() {
      return 4_000_000;
    }
  }

  record Bond(BigInteger value) implements Rare {
    @Override
    public void write(ScaleWriter out) {
      Amounts.writeCompact(out.u8(6).u8(0), value);
    }
  }

  record Unbond(BigInteger value) implements Rare {
    @Override
    public void write(ScaleWriter out) {
      Amounts.writeCompact(out.u8(6).u8(1), value);
    }
  }

  /** Names the sender's voting key, or replaces it. The proof is that key's consent. */
  record Register(Key key, Signature proof) implements Rare {
    public static Register of(Hash genesis, Key account, SigningKey voter) {
      byte[] statement =
          new ScaleWriter().ascii("tessera/owns").hash(genesis).key(account).toBytes();
      return new Register(voter.key(), voter.sign(statement));
    }

    @Override
    public void write(ScaleWriter out) {
      out.u8(6).u8(2).key(key).signature(proof);
    }
  }

  record StepDown() implements Rare {
    @Override
    public void write(ScaleWriter out) {
      out.u8(6).u8(3);
    }
  }

  /** Frees a key that has no seat, but that an earlier program left marked as serving. */
  record Release(Key key) implements Rare {
    @Override
    public void write(ScaleWriter out) {
      out.u8(6).u8(4).key(key);
    }
  }

  /** Block {@code at + 1} is the first to run the code. */
  record Upgrade(byte[] code, long at) implements Call {
    /** What other members must send first. */
    public Approve approval() {
      return new Approve(Hash.of(code));
    }

    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(0).bytes(code).u32(at);
    }

    @Override
    public long weight() {
      return 4_000_000 + 300L * code.length;
    }
  }

  record Approve(Hash proposal) implements Rare {
    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(1).hash(proposal);
    }
  }

  record CancelUpgrade() implements Rare {
    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(2);
    }
  }

  /** One chunk of a program that is too large, or too new, for {@link Upgrade}. */
  record Upload(int index, byte[] chunk) implements Call {
    private static final int CHUNK_BYTES = 262_144;

    public static List<Upload> allOf(byte[] code) {
      List<Upload> uploads = new ArrayList<>();
      for (int start = 0; start < code.length; start += CHUNK_BYTES) {
        int end = Math.min(start + CHUNK_BYTES, code.length);
        uploads.add(new Upload(uploads.size(), Arrays.copyOfRange(code, start, end)));
      }
      return uploads;
    }

    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(4).u8(index).bytes(chunk);
    }

    @Override
    public long weight() {
      return 4_000_000 + 60L * chunk.length;
    }
  }

  record ScheduleUploaded(int length, long at) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(5).u32(length).u32(at);
    }

    @Override
    public long weight() {
      return 16_000_000 + 120L * length;
    }
  }

  record SetCouncil(long threshold, List<Key> members) implements Rare {
    /** What other members must send first. */
    public Approve approval() {
      return new Approve(Hash.of(council()));
    }

    /** Its arguments, which are also what the program stores. */
    public byte[] council() {
      return new ScaleWriter().u32(threshold).list(members, ScaleWriter::key).toBytes();
    }

    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(3).raw(council());
    }
  }
}
