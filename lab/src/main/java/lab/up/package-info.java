/**
 * {@code lab up}: a mixed network on this machine, with load and a live table.
 *
 * <p>A key with a new log votes at once only if its node was up before slot 0 (spec S2). So genesis
 * is set a little ahead, and if any node misses it, all start again with a later one.
 */
package lab.up;
