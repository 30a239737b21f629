package kestrel.rpc;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import kestrel.chain.BlockImporter;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.BlockExecutor;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import org.jspecify.annotations.Nullable;

/**
 * Questions that the program answers, so that the node need not know what a fee is. Only metadata
 * comes from custom sections instead: in the program's memory, every call would pay to copy it.
 */
record ProgramMethods(ChainView view, BlockImporter importer, PoolMethods pool) {
  /** The version of P12's section. Each later one has a section of its own. */
  private static final long FIRST_METADATA_VERSION = 14;

  /** polkadot.js asks this for its next nonce, so it must count what has been accepted (R1.1). */
  private static final String NEXT_NONCE = "AccountNonceApi_account_nonce";

  void addTo(Methods methods) {
    methods.add("state_call", this::call);
    methods.add("system_dryRun", this::dryRun);
  }

  private Object dryRun(Arguments arguments) {
    byte[] transaction = arguments.bytes(0);
    Hash block = arguments.optionalHash(1);
    return Hex.encode(view.at(block, at -> answer(at, BlockExecutor.DRY_RUN, transaction)));
  }

  private Object call(Arguments arguments) {
    String name = arguments.parsed(0, text -> text);
    // polkadot-api writes no data as "", not "0x".
    byte[] data = arguments.parsed(1, hex -> hex.isEmpty() ? new byte[0] : Hex.decode(hex));
    Hash block = arguments.optionalHash(2);
    if (block == null && name.equals(NEXT_NONCE) && data.length == Key.BYTES) {
      return pool.nextNonce(Key.fromBytes(data), arguments.address())
          .thenApply(nonce -> Hex.encode(new ScaleWriter().u32(nonce).toBytes()));
    }
    Supplier<String> answer = () -> Hex.encode(view.at(block, at -> answer(at, name, data)));
    return name.startsWith("Metadata_") ? Errors.onceCaughtUp(answer) : answer.get();
  }

  private byte[] answer(Header at, String name, byte[] data) {
    ScaleWriter out = new ScaleWriter();
    return switch (name) {
      case "Metadata_metadata" -> out.bytes(present(importer.metadata(at), name)).toBytes();
      case "Metadata_metadata_versions" -> out.list(versions(at), ScaleWriter::u32).toBytes();
      case "Metadata_metadata_at_version" ->
          out.option(metadata(at, versionIn(data)), ScaleWriter::bytes).toBytes();
      case "Core_version" ->
          present(importer.query(at, name, data) instanceof byte[] own ? own : version(at), name);
      default -> present(importer.query(at, name, data), name);
    };
  }

  private byte @Nullable [] version(Header at) {
    return importer.version(at) instanceof RuntimeVersion version ? version.encode() : null;
  }

  private List<Long> versions(Header at) {
    return LongStream.iterate(FIRST_METADATA_VERSION, v -> metadata(at, v) != null, v -> v + 1)
        .boxed()
        .toList();
  }

  private byte @Nullable [] metadata(Header at, long version) {
    return version == FIRST_METADATA_VERSION
        ? importer.metadata(at)
        : importer.laterMetadata(at, version);
  }

  private static long versionIn(byte[] data) {
    if (data.length != Integer.BYTES) {
      throw RpcError.invalidParams("a metadata version is a u32");
    }
    return new ScaleReader(data).u32();
  }

  static byte[] present(byte @Nullable [] answer, String name) {
    if (answer == null) {
      throw RpcError.invalidParams(
          "the program has no query " + name + ", or it aborted on this input");
    }
    return answer;
  }
}
