// Writes the versions of the program to build/. The third differs from the second only in its number,
// so that a chain which runs an earlier release of the second can upgrade to it.

import { mkdirSync, renameSync, writeFileSync } from "node:fs";
import { buildProgram, PACKAGE } from "./program.js";

mkdirSync(`${PACKAGE}/build`, { recursive: true });
for (const version of [1, 2, 3]) {
  const program = await buildProgram(version);
  // A running test network may be reading the old file.
  const path = `${PACKAGE}/build/tessera-v${version}.wasm`;
  writeFileSync(`${path}.partial`, program);
  renameSync(`${path}.partial`, path);
}
