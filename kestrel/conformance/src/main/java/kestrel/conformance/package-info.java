/**
 * Showing that two clients agree (spec C).
 *
 * <p>{@code ops} is Kestrel as a <i>target</i>: a process that answers requests such as "import
 * this block", one JSON line each. {@code compare} drives any client's target and finds the first
 * difference between two answers. {@code explain} uses both to narrow a divergence down to one call
 * of the program.
 */
package kestrel.conformance;
