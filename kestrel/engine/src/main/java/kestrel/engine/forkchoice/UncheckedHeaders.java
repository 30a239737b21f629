package kestrel.engine.forkchoice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/** Headers that nobody has checked, waiting or dead, within a budget of bytes (F10). */
final class UncheckedHeaders {
  private final Map<Hash, Header> headers = new LinkedHashMap<>();
  private final long maxBytes;
  private long bytes;

  UncheckedHeaders(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Nullable Header find(Hash hash) {
    return headers.get(hash);
  }

  /** A copy, oldest first. */
  List<Header> headers() {
    return List.copyOf(headers.values());
  }

  void add(Header header) {
    if (headers.put(header.hash(), header) == null) {
      bytes += header.encode().length;
    }
  }

  void remove(Header header) {
    if (headers.remove(header.hash()) != null) {
      bytes -= header.encode().length;
    }
  }

  boolean isOverfull() {
    return bytes > maxBytes;
  }

  /**
   * Frees a quarter of the budget, oldest first. Needed headers go last, but they do go: one faulty
   * member's vote can name a made-up chain of any length. Returns those that went.
   */
  List<Header> trim(Set<Hash> needed) {
    List<Header> victims = new ArrayList<>(headers.values());
    victims.sort(Comparator.comparing(header -> needed.contains(header.hash())));
    int gone = 0;
    while (bytes > maxBytes - maxBytes / 4) {
      remove(victims.get(gone++));
    }
    return victims.subList(0, gone);
  }
}
