package kestrel.store;

import kestrel.codec.Header;

/** A block above F. One that has state is valid; the others are yet to be executed (D1). */
public record StoredBlock(Header header, boolean whole, boolean hasState) {}
