/**
 * Turns the records of a run into its report.
 *
 * <p>Three things must hold for a run to pass. It is not <b>void</b>: every host recorded to the
 * end, and every fault happened. The history checker, a separate program, finds no promise broken.
 * And the figures measured here are within the scenario's bounds.
 */
package lab.judge;
