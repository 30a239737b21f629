package kestrel.store.events;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.FailedRead;
import kestrel.store.api.StoredEvents;
import kestrel.trie.State;

/** Where a state holds its block's events (R6.1). */
final class StateEvents {
  private static final String SYSTEM = "0x26aa394eea5630e07c48ae0c9558cef7";
  private static final byte[] EVENTS = Hex.decode(SYSTEM + "80d41e5e16056765bc8461851072c9d7");
  private static final byte[] MORE_EVENTS = Hex.decode(SYSTEM + "c874b96bc7ecce46de790548f9f07438");
  private static final byte[] EVENT_PAGES = Hex.decode(SYSTEM + "aaa7fcb6c02c3d37ee5ab9865a10f118");
  private static final byte[] CODE = ":code".getBytes(US_ASCII);

  private StateEvents() {}

  static StoredEvents of(State parent, State state) {
    long more =
        state.get(EVENT_PAGES) instanceof byte[] count && count.length == Integer.BYTES
            ? new ScaleReader(count).u32()
            : 0;
    List<byte[]> pages = new ArrayList<>();
    for (byte[] key = EVENTS; pages.size() <= more && state.get(key) instanceof byte[] page; ) {
      pages.add(page);
      key = new ScaleWriter().raw(MORE_EVENTS).u32(pages.size()).toBytes();
    }
    byte[] none = {};
    return new StoredEvents(
        pages,
        requireNonNullElse(parent.valueHash(CODE), Hash.of(none)),
        () -> FailedRead.catching(() -> requireNonNullElse(parent.get(CODE), none)));
  }
}
