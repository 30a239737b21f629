// Writes the versions of the program to build/. Those that have been released keep their bytes.

import { mkdirSync, renameSync, writeFileSync } from "node:fs";
import { buildProgram, PACKAGE } from "./program.js";

mkdirSync(`${PACKAGE}/build`, { recursive: true });
for (const version of [1, 2, 3, 4, 5]) {
  const program = await buildProgram(version);
  // A running test network may be reading the old file.
  const path = `${PACKAGE}/build/tessera-v${version}.wasm`;
  writeFileSync(`${path}.partial`, program);
  renameSync(`${path}.partial`, path);
}
