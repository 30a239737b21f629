/**
 * What the node has done since it started: the counts behind its metrics, and the lines of its log.
 * Every service reports here, and nothing here waits.
 */
package kestrel.node.activity;
