package kestrel.wallet;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** An account that makes a call once so many of its signatories have approved it. */
public record Multisig(int threshold, List<Key> signatories) {
  private static final long WEIGHT = 1_000_000;

  public Multisig {
    signatories = signatories.stream().sorted().toList();
  }

  public Key account() {
    ScaleWriter seed = new ScaleWriter().ascii("modlpy/utilisuba");
    seed.list(signatories, ScaleWriter::key).u16(threshold);
    return Key.fromBytes(Hash.of(seed.toBytes()).toBytes());
  }

  /** All but the sender. */
  public List<Key> others(Key sender) {
    return signatories.stream().filter(each -> !each.equals(sender)).toList();
  }

  /** Runs the call at once, from the account whose threshold is 1. */
  public record RunAlone(List<Key> others, Call call) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(11).u8(0).list(others, ScaleWriter::key).put(call);
    }

    @Override
    public long weight() {
      return WEIGHT + call.weight();
    }
  }

  /**
   * Approves, and runs the call if that reaches the threshold.
   *
   * @param opened the number of the block with the first approval, or null if this is the first
   */
  public record Run(int threshold, List<Key> others, @Nullable Long opened, Call call)
      implements Call {
    @Override
    public void write(ScaleWriter out) {
      writeApproval(out.u8(11).u8(1), threshold, others, opened).put(call).compact(0).compact(0);
    }

    @Override
    public long weight() {
      return WEIGHT + call.weight();
    }
  }

  public record Consent(int threshold, List<Key> others, @Nullable Long opened, Hash call)
      implements Call {
    @Override
    public void write(ScaleWriter out) {
      writeApproval(out.u8(11).u8(2), threshold, others, opened).hash(call).compact(0).compact(0);
    }

    @Override
    public long weight() {
      return WEIGHT;
    }
  }

  /** Only whoever gave the first approval may. */
  public record Withdraw(int threshold, List<Key> others, long opened, Hash call) implements Call {
    @Override
    public void write(ScaleWriter out) {
      out.u8(11).u8(3).u16(threshold).list(others, ScaleWriter::key).u32(opened).u32(0).hash(call);
    }

    @Override
    public long weight() {
      return WEIGHT;
    }
  }

  private static ScaleWriter writeApproval(
      ScaleWriter out, int threshold, List<Key> others, @Nullable Long opened) {
    out.u16(threshold).list(others, ScaleWriter::key).bool(opened != null);
    return opened == null ? out : out.u32(opened).u32(0);
  }
}
