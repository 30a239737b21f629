package kestrel.rpc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import kestrel.accepted.TransactionStatus;
import kestrel.crypto.Hex;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.NullNode;

/** The JSON shapes of R1 and R2. */
final class JsonShapes {
  private JsonShapes() {}

  static @Nullable String hex(byte @Nullable [] bytes) {
    return bytes == null ? null : Hex.encode(bytes);
  }

  static List<String> hex(List<byte[]> items) {
    return items.stream().map(Hex::encode).toList();
  }

  static Object header(Header header) {
    return Map.of(
        "parentHash", header.parentHash().toString(),
        "number", "0x" + Long.toHexString(header.number()),
        "stateRoot", header.stateRoot().toString(),
        "extrinsicsRoot", header.bodyRoot().toString(),
        "digest", Map.of("logs", hex(header.digest())));
  }

  static Object block(Block block) {
    List<String> extrinsics =
        block.extrinsics().stream().map(each -> Hex.encode(each.encode())).toList();
    return Map.of(
        "block",
        Map.of("header", header(block.header()), "extrinsics", extrinsics),
        "justifications",
        NullNode.instance);
  }

  /** Storage values at one block, which are added one by one. */
  record Changes(String block, List<List<@Nullable String>> changes) {
    Changes(Header block) {
      this(block.hash().toString(), new ArrayList<>());
    }

    long characters() {
      return changes.stream()
          .flatMap(List::stream)
          .mapToLong(text -> text == null ? 0 : text.length())
          .sum();
    }

    void add(byte[] key, byte @Nullable [] value) {
      changes.add(Arrays.asList(Hex.encode(key), hex(value)));
    }
  }

  static Object version(RuntimeVersion version) {
    return Map.of(
        "specName", version.specName(),
        "implName", version.implName(),
        "authoringVersion", version.authoringVersion(),
        "specVersion", version.specVersion(),
        "implVersion", version.implVersion(),
        "apis",
            version.apis().stream()
                .map(api -> List.of(Hex.encode(api.id()), api.version()))
                .toList(),
        "transactionVersion", version.transactionVersion(),
        "stateVersion", version.stateVersion());
  }

  static Object fate(TransactionStatus fate) {
    return switch (fate) {
      case TransactionStatus.Future _ -> "future";
      case TransactionStatus.Ready _ -> "ready";
      case TransactionStatus.InBlock(var block) -> Map.of("inBlock", block.toString());
      case TransactionStatus.Retracted(var block) -> Map.of("retracted", block.toString());
      case TransactionStatus.Finalized(var block) -> Map.of("finalized", block.toString());
      case TransactionStatus.Usurped(var winner) -> Map.of("usurped", winner.toString());
      case TransactionStatus.Dropped _ -> "dropped";
      case TransactionStatus.Invalid _ -> "invalid";
    };
  }
}
