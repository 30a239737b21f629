package kestrel.node.divergence;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Justification;
import kestrel.store.Store;
import kestrel.store.api.StoreRefused;
import org.jspecify.annotations.Nullable;

/**
 * D3: a block that this node rejected, and the justification that covers it all the same.
 *
 * @param body only for the rule {@code body}, since no other store can hold it
 */
public record Divergence(
    Header rejected,
    String rule,
    @Nullable Hash computedRoot,
    Justification justification,
    long setId,
    @Nullable Body body)
    implements Encodable {

  /** The rule for a block that was never executed, since its header does not pass (B3). */
  static final String HEADER = "header";

  /** The rule for a block whose body does not decode (D3.1). */
  static final String BODY = "body";

  /** R1's form, and the report's path if it could be written. */
  public record Summary(
      String hash,
      long number,
      String rule,
      String headerRoot,
      @Nullable String computedRoot,
      @Nullable String report) {}

  Summary summary(@Nullable Path report) {
    return new Summary(
        rejected.hash().toString(),
        rejected.number(),
        rule,
        rejected.stateRoot().toString(),
        computedRoot == null ? null : computedRoot.toString(),
        report == null ? null : report.toString());
  }

  public static @Nullable Divergence savedIn(Store store) {
    try {
      return store.divergence() instanceof byte[] saved ? decode(saved) : null;
    } catch (DecodeException e) {
      throw new StoreRefused(
          "this node has diverged, and the file `divergence` in its chain folder is damaged. Its"
              + " report is in the evidence folder. Delete that file to have the block judged again.",
          e);
    }
  }

  static Divergence decode(byte[] bytes) {
    return ScaleReader.decode(
        bytes,
        in ->
            new Divergence(
                Header.readLoosely(in),
                new String(in.bytes(), UTF_8),
                in.option(ScaleReader::hash),
                Justification.read(in),
                in.u64(),
                in.remaining() == 0 ? null : Body.readLoosely(in)));
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(rejected).bytes(rule.getBytes(UTF_8)).option(computedRoot, ScaleWriter::hash);
    out.put(justification).u64(setId);
    if (body != null) {
      out.put(body);
    }
  }
}
