/**
 * A whole node as one state machine, with no clock, socket, file or thread. {@link
 * kestrel.engine.Engine} is what a node or the simulator drives: an {@code Event} goes in, and a
 * list of {@code Effect}s comes out. Both are in {@code api}.
 *
 * <p>{@code consensus} decides which chain is best ({@code forkchoice}), what is final ({@code
 * grandpa}) and what this node signs ({@code validator}). {@link kestrel.engine.MessageRouter} adds
 * the wire protocol: whom to talk to ({@code peers}), getting blocks ({@code sync}), spreading
 * votes and transactions ({@code gossip}) along the mesh or the {@code trees}, and having peers
 * keep what clients were promised ({@code copies}).
 *
 * <p>The engine is handed the time and a seeded generator, and iterates nothing in hash order, so
 * the same events always give the same effects.
 */
package kestrel.engine;
