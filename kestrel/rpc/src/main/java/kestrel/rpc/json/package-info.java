/**
 * JSON-RPC 2.0 over WebSocket and HTTP, knowing nothing of the chain.
 *
 * <p>Requests run on worker threads, and a connection stops being read while too many of its
 * requests wait. Notifications are queued and never waited for: a client that does not read them is
 * disconnected, so it cannot slow whoever publishes.
 *
 * <p>A limit for each client is not enough, since connections are free. So bytes and subscriptions
 * are also counted over all clients together, and {@code Backlog} drops whoever holds the most.
 */
package kestrel.rpc.json;
