package kestrel.protocol.stake;

import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.ScaleWriter;

/** What a voting key signs for the program (E8). No two conflict, so none needs a log. */
public sealed interface Statement {
  byte[] message(Hash genesisHash);

  /** The hash of its signature is the key's secret for the slot. */
  record Secret(long slot) implements Statement {
    @Override
    public byte[] message(Hash genesisHash) {
      return new ScaleWriter().ascii("tessera/draw").hash(genesisHash).u64(slot).toBytes();
    }
  }

  /** The key's node has finalized this block. */
  record Presence(BlockId block) implements Statement {
    @Override
    public byte[] message(Hash genesisHash) {
      ScaleWriter out = new ScaleWriter().ascii("tessera/here").hash(genesisHash);
      return out.u32(block.number()).hash(block.hash()).toBytes();
    }
  }
}
