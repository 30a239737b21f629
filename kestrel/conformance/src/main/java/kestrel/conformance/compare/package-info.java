/**
 * The asking end of the conformance protocol (spec C1): a request is one line of JSON, and so is
 * its answer. A target is any command that speaks it, so nothing here knows which client it drives.
 *
 * <p>{@code kestrel explain} and the lab both put one request to two clients, and look for the
 * {@link kestrel.conformance.compare.FirstDifference} in their answers.
 */
package kestrel.conformance.compare;
