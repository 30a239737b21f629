/**
 * Blocks, and the parameters and validator sets that they carry (spec E, B2, B3).
 *
 * <p>A {@link kestrel.protocol.block.Header} commits to its parent, its body and the state after
 * it. Time is cut into slots, and {@link kestrel.protocol.block.AuthorSchedule} names the few
 * validators who may author in each, by rank. The author's signature is the <i>seal</i>. A {@link
 * kestrel.protocol.block.Transaction} is only bytes, which the on-chain program alone can read.
 */
package kestrel.protocol.block;
