// Usage: node from-rust.js INPUT OUTPUT
// Makes a program (spec P1 to P6) of what rustc wrote.

import { readFileSync, writeFileSync } from "node:fs";
import binaryen from "assemblyscript/binaryen";
import { metadata } from "./metadata.js";
import { withStubs } from "./stubs.js";

/** Rust's standard library comes compiled with these later extensions, whatever the flags say. */
const LOWERINGS = ["signext-lowering", "llvm-memory-copy-fill-lowering"];
const TRIMMINGS = ["strip-debug", "strip-producers", "strip-target-features"];
const START = "__wasm_init_memory";

const [input, output] = process.argv.slice(2);
const code = readFileSync(input);
const module = binaryen.readBinary(code);
const features = binaryen.Features;
module.setFeatures(features.SignExt | features.BulkMemory | features.BulkMemoryOpt);
module.removeExport("__data_end");
// The linker's start function only zeroes memory, as the host has. An empty one is then removed.
if (module.getFunction(START)) {
  module.removeFunction(START);
  module.addFunction(START, binaryen.none, binaryen.none, [], module.nop());
}
module.runPasses([...LOWERINGS, ...TRIMMINGS, "remove-unused-module-elements"]);
module.setFeatures(features.MVP);
if (
  WebAssembly.Module.customSections(new WebAssembly.Module(code), "tessera_metadata").length === 0
) {
  module.addCustomSection("tessera_metadata", metadata({ version: 2, forTests: false }, 14));
}
writeFileSync(output, withStubs(module.emitBinary()));
