package kestrel.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.protocol.Shares;
import kestrel.rpc.json.RpcError;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one {@code state_subscribeStorage}, and a hash of each value last told. The keys are
 * read again at each head, so they are paid for from their address's share of one budget.
 */
final class WatchedValues {
  /** What reading any key costs, counted as if it were this much longer. */
  private static final int KEY_OVERHEAD_BYTES = 512;

  private final List<byte[]> keys;
  private final Shares budget;
  private final String address;
  private @Nullable List<Hash> told;
  private boolean isReleased;

  WatchedValues(List<byte[]> keys, Shares budget, String address) {
    this.address = address;
    this.keys = keys;
    this.budget = budget;
    if (!budget.tryTake(address, keyBytes())) {
      throw RpcError.noRoom("subscribers from your address watch too many keys");
    }
  }

  /** R2: all the values at first, and then those that differ, if any do. */
  synchronized Optional<JsonShapes.Changes> changesIn(JsonShapes.Changes values) {
    if (isReleased) {
      return Optional.empty();
    }
    List<Hash> hashes =
        values.changes().stream()
            .map(pair -> Hash.of(String.valueOf(pair.getLast()).getBytes(US_ASCII)))
            .toList();
    List<List<@Nullable String>> changed = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      if (told == null || !hashes.get(i).equals(told.get(i))) {
        changed.add(values.changes().get(i));
      }
    }
    boolean isNews = told == null || !changed.isEmpty();
    told = hashes;
    return isNews ? Optional.of(new JsonShapes.Changes(values.block(), changed)) : Optional.empty();
  }

  synchronized void release() {
    if (!isReleased) {
      budget.release(address, keyBytes());
    }
    isReleased = true;
  }

  private int keyBytes() {
    return keys.stream().mapToInt(key -> KEY_OVERHEAD_BYTES + key.length).sum();
  }
}
