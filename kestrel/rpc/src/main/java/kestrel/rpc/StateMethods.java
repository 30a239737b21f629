package kestrel.rpc;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import kestrel.chain.BlockImporter;
import kestrel.crypto.Hash;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.block.Header;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** Storage, proofs and the program's description, at any block whose state is kept (R1). */
record StateMethods(
    ChainView view, BlockImporter importer, EncodedResults results, int answerBytes) {
  static final int MAX_KEYS = 1_000;

  void addTo(Methods methods) {
    methods.add("state_getStorage", this::storage);
    methods.add("state_getStorageAt", this::storage);
    methods.add("state_getStorageHash", this::storageHash);
    methods.add("state_getKeysPaged", this::keysPaged);
    methods.add("state_queryStorageAt", this::storageOfKeys);
    methods.add("state_getReadProof", this::readProof);
    methods.add(
        "state_getMetadata",
        arguments ->
            Errors.<@Nullable Object>onceCaughtUp(() ->
                view.at(arguments.optionalHash(0), at -> JsonShapes.hex(importer.metadata(at)))));
    Methods.Call version =
        arguments ->
            Errors.<@Nullable Object>onceCaughtUp(() -> versionAt(arguments.optionalHash(0)));
    methods.add("state_getRuntimeVersion", version);
    methods.add("chain_getRuntimeVersion", version);
    methods.add("state_getKeys", this::allKeys);
    methods.add("state_queryStorage", this::history);
  }

  @Nullable Object version(Header at) {
    return shapeOf(importer.version(at));
  }

  private @Nullable Object versionAt(@Nullable Hash at) {
    return view.recent(at) instanceof RecentBlocks.Kept kept
        ? shapeOf(kept.version())
        : view.at(at, this::version);
  }

  private static @Nullable Object shapeOf(@Nullable RuntimeVersion version) {
    return version == null ? null : JsonShapes.version(version);
  }

  private @Nullable Object storage(Arguments arguments) {
    byte[] key = arguments.bytes(0);
    Hash block = arguments.optionalHash(1);
    if (RecentBlocks.isEventsKey(key) && view.recent(block) instanceof RecentBlocks.Kept kept) {
      return results.value(kept.block().hash(), key, _ -> kept.events());
    }
    return view.at(block, at -> results.value(at.hash(), key, view.state(at)::get));
  }

  private @Nullable String storageHash(Arguments arguments) {
    byte[] value = value(arguments);
    return value == null ? null : Hash.of(value).toString();
  }

  private byte @Nullable [] value(Arguments arguments) {
    byte[] key = arguments.bytes(0);
    return view.at(arguments.optionalHash(1), at -> view.state(at).get(key));
  }

  private List<String> keysPaged(Arguments arguments) {
    byte[] prefix = arguments.has(0) ? arguments.bytes(0) : new byte[0];
    int count = (int) arguments.number(1, MAX_KEYS);
    byte[] after = arguments.has(2) ? arguments.bytes(2) : null;
    return view.at(
        arguments.optionalHash(3), at -> JsonShapes.hex(view.state(at).keys(prefix, after, count)));
  }

  /** A list that was cut short would pass for the whole. */
  private List<String> allKeys(Arguments arguments) {
    byte[] prefix = arguments.bytes(0);
    List<byte[]> keys =
        view.at(arguments.optionalHash(1), at -> view.state(at).keys(prefix, null, MAX_KEYS + 1));
    if (keys.size() > MAX_KEYS) {
      throw RpcError.invalidParams(
          "over " + MAX_KEYS + " keys have that prefix; use state_getKeysPaged");
    }
    return JsonShapes.hex(keys);
  }

  /** The values at the first block, and then what changed in each, up to the last. */
  private List<JsonShapes.Changes> history(Arguments arguments) {
    List<byte[]> keys = arguments.listOfBytes(0, MAX_KEYS);
    Header first = view.at(arguments.parsed(1, Hash::fromHex), at -> at);
    Header block = view.at(arguments.optionalHash(2), at -> at);
    if ((block.number() - first.number() + 1) * Math.max(1, keys.size()) > MAX_KEYS) {
      throw RpcError.invalidParams("keys times blocks may be at most " + MAX_KEYS);
    }
    List<JsonShapes.Changes> descending = new ArrayList<>();
    long bytes = 0;
    while (true) {
      descending.add(view.at(block.hash(), at -> values(at, keys)));
      bytes += descending.getLast().characters();
      if (bytes > answerBytes) {
        throw RpcError.invalidParams("these values are too large together; ask for fewer blocks");
      }
      if (block.number() <= first.number()) {
        break;
      }
      block = view.at(block.parentHash(), at -> at);
    }
    if (!block.equals(first)) {
      throw RpcError.invalidParams("the last block does not descend from the first");
    }
    for (int i = 0; i + 1 < descending.size(); i++) {
      descending.get(i).changes().removeAll(new HashSet<>(descending.get(i + 1).changes()));
    }
    return descending.reversed().stream().filter(each -> !each.changes().isEmpty()).toList();
  }

  private List<JsonShapes.Changes> storageOfKeys(Arguments arguments) {
    List<byte[]> keys = arguments.listOfBytes(0, MAX_KEYS);
    Hash block = arguments.optionalHash(1);
    if (keys.size() == 1
        && RecentBlocks.isEventsKey(keys.getFirst())
        && view.recent(block) instanceof RecentBlocks.Kept kept) {
      JsonShapes.Changes events = new JsonShapes.Changes(kept.block().header());
      events.add(keys.getFirst(), kept.events());
      return List.of(events);
    }
    return view.at(block, at -> List.of(values(at, keys)));
  }

  /** Refuses values that would be too large together as hex, before more are read. */
  JsonShapes.Changes values(Header at, List<byte[]> keys) {
    State state = view.state(at);
    JsonShapes.Changes values = new JsonShapes.Changes(at);
    long bytes = 0;
    for (byte[] key : keys) {
      byte[] value = state.get(key);
      bytes += value == null ? 0 : 2L * value.length;
      if (bytes > answerBytes) {
        throw RpcError.invalidParams("these values are too large together; ask for fewer keys");
      }
      values.add(key, value);
    }
    return values;
  }

  private Object readProof(Arguments arguments) {
    List<byte[]> keys = arguments.listOfBytes(0, MAX_KEYS);
    return view.at(
        arguments.optionalHash(1),
        at -> {
          // A proof holds the values, and so must meet their limit.
          values(at, keys);
          return Map.of(
              "at", at.hash().toString(), "proof", JsonShapes.hex(view.state(at).prove(keys)));
        });
  }
}
