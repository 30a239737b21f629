/**
 * Headers, bodies and justifications, and the record of which blocks are final.
 *
 * <p>They have a database of their own, apart from the state's, so that the sync before a vote
 * never waits for megabytes of state. A block becomes final in one durable write, which also
 * deletes the forks that lost.
 */
package kestrel.store.blocks;
