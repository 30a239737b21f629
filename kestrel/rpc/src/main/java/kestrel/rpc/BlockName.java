package kestrel.rpc;

import kestrel.protocol.block.Header;

/** A block as answers name it. */
record BlockName(String hash, long number) {
  BlockName(Header block) {
    this(block.hash().toString(), block.number());
  }
}
