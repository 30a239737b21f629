/** Writes spec/vectors/. The arguments are the command of a conformance target. */

import { writeFileSync } from "node:fs";
import { contentOf, FILES } from "./files.js";

for (const file of Object.keys(FILES)) {
  const content = await contentOf(file, process.argv.slice(2));
  writeFileSync(new URL(`../../vectors/${file}.jsonl`, import.meta.url), content);
  console.log(`${file}.jsonl: ${content.split("\n").length - 1} vectors, ${content.length} bytes`);
}
