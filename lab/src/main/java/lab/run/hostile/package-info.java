/**
 * Peers and clients that mean harm.
 *
 * <p>An {@link lab.run.hostile.Assault} is one {@link lab.run.hostile.Kind} of attack on one node.
 * Most are made by a few {@link lab.run.hostile.Rogue}s, which greet the node properly, so that it
 * must judge what follows, and come back with a new identity when it drops them. Those that need no
 * greeting use {@link lab.run.hostile.Sockets}. Each is paced, so that what gives way is a bound
 * that the node lacks, and not the machine that it shares with the lab.
 */
package lab.run.hostile;
