/**
 * The command line: one class for each command, here or in the package named after it.
 *
 * <p>To see the modules joined into a node, start at {@link kestrel.node.run.Node}. A mistake that
 * the operator can put right is thrown as an {@link kestrel.node.OperatorError}, which is printed
 * as one plain sentence, with no stack trace.
 */
package kestrel.node;
