/**
 * Makes WebAssembly programs to test sandboxes with.
 *
 * <p>A compiler emits a narrow, tidy part of the language, so the chain's own program shows little
 * about an engine. {@link lab.wasm.RandomProgram} emits the rest: branches out of half-finished
 * expressions, dead code, padded numbers, every host function with arguments at their edges. {@link
 * lab.wasm.Boundaries} stands on each limit of P1 to P11 and one step past it, and {@link
 * lab.wasm.Mutations} damages a valid program a little. None of it uses a node's decoder.
 */
package lab.wasm;
