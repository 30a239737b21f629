/**
 * Trees (N17): in a large network, a few members with time to spare carry votes and transactions
 * for all. A leaf hands what it signs to two near parents, it rises to the roots, crosses to every
 * other root, and comes down. That is five short hops with no request among them, and each thing
 * arrives about once.
 *
 * <p>This package only decides who is whose parent, and leaves that in each peer's {@code
 * TreeLink}. The package {@code gossip} does the sending. {@link kestrel.engine.trees.Trees} joins
 * the parts: {@code Parents} chooses, {@code ParentJudge} finds out those that fail, {@code
 * Children} grants places, and {@code Roots} finds the roots and decides whether to be one.
 *
 * <p>A parent is never believed. The worst that it can do is to be slow, and then the node goes
 * back to the mesh.
 */
package kestrel.engine.trees;
