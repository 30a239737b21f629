/**
 * One host's share of a run: its nodes, its part of the load and the steps, and its record.
 *
 * <p>Start at {@link lab.run.Host}. Each activity is a plain loop on a virtual thread of its own,
 * which sleeps until its next moment and ends when it is interrupted. One that fails leaves a
 * problem in the record, and so voids the run.
 */
package lab.run;
