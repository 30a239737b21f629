package kestrel.store.api;

import org.jspecify.annotations.Nullable;

/** What a search of the finalized blocks {@code first} to {@code last} found. */
public record TransactionSearch(long first, long last, @Nullable Place place) {
  /** The transaction at this index of the block with this number. */
  public record Place(long number, int index) {}
}
