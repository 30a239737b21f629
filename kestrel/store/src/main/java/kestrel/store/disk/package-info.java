/**
 * Files and RocksDB, with no knowledge of what is kept in them.
 *
 * <p>A write here is durable only where its name or comment says so. {@link
 * kestrel.store.disk.WriteBehind} does slow writes on other threads, and makes a caller wait that
 * gets too far ahead.
 */
package kestrel.store.disk;
