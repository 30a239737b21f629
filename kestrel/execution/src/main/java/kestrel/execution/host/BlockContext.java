package kestrel.execution.host;

import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.trie.State;

/** Where a block is executed: in which chain, on which parent, and over what state. */
public record BlockContext(Header genesis, Header parent, State state) {
  private static final int BYTES = 68;

  public ChainParams params() {
    return genesis.params();
  }

  /** The same place, read through another view of its state. */
  public BlockContext over(State view) {
    return new BlockContext(genesis, parent, view);
  }

  /** Starts a call's input with X1's {@code BlockContext}. */
  public ScaleWriter input(int moreBytes) {
    ScaleWriter out = new ScaleWriter(BYTES + moreBytes);
    return out.hash(genesis.hash()).hash(parent.hash()).u32(parent.number() + 1);
  }

  public byte[] input(Transaction transaction) {
    return input(transaction.encodedLength()).put(transaction).toBytes();
  }
}
