package kestrel.store.api;

/**
 * Rows of state fetched from and sent to the database since it was opened, and the cache's size.
 *
 * @param stallMicros for how long the databases have put their writers to sleep
 */
public record StoreStats(
    long rowsRead, long rowBytesRead, long rowBytesWritten, long cacheBytes, long stallMicros) {}
