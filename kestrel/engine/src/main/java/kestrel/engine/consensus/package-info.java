/**
 * The spec's rules B, F, D and S, joined into one state machine that knows nothing of peers.
 *
 * <p>Inputs are only taken in. Then {@link kestrel.engine.consensus.Consensus} fires the first rule
 * of F9's list that applies, again and again until none does. Both clients follow that list in the
 * same order, which is why a script can compare their votes byte for byte.
 */
package kestrel.engine.consensus;
