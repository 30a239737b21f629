package kestrel.store.rows;

import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.store.api.Damage;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import kestrel.trie.Value;
import org.jspecify.annotations.Nullable;

/** Follows the pointers in rows. A checked one trusts nothing but the hash that it came with. */
public record RowReader(RowSource source, boolean checked) {
  /** A subtree whose top node starts a row. */
  public final class Linked extends Subtree {
    public final long id;

    /** Once it has been fetched. Threads that race to set it all set the same bytes. */
    private @Nullable Row row;

    Linked(byte[] reference, int offset, int length, long id) {
      super(reference, offset, length);
      this.id = id;
    }

    Linked holding(Row known) {
      row = known;
      return this;
    }

    Row row() {
      Row known = row;
      if (known == null) {
        known = source.row(id, checked);
        row = known;
      }
      return known;
    }

    /** The row without which the disk cannot give this one, or {@link NewRows#NO_ROW}. */
    public long base() {
      return Patch.baseOf(row());
    }

    @Override
    public TrieNode open() {
      Row known = row();
      RowNode node = nodeOf(this, known.bytes(), known.start());
      source.entered(node);
      return node;
    }

    @Override
    public @Nullable TrieNode openIfAtHand() {
      Row found = checked ? null : source.withoutWaiting(id);
      return found == null ? null : nodeOf(this, found.bytes(), found.start());
    }
  }

  /** For a row that is only to be opened and replaced, so that its reference does not matter. */
  Linked linkTo(Row row, long id) {
    return new Linked(row.bytes(), 0, 0, id).holding(row);
  }

  /** For a row that no source has yet. */
  Linked linkTo(Row row, byte[] slot) {
    return new Linked(slot, 1, slot[0], RowNode.i64(slot, RowNode.POINTER_OFFSET)).holding(row);
  }

  /**
   * A subtree that lies within another's row, or has no row yet. Its bytes can move as they are.
   */
  final class Embedded extends Subtree {
    final byte[] bytes;
    final int start;
    final int size;

    Embedded(byte[] reference, int offset, int length, byte[] bytes, int start, int size) {
      super(reference, offset, length);
      this.bytes = bytes;
      this.start = start;
      this.size = size;
    }

    @Override
    public TrieNode open() {
      return nodeOf(this, bytes, start);
    }
  }

  /** A value large enough to have a row of its own. */
  public final class LinkedValue implements Value {
    private final Hash hash;
    public final long id;

    LinkedValue(Hash hash, long id) {
      this.hash = hash;
      this.id = id;
    }

    @Override
    public boolean isHashed() {
      return true;
    }

    @Override
    public Hash hash() {
      return hash;
    }

    @Override
    public byte[] bytes() {
      byte[] value = source.row(id, checked).toBytes();
      if (checked && !Hash.of(value).equals(hash)) {
        throw corrupt();
      }
      return value;
    }
  }

  private RowNode nodeOf(Subtree subtree, byte[] row, int start) {
    try {
      RowNode node = new RowNode(this, row, start);
      if (checked && !subtree.names(node)) {
        throw corrupt();
      }
      return node;
    } catch (IndexOutOfBoundsException _) {
      throw corrupt();
    }
  }

  private static LocalFault corrupt() {
    return new Damage("the stored state is corrupt: it does not match its hashes");
  }
}
