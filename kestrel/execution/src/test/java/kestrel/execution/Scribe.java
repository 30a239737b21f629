package kestrel.execution;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static kestrel.sandbox.Code.code;

import java.util.Arrays;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.sandbox.Code;
import kestrel.sandbox.HostFunction;
import kestrel.sandbox.Instance;
import kestrel.sandbox.ModuleSource;
import kestrel.trie.KeyValue;
import kestrel.trie.State;

/**
 * A small program for tests. Admit stores a key for each transaction, and then refuses a long one.
 * Dispatch copies the value at {@link #SOURCE} to {@link #COPY}. End aborts over eight receipts.
 * Its one query writes to {@link #COPY} and returns its input, or aborts on a long one.
 */
public final class Scribe {
  public static final byte[] SOURCE = "source".getBytes(US_ASCII);
  public static final byte[] COPY = "copy".getBytes(US_ASCII);
  public static final long FUEL_LIMIT = 1_000_000;
  public static final Validity.Valid VALIDITY =
      new Validity.Valid(Key.fromBytes(new byte[32]), 7, 5, 9, Validity.Valid.NO_EXPIRY);
  public static final Transaction REFUSED = Transaction.ofContent(new byte[20]);

  private static final int LONGEST_INPUT = 68 + 10;
  private static final int END_INPUT_WITH_EIGHT = 68 + 49 + 8 * 20;
  private static final int SET = ModuleSource.indexOf(HostFunction.SET);
  private static final int GET = ModuleSource.indexOf(HostFunction.GET);

  private final ModuleSource source = new ModuleSource();
  private int nextAddress;

  private Scribe() {}

  public static Transaction transaction(int number) {
    return Transaction.ofContent(new ScaleWriter().u32(number).toBytes());
  }

  /** Keys that each extend the last by a zero byte, so that the nth has n nodes on its path. */
  public static State comb(byte[] first, int keys) {
    return State.of(
        IntStream.range(0, keys)
            .mapToObj(more -> new KeyValue(Arrays.copyOf(first, first.length + more), new byte[1]))
            .toList());
  }

  public static byte[] program() {
    return program(VALIDITY);
  }

  /** One that finds this of every short transaction. */
  public static byte[] program(Validity.Valid valid) {
    return new Scribe().assemble(valid);
  }

  /** One in which this entry always aborts. */
  public static byte[] programWithout(String entry) {
    Scribe scribe = new Scribe();
    scribe.assemble(VALIDITY);
    return scribe.source.entry(entry, code().trap()).toBytes();
  }

  private byte[] assemble(Validity.Valid valid) {
    long zero = constant(new byte[1]);
    Code refusal = code().i64(constant(new ScaleWriter().u8(1).compact(4).ascii("long").toBytes()));
    long admission = constant(new ScaleWriter().u8(0).u64(FUEL_LIMIT).compact(0).toBytes());
    long validity =
        constant(
            new ScaleWriter()
                .u8(0)
                .key(valid.sender())
                .u64(valid.nonce())
                .u64(valid.accountNonce())
                .u64(valid.priority())
                .toBytes());
    Code admit = code().input().i64(zero).call(SET).returnIfInputOver(LONGEST_INPUT, refusal);
    Code copy = code().i64(constant(COPY)).i64(constant(SOURCE)).call(GET).call(SET);
    ScaleWriter version =
        new ScaleWriter().compact(6).ascii("scribe").compact(0).u32(1).u32(2).u32(3);
    return source
        .entry("Tessera_admit", admit.i64(admission))
        .entry("Tessera_dispatch", copy.i64(zero))
        .entry(
            "Tessera_end", code().returnIfInputOver(END_INPUT_WITH_EIGHT, code().trap()).i64(zero))
        .entry("Tessera_validate", code().returnIfInputOver(LONGEST_INPUT, refusal).i64(validity))
        .entry("Tessera_nonce", code().i64(constant(new ScaleWriter().u64(5).toBytes())))
        .entry(
            "Scribe_copy",
            code()
                .returnIfInputOver(LONGEST_INPUT, code().trap())
                .i64(constant(COPY))
                .i64(zero)
                .call(SET)
                .input())
        .custom("tessera_metadata_v15", "later".getBytes(US_ASCII))
        .custom("runtime_version", version.compact(0).u32(4).u8(1).ascii("more").toBytes())
        .custom("tessera_metadata", "meta1".getBytes(US_ASCII))
        .custom("tessera_metadata", "meta2".getBytes(US_ASCII))
        .toBytes();
  }

  private long constant(byte[] bytes) {
    source.data(nextAddress, bytes);
    nextAddress += bytes.length;
    return Instance.span(nextAddress - bytes.length, bytes.length);
  }
}
