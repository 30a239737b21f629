/** Validates WebAssembly, compiles it, and runs it within fuel, stack and memory limits. */
package kestrel.sandbox;
