/**
 * The running node: the world in which the consensus {@link kestrel.engine.Engine} lives.
 *
 * <p>One thread, the {@link kestrel.node.loop.EventLoop}, feeds events to the engine and hands each
 * effect to whoever carries it out. It never waits for a disk, a program or a socket. Blocks are
 * executed and built by {@link kestrel.node.blocks.BlockService}; everything durable goes in order
 * through {@link kestrel.node.disk.DiskService}; and each reports back with an event. Clients see
 * the chain only through what the loop publishes.
 *
 * <p>{@link kestrel.node.KestrelNode} opens the real files, threads and ports. {@code NodeWiring}
 * is handed them, and joins the services, so tests run it on stand-ins.
 *
 * <p>An exception on any of these threads stops the node. Carrying on would mean trusting state
 * that something has just failed to keep, and a restart costs only time.
 */
package kestrel.node;
