/**
 * Whom the node is connected to, and what each peer may cost it (spec N3 to N5, N13, N14).
 *
 * <p>{@code AddressBook} remembers where peers are, {@code Dialler} calls them, and {@code
 * PeerSlots} decides who keeps a place when there are too many. Peers are strangers: every table
 * here has a bound, the work that a peer causes is charged to it in the {@code WorkLedger}, and an
 * assertion that has not been proved holds nothing (N14).
 *
 * <p>Being late must never make more work. So waits grow with the {@code Load}, a retry asks for no
 * more than the first try did, and a node that is behind stops asking for transactions.
 *
 * <p>{@link kestrel.engine.peers.PeerContext} is what {@code sync} and {@code gossip} see of all
 * this.
 */
package kestrel.engine.peers;
