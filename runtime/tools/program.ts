// Compiles a version of the program, and appends the sections that clients read (spec P12).

import { readFile } from "node:fs/promises";
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { stringToU8a, u8aConcat } from "@polkadot/util";
import asc from "assemblyscript/asc";
import { listedApis } from "./apis.js";
import { unsigned } from "./binary.js";
import { metadata, runtimeVersion } from "./metadata.js";
import { withStubs } from "./stubs.js";
import type { Edition } from "./version.js";

export const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));

const OPTIONS = [
  "assembly/index.ts",
  "--outFile=program.wasm",
  // Every class is unmanaged, and `new` goes to the host. Any other runtime adds a start function.
  "--runtime=stub",
  "--use=__alloc=assembly/env/ext_allocator_malloc_version_1",
  "--use=abort=",
  // Shrinking holds inlining back, which keeps bodies under the cap of spec P6.
  "--optimizeLevel=3",
  "--shrinkLevel=1",
  "--importMemory",
  "--noExportMemory",
  "--initialMemory=1",
  "--memoryBase=64",
  "--disable=sign-extension,bulk-memory,nontrapping-f2i,mutable-globals",
];

async function compile(
  { version, forTests }: Edition,
  edited: Map<string, string>,
): Promise<Uint8Array> {
  let code: Uint8Array | undefined;
  const { error, stderr } = await asc.main(
    [
      ...OPTIONS,
      `--baseDir=${PACKAGE}`,
      `--use=PROGRAM_VERSION=${version}`,
      `--use=FOR_TESTS=${Number(forTests)}`,
    ],
    {
      readFile: async (name, folder) =>
        edited.get(name) ?? readFile(resolve(folder, name), "utf8").catch(() => null),
      writeFile: (_name, contents) => void (code = contents as Uint8Array),
    },
  );
  if (error || !code) throw new Error(`Version ${version} did not compile:\n${stderr.toString()}`);
  return withStubs(code);
}

function customSection(name: string, contents: Uint8Array): Uint8Array {
  const body = u8aConcat(unsigned(name.length), stringToU8a(name), contents);
  return u8aConcat([0], unsigned(body.length), body);
}

/** `edited` holds sources to use in place of the files, by names such as `assembly/roll.ts`. */
export async function buildProgram(edition: Edition, edited = new Map<string, string>()) {
  return u8aConcat(
    await compile(edition, edited),
    customSection("runtime_version", runtimeVersion(edition.version)),
    // Polkadot's hosts trust `runtime_version` only when this is present too.
    customSection("runtime_apis", u8aConcat(...listedApis())),
    customSection("tessera_metadata", metadata(edition, 14)),
    customSection("tessera_metadata_v15", metadata(edition, 15)),
  );
}
