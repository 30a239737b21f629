/**
 * The one door for blocks, where the store and execution meet.
 *
 * <p>A block from a peer, a file or a conformance test goes to {@link
 * kestrel.chain.BlockImporter#importBlock}, which checks its header and body, executes it, and
 * stores it if it is valid. A caller cannot leave out a step, and the {@link
 * kestrel.chain.ImportResult} names the reason for anything but success. Which blocks to import,
 * and which to finalize, is the engine's business.
 *
 * <p>{@link kestrel.chain.Blockchain} holds the importer, the store and the cache of recent blocks
 * together.
 */
package kestrel.chain;
