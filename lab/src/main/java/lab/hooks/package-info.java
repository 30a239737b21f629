/**
 * Kestrel with the {@code test.} settings of scenarios and benchmarks, which the product does not
 * have. The lab writes them to a file of their own, and starts the real node from here with a
 * shifted clock, a fixed challenge or another size of row.
 */
package lab.hooks;
