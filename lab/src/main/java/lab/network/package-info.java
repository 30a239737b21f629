/**
 * Real nodes as the lab sees them: a folder with a configuration, a process, and an RPC socket.
 *
 * <p>The lab knows nothing of a node but its command line and its RPC, so it treats both clients
 * alike and can be pointed at a third.
 */
package lab.network;
