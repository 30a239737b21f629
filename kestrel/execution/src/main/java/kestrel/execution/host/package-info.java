/**
 * What a program sees of the node (spec H).
 *
 * <p>{@link kestrel.execution.host.HostFunctions} are the only functions that a program can import:
 * storage, hashing and signature checks, each with a price in fuel. Writes go to a {@link
 * kestrel.execution.host.StorageOverlay} above the parent's state, so a call that fails is undone
 * by forgetting them. The caches here, of compiled programs and of signatures, save time and never
 * change a price or a result.
 */
package kestrel.execution.host;
