/**
 * The side of a node whose keys a signer holds: it carries out what the engine asks for the pair,
 * and reports how the pair stands.
 */
package kestrel.node.pair;
