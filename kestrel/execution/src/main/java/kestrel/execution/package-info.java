/**
 * Executes blocks (spec X1 to X8). The host, not the program, drives a block: begin, then admit and
 * dispatch for each transaction, then end. {@code BlockRun} is those steps, and importing and
 * building both go through it, so a node cannot build what it would not import.
 *
 * <p>{@link kestrel.execution.BlockExecutor} works on any state, be it the database's or a
 * witness's. {@link kestrel.chain.BlockImporter} joins it to the store, and is what a node uses.
 *
 * <p>There are three results and only two are verdicts: a block is valid, or rejected under a named
 * rule, or this node failed and throws a {@link kestrel.protocol.LocalFault}. A rejection can halt
 * the node, so it is confirmed by a second run that trusts no cache.
 *
 * <p>One thread executes a block, in order. Other threads run ahead of it, and leave a {@code
 * CallRecording} of each call. That one thread takes a recording in place of a run only after
 * asking its own storage every question that the call asked, and getting the same answers. So no
 * race, and no guess, can reach a root.
 */
package kestrel.execution;
