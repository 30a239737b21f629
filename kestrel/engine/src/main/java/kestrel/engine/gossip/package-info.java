/**
 * Spreading the small things that every validator needs: votes, heartbeats, challenges and
 * transactions (spec N7 to N9, N12, N13).
 *
 * <p>What is new is pushed, but only to those who have asked. {@code WantsBeacon} tells each peer
 * what to send: about three copies of each vote and block, from the peers that have been quickest.
 * {@code VoteGossip} shows the other votes in a bitmap.
 *
 * <p>Signatures are checked on other threads, and only a vote or heartbeat that passes is given to
 * consensus or passed on.
 */
package kestrel.engine.gossip;
