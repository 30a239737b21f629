/** Schedule, block tree, finality, sync and gossip, with no I/O, clock or threads. */
package kestrel.consensus;
