package kestrel.store;

/** Where one state finds its rows. */
interface RowSource {
  /**
   * @param checked read past the cache
   * @throws kestrel.trie.LocalFault if the row is not there
   */
  Row row(long id, boolean checked);

  /** These rows, and those of an update that has not been stored. */
  default RowSource with(NewRows added) {
    return (id, checked) ->
        NewRows.serialOf(id) == added.serial() ? Row.of(added.row(id)) : row(id, checked);
  }
}
