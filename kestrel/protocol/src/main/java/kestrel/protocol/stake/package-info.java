/**
 * What a node does for a program that holds elections (X12).
 *
 * <p>The program decides who is elected and who is slashed, and consensus sees only the headers
 * that result. A node has three duties. It gives a draw with each block that it builds, from which
 * the program mixes the schedule's seed. It reports that its keys are running. And it reports
 * anyone whom it has seen sign twice.
 */
package kestrel.protocol.stake;
