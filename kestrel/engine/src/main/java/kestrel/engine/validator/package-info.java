/**
 * What this node's own keys do: author, vote, and show that they are alive (spec S, F9).
 *
 * <p>{@link kestrel.engine.validator.BlockAuthor} and {@link kestrel.engine.validator.Voter} decide
 * when a block or a vote is due. A node that has just started may have forgotten what it signed, so
 * {@link kestrel.engine.validator.LocalValidators} keeps each key silent until the network has
 * shown that it is safe to sign.
 *
 * <p>Nothing is signed here. {@link kestrel.engine.validator.WriteSequencer} sends requests to the
 * signer, after the disk has all that the vote depends on.
 *
 * <p>If another process holds the keys (spec G), {@code SignerClient} sends those requests to it as
 * wishes. {@code Consents} judges the wishes of the pair's other node, and {@code Disputes} follows
 * up what the two disagree on.
 */
package kestrel.engine.validator;
