/**
 * The effects that concern peers: reaching them, checking what they sign, answering them, and
 * remembering their addresses across a restart.
 */
package kestrel.node.peers;
