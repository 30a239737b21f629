/**
 * Node.js gives these globals through getters, which compiled code has to call at each use.
 * Every thread imports this first.
 */

for (const name of ["Buffer", "performance"] as const) {
  Object.defineProperty(globalThis, name, { value: globalThis[name], writable: true });
}
