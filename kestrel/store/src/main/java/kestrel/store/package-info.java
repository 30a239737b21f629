/** Blocks, state, history and unfinalized layers, kept in RocksDB. */
package kestrel.store;
