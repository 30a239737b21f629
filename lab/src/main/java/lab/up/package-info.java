/** {@code lab up}: a mixed network on this machine, with load and a live table. */
package lab.up;
