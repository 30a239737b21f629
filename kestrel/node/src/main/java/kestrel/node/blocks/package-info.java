/**
 * Executing and building blocks. Each has a thread of its own, so that a backlog of blocks to
 * import never costs this node its slot.
 */
package kestrel.node.blocks;
