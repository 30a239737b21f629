package kestrel.store.api;

import java.util.List;
import kestrel.crypto.Hash;

/**
 * A block's events as its program wrote them (R6.1).
 *
 * @param program gives that code. If that is {@link FailedRead.Gone}, ask the store again
 * @param program gives that code. If that is {@link FailedRead.Gone}, ask the store again
 */
public record StoredEvents(List<byte[]> pages, Hash programHash, Program program) {
  public interface Program {
    byte[] get() throws FailedRead;
  }
}
