/**
 * Any program's description of itself (P12), and the reading of its values and events by that
 * (R6.1). Nothing here knows the shipped program.
 */
package kestrel.metadata;
