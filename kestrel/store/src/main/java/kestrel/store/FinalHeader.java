package kestrel.store;

import kestrel.codec.Header;
import kestrel.codec.Justification;
import org.jspecify.annotations.Nullable;

/** A block known to be final, and the id of the set that is current once it is (F1). */
public record FinalHeader(Header header, @Nullable Justification justification, long setId) {}
