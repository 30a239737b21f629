/** The source can be read from the bottom up. */

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { REPOSITORY } from "./process.js";

const SOURCE = join(REPOSITORY, "ordo/src");

function importsOf(file: string): string[] {
  const imports = readFileSync(join(SOURCE, file), "utf8").matchAll(/ from "(\..*)\.js";$/gm);
  return [...imports].map(([, path]) => join(dirname(file), `${path}.ts`));
}

test("no file imports itself through others, not even for a type", () => {
  const cleared = new Set<string>();
  function follow(file: string, importers: string[]): void {
    const path = [...importers, file];
    assert.ok(!importers.includes(file), path.slice(path.indexOf(file)).join(" imports "));
    for (const next of cleared.has(file) ? [] : importsOf(file)) follow(next, path);
    cleared.add(file);
  }
  for (const file of readdirSync(SOURCE, { recursive: true, encoding: "utf8" })) {
    if (file.endsWith(".ts")) follow(file, []);
  }
  assert.ok(importsOf("node/node.ts").includes("node/core.ts"));
});

test("the reference imports nothing from the rest of the node", () => {
  const files = readdirSync(join(SOURCE, "core"), { recursive: true, encoding: "utf8" });
  const imports = files
    .filter((file) => file.endsWith(".ts"))
    .flatMap((file) => importsOf(join("core", file)));
  assert.deepEqual(
    imports.filter((file) => !file.startsWith("core/")),
    [],
  );
  assert.ok(imports.includes("core/trie/trie.ts"));
});
