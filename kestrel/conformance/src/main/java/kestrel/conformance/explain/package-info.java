/**
 * What happens after a divergence (spec D3). The node writes a report that stands alone: its
 * witness (X8) lets any client execute the disputed block with no database. {@code kestrel explain}
 * replays it, and walks another client through the same calls until the two part.
 */
package kestrel.conformance.explain;
