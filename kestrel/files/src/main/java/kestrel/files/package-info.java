/**
 * The only code that writes or syncs a file, but for the files of rows and RocksDB's own.
 *
 * <p>A write is durable only once the file has been synced, and its name only once the folder that
 * holds it has, and so on up. A test that kills a process notices none of these missing. So each is
 * written here once, and the build fails if another module does it for itself.
 *
 * <ul>
 *   <li>{@link kestrel.files.DurableFiles} writes a file whole, or not at all.
 *   <li>{@link kestrel.files.Disk} is a folder of logs that grow, for which the caller chooses when
 *       to sync. A simulation swaps it for one whose power can be cut. {@link
 *       kestrel.files.RecordFile} keeps checksummed records in one.
 *   <li>{@link kestrel.files.LosableFiles} is for what a power cut may take.
 * </ul>
 */
package kestrel.files;
