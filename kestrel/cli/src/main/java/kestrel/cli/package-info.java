/**
 * The command line: one class for each command, all listed in {@link kestrel.cli.Main}.
 *
 * <p>To see the modules joined into a node, start at {@link kestrel.node.KestrelNode}. A mistake
 * that the operator can put right is thrown as an {@link kestrel.protocol.OperatorError}, which is
 * printed as one plain sentence, with no stack trace.
 */
package kestrel.cli;
