package lab.ledger;

import java.math.BigInteger;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleWriter;

/** What a transaction asks of the program. Bounds are not checked, so that tests can cross them. */
public sealed interface Call extends Encodable {
  int MAX_KEY_BYTES = 448;
  int MAX_VALUE_BYTES = 65_536;
  int MAX_CLEARED = 64;
  int MAX_BATCH = 16;

  /** The fuel limit of its dispatch, which is paid for in full. */
  long limit();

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
    public long limit() {
      return 800_000;
    }
  }

  record TransferAll(Key to, boolean keepAlive) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(1).u8(4).u8(0).key(to).bool(keepAlive);
    }

    @Override
    public long limit() {
      return 800_000;
    }
  }

  record Put(byte[] key, byte[] value) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(3).u8(0).bytes(key).bytes(value);
    }

    @Override
    public long limit() {
      return 200_000 + 60L * (key.length + value.length);
    }
  }

  record Delete(byte[] key) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(3).u8(1).bytes(key);
    }

    @Override
    public long limit() {
      return 200_000;
    }
  }

  record ClearPrefix(byte[] prefix, int count) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(3).u8(2).bytes(prefix).u32(count);
    }

    @Override
    public long limit() {
      return 52_000_000 + 250_000L * count;
    }
  }

  /** Loops, recurses through narrow and wide frames, then allocates up to {@code memory}. */
  record Compute(long loops, int depth, int wideDepth, long memory, long limit) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(4).u8(0).u32(loops).u16(depth).u16(wideDepth).u32(memory).u32(limit);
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
    public long limit() {
      return 100_000 + calls.stream().mapToLong(Call::limit).sum();
    }
  }

  record Bond(BigInteger value) implements Call {
    @Override
    public void write(ScaleWriter out) {
      Amounts.writeCompact(out.u8(6).u8(0), value);
    }

    @Override
    public long limit() {
      return 600_000;
    }
  }

  record Unbond(BigInteger value) implements Call {
    @Override
    public void write(ScaleWriter out) {
      Amounts.writeCompact(out.u8(6).u8(1), value);
    }

    @Override
    public long limit() {
      return 600_000;
    }
  }

  /** Block {@code at + 1} is the first to run the code. */
  record Upgrade(byte[] code, long at) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(7).u8(0).bytes(code).u32(at);
    }

    @Override
    public long limit() {
      return 500_000 + 300L * code.length;
    }
  }
}
