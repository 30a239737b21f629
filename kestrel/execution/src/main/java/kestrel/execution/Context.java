package kestrel.execution;

import kestrel.codec.Header;
import kestrel.codec.Params;
import kestrel.codec.Transaction;
import kestrel.codec.Writer;
import kestrel.trie.State;

/** Where a block is executed: in which chain, on which parent, and over what state. */
record Context(Header genesis, Header parent, State state) {
  private static final int BYTES = 68;

  Params params() {
    return genesis.params();
  }

  /** Starts a call's input with X1's {@code Context}. */
  Writer input(int moreBytes) {
    Writer out = new Writer(BYTES + moreBytes);
    return out.hash(genesis.hash()).hash(parent.hash()).u32(parent.number() + 1);
  }

  byte[] input(Transaction transaction) {
    return input(transaction.encodedLength()).put(transaction).toBytes();
  }
}
