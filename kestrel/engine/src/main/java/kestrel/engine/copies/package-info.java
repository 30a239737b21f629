/**
 * Copies of clients' transactions at peers, so that a lost disk loses no payment, and no nonce is
 * given out twice (spec R5.3 to R5.7, N15).
 *
 * <p>{@code CopySeeker} finds one keeper for each of the node's own transactions, and another
 * whenever that one's connection ends. {@code Reliance} counts which keepers hold what is still
 * open, and the driver saves that list outside the data folder before a client is answered. A node
 * that starts with old data asks those keepers for its copies, through {@code Recall}. Since a list
 * can be old too, {@code KeeperInquiries} asks all that are within reach, at every start.
 *
 * <p>{@code CopyKeeper} and {@code CopyPages} are the keeper's side.
 */
package kestrel.engine.copies;
