/**
 * The words that the engine and the signer share, so that neither knows the other (spec S).
 *
 * <p>The engine gives {@link kestrel.protocol.signing.SigningRequest}s and gets a {@link
 * kestrel.protocol.signing.SigningResult}. Both keep a {@link kestrel.protocol.signing.SigningLog}
 * of what each key has signed: the engine so that it asks for nothing that conflicts, and the
 * signer so that it can refuse if it does.
 */
package kestrel.protocol.signing;
