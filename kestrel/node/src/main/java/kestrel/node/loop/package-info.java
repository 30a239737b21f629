/**
 * Time and threads, which a node is handed rather than makes.
 *
 * <p>{@link kestrel.node.loop.NodeThread} is the table of threads. A service names one of them and
 * gives its tasks to {@link kestrel.node.loop.Threads}, so a test can run the same service one task
 * at a time, in any order that real threads could. {@link kestrel.node.loop.EventLoop} feeds the
 * engine on one of them, and turns the {@link kestrel.node.loop.Clock} into events.
 */
package kestrel.node.loop;
