package kestrel.store.api;

import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Justification;
import org.jspecify.annotations.Nullable;

/** A block known to be final, and the id of the set that is current once it is (F1). */
public record FinalHeader(Header header, @Nullable Justification justification, long setId) {}
