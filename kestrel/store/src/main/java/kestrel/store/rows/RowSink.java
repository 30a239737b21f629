package kestrel.store.rows;

/** Takes rows that were read ahead, in one form or another. */
interface RowSink<T> {
  void accept(long id, T row);
}
