package kestrel.store.rows;

import org.jspecify.annotations.Nullable;

/** Where one state finds its rows. */
interface RowSource {
  /**
   * @param checked read past the cache
   * @throws kestrel.trie.LocalFault if the row is not there
   */
  Row row(long id, boolean checked);

  /** Null unless the row is in memory. */
  @Nullable Row atHand(long id);

  /** The same, but it may also come from the system's page cache. */
  default @Nullable Row withoutWaiting(long id) {
    return atHand(id);
  }

  /** A row that was just asked for has been opened as a node. */
  default void entered(RowNode top) {}

  /** Stored rows, and those of an update that has not been stored. */
  record WithNew(RowSource stored, NewRows added) implements RowSource {
    @Override
    public Row row(long id, boolean checked) {
      return isNew(id) ? added.row(id) : stored.row(id, checked);
    }

    @Override
    public @Nullable Row atHand(long id) {
      return isNew(id) ? added.row(id) : stored.atHand(id);
    }

    @Override
    public @Nullable Row withoutWaiting(long id) {
      return isNew(id) ? added.row(id) : stored.withoutWaiting(id);
    }

    private boolean isNew(long id) {
      return NewRows.serialOf(id) == added.serial();
    }
  }
}
