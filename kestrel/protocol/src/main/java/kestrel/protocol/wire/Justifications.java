package kestrel.protocol.wire;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.ValidJustification;

/** Answers {@link GetJustifications}, with one item for each set. */
public record Justifications(long id, List<Item> items) implements Answer {
  public static final int MAX_COUNT = 64;

  /** A justification and the header of its target. */
  public record Item(Header header, Justification justification) implements Encodable {
    static Item read(ScaleReader in) {
      return new Item(Header.readLoosely(in), Justification.readLoosely(in));
    }

    /** Whether the checkpoint's set has finalized this header. */
    public boolean follows(Checkpoint before, Hash genesisHash) {
      return justification.target().equals(header.id())
          && !header.isMalformed()
          && isOnChain(before, genesisHash)
          && ValidJustification.check(justification, before.setId(), before.set()).isPresent();
    }

    /** Only votes for blocks that name this chain could be held against their signers (B3, F8). */
    private boolean isOnChain(Checkpoint before, Hash genesisHash) {
      boolean needsSeed = before.header().seed() != null || header.seed() != null;
      return (!needsSeed || header.names(genesisHash))
          && justification.staysOnChain(header, genesisHash);
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(header).put(justification);
    }
  }

  static Justifications read(ScaleReader in) {
    return new Justifications(in.u32(), in.list(MAX_COUNT, Item::read));
  }

  @Override
  public boolean hasMalformedBlock() {
    return items.stream()
        .anyMatch(item -> item.header().isMalformed() || item.justification().isMalformed());
  }

  @Override
  public Tag tag() {
    return Tag.JUSTIFICATIONS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).list(items, ScaleWriter::put);
  }
}
