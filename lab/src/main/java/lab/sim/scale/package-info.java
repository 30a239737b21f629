/**
 * Thousands of Kestrel engines without faults, to see what gossip costs and how long it takes.
 *
 * <p>Where {@link lab.sim} asks what can go wrong, this asks how fast it goes right. So time here
 * is spent: on the wire between three regions, on each node's uplink, on its one consensus thread
 * and on its few workers, at the prices in {@code Costs}.
 *
 * <p>No message arrives sooner than a fixed delay, so within a step of that length nodes cannot
 * affect each other. They are stepped in parallel, and the result is the same on any machine.
 */
package lab.sim.scale;
