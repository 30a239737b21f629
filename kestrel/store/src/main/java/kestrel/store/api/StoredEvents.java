package kestrel.store.api;

import java.util.List;
import java.util.function.Supplier;
import kestrel.crypto.Hash;

/**
 * A block's events as its program wrote them (R6.1).
 *
 * @param programHash of the parent's {@code :code}, whose metadata describes them
 * @param program gives that code. It may throw {@link StateGone}, and then ask the store again
 */
public record StoredEvents(List<byte[]> pages, Hash programHash, Supplier<byte[]> program) {}
