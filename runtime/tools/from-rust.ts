// Usage: node from-rust.js INPUT OUTPUT NAMES
// Makes a program of version 2 (spec P13) of what rustc wrote, and lists its functions in NAMES, one a line.

import { readFileSync, writeFileSync } from "node:fs";
import binaryen from "assemblyscript/binaryen";
import { Binary, sized } from "./binary.js";
import { codeWithoutFloats, globalsWithoutFloats, typesWithoutFloats } from "./floats.js";
import { metadata } from "./metadata.js";
import { addStubs, functionsOf } from "./stubs.js";
import { VERSION } from "./version.js";

const TRIMMINGS = ["strip-dwarf", "strip-producers", "strip-target-features"];
const START = "__wasm_init_memory";
const PREAMBLE = Buffer.from("\0asmTSR2");
const Section = { Type: 1, Global: 6, Code: 10, DataCount: 12 };
const MOST_NAMED = 10;

const [input, output, names] = process.argv.slice(2);
const code = readFileSync(input);
const module = binaryen.readBinary(code);
const features = binaryen.Features;
module.setFeatures(
  features.SignExt | features.BulkMemory | features.BulkMemoryOpt | features.NontrappingFPToInt,
);
module.removeExport("__data_end");
// The linker's start function only zeroes memory, as the host has. An empty one is then removed.
if (module.getFunction(START)) {
  module.removeFunction(START);
  module.addFunction(START, binaryen.none, binaryen.none, [], module.nop());
}
module.runPasses([...TRIMMINGS, "remove-unused-module-elements"]);
addStubs(module);
if (
  WebAssembly.Module.customSections(new WebAssembly.Module(code), "tessera_metadata").length === 0
) {
  module.addCustomSection("tessera_metadata", metadata({ version: VERSION, forTests: false }, 14));
}

const imports = functionsOf(module).filter(({ base }) => base);
const defined = functionsOf(module).filter(({ base }) => !base);
writeFileSync(names, [...imports, ...defined].map(({ name }) => `${readable(name)}\n`).join(""));

const trapping = new Set<string>();
const parts = [PREAMBLE];
const sections = new Binary(Buffer.from(module.emitBinary()).subarray(PREAMBLE.length));
while (!sections.isDone) {
  const [id, content] = [sections.byte(), sections.part()];
  if (id !== Section.DataCount)
    parts.push(Buffer.of(id), Buffer.from(sized(rewritten(id, content))));
}
writeFileSync(output, Buffer.concat(parts));

if (trapping.size > 0) {
  console.error("Arithmetic on floats was made a trap. A call aborts if it reaches any of it, in:");
  [...trapping].slice(0, MOST_NAMED).forEach((name) => console.error(`  ${name}`));
  if (trapping.size > MOST_NAMED) console.error(`  and ${trapping.size - MOST_NAMED} more`);
}

function rewritten(id: number, content: Binary): number[] {
  switch (id) {
    case Section.Type:
      return typesWithoutFloats(content);
    case Section.Global:
      return globalsWithoutFloats(content);
    case Section.Code:
      return codeWithoutFloats(content, (body) => trapping.add(readable(defined[body].name)));
    default:
      return content.rest();
  }
}

/** Binaryen writes some characters of a name as a backslash and two digits. */
function readable(name: string): string {
  return name.replace(/\\([0-9a-f]{2})/g, (_, hex) => String.fromCharCode(parseInt(hex, 16)));
}
