/** Writes spec/vectors/. */

import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { VECTORS } from "../replay.js";
import { contentOf, FILES } from "./files.js";

mkdirSync(VECTORS, { recursive: true });
for (const file of Object.keys(FILES)) {
  const content = contentOf(file);
  writeFileSync(join(VECTORS, `${file}.jsonl`), content);
  console.log(`${file}.jsonl: ${content.split("\n").length - 1} vectors, ${content.length} bytes`);
}
