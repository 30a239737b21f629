/**
 * What clients can ask a node (spec R1 to R3), under the method names that polkadot.js knows.
 *
 * <p>Every answer is about one block. A request picks that block once, through {@link
 * kestrel.rpc.ChainView}, and then reads only its immutable state, so a reorg in the middle of a
 * request cannot mix two chains. The view is also where a node that has just started refuses to
 * speak of a head that it may not have reached yet (S9).
 *
 * <p>{@link kestrel.rpc.ChainApi} gathers the methods. Those about the node itself, such as {@code
 * tessera_status}, are added by the node's {@code OperatorMethods}.
 */
package kestrel.rpc;
