/**
 * Whole networks of Kestrel in one thread, with time, wires and disks made up from a seed.
 *
 * <p>The engine and the signer are the real ones. Since they touch no clock, socket or file, a
 * {@code SimulatedNode} can carry out their effects on an {@code Agenda} of simulated milliseconds,
 * and be killed between any two of them. Executing a block is a hash ({@code Rules}).
 *
 * <p>A {@code Run} draws a {@code Scenario}, lets {@code Faults} and a {@code Traitor} do their
 * worst while {@code Promises} watches, then heals everything and demands progress. Every choice
 * comes from one generator, so a failure found once can be replayed, with a trace, for ever.
 */
package lab.sim;
