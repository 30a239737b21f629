/**
 * What the node does when it and the network cannot both be right (D1 to D4): it raises the alarm,
 * writes a report that names the transaction, and keeps the proof for its peers.
 */
package kestrel.node.divergence;
