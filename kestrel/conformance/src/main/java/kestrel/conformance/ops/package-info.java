/**
 * The conformance target (spec C1 to C6): the node's own decoders, sandbox, store and consensus,
 * driven by lines of JSON. Vectors and differential runs speak to every client this way.
 *
 * <p>Nothing here decides anything. Each op reads a request, calls what a running node calls, and
 * writes down the result.
 */
package kestrel.conformance.ops;
