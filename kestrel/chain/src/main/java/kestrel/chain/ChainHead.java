package kestrel.chain;

import kestrel.protocol.block.Header;

/** The head and the finalized block at one moment, and whether the node is caught up (S9). */
public record ChainHead(Header head, Header finalized, boolean caughtUp, boolean diverged) {}
