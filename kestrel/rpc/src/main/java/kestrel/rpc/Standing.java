package kestrel.rpc;

import kestrel.codec.Header;

/** The head and the finalized block at one moment, and whether the node is caught up (S9). */
public record Standing(Header head, Header finalized, boolean caughtUp, boolean diverged) {}
