/**
 * Runs the chain's program: untrusted WebAssembly whose every step must come out the same on every
 * node (spec P1 to P11, and P13).
 *
 * <p>Code goes through three forms. {@link kestrel.sandbox.WasmModule#parse} decides whether the
 * bytes are a valid program, and names the {@link kestrel.sandbox.Flaw} if not. {@link
 * kestrel.sandbox.Program#compile} turns a valid module into JVM classes, which cannot fail: a
 * function that is too large for one method is split. {@link kestrel.sandbox.Program#call} runs one
 * entry on a fresh {@link kestrel.sandbox.Instance}. An {@link kestrel.sandbox.Interpreter} can
 * take the compiler's place, for a second opinion.
 *
 * <p>A program can reach nothing but its instance and its {@link kestrel.sandbox.Host}, because the
 * compiler emits no other reference, and the JVM verifies what it emits. Fuel bounds its time, 256
 * pages its memory, and P10 its stack. Whatever limit it meets, the outcome is the same abort, so
 * it does not matter which of two limits an engine notices first.
 */
package kestrel.sandbox;
