// Fills build/ with the program, its edition for tests, a successor of that on which to try an upgrade, and the earlier releases.

import { mkdirSync, readdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { buildProgram, PACKAGE } from "./program.js";
import { VERSION } from "./version.js";

function write(name: string, program: Uint8Array): void {
  // A running test network may be reading the old file.
  const path = `${PACKAGE}/build/${name}`;
  writeFileSync(`${path}.partial`, program);
  renameSync(`${path}.partial`, path);
}

mkdirSync(`${PACKAGE}/build`, { recursive: true });
write("tessera.wasm", await buildProgram({ version: VERSION, forTests: false }));
write("tessera-test.wasm", await buildProgram({ version: VERSION, forTests: true }));
write("tessera-next.wasm", await buildProgram({ version: VERSION + 1, forTests: true }));
for (const name of readdirSync(`${PACKAGE}/released`)) {
  write(name, readFileSync(`${PACKAGE}/released/${name}`));
}
