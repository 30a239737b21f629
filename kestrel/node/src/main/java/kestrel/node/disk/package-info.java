/**
 * What goes to disk for consensus, and snapshots. The promises of durability are kept here: {@link
 * kestrel.node.disk.DiskService} reports a signature or finality only once it is synced.
 */
package kestrel.node.disk;
