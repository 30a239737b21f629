package kestrel.store.api;

import kestrel.protocol.block.Header;

/** A block above F. One that has state is valid; the others are yet to be executed (D1). */
public record StoredBlock(Header header, boolean whole, boolean hasState) {}
