// The spec and the code point at each other. A failure names only ids and files, and quotes no
// source, so that whoever works on one client learns nothing of the other's.

import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { ROOT } from "../clients/repository.js";

/** A rule is defined by the heading that begins with its id. */
const HEADING = /^#+ ([A-Z]\d+(?:\.\d+)?)/gm;
const CITATION = /\b([BCDEFGHLNPRSTX]\d{1,2}(?:\.\d+)?)\b/g;
const LINK = /\]\(([\w./-]*)(?:#([^)]*))?\)/g;
const OUTPUTS = ["node_modules", "dist", "build", "target"];

/** Words that only look like ids: WebAssembly's floats, and the promises of docs/promises.md. */
const LOOK_ALIKES = [
  { word: /^F(32|64)$/, path: /^/ },
  { word: /^P\d+$/, path: /^checks\// },
];

const CLIENTS = { Kestrel: /^kestrel\/\w+\/src\/main\//, Ordo: /^ordo\/src\// };

function filesIn(folder: string): string[] {
  return readdirSync(join(ROOT, folder), { withFileTypes: true })
    .filter(({ name }) => !name.startsWith(".") && !OUTPUTS.includes(name))
    .flatMap((entry) => {
      const path = join(folder, entry.name);
      return entry.isDirectory() ? filesIn(path) : [path];
    });
}

function matchesIn(path: string, pattern: RegExp): RegExpExecArray[] {
  return [...readFileSync(join(ROOT, path), "utf8").matchAll(pattern)];
}

function idsIn(paths: string[], pattern: RegExp): string[] {
  return paths.flatMap((path) => matchesIn(path, pattern).map(([, id]) => id));
}

function anchorsIn(page: string): string[] {
  return matchesIn(page, /^#+ (.*)/gm).map(([, title]) =>
    title
      .toLowerCase()
      .replace(/[^\w -]/g, "")
      .replaceAll(" ", "-"),
  );
}

// Only these, since other tests may make and delete folders at the root meanwhile.
const FOLDERS = ["checks", "docs", "journal", "kestrel", "lab", "light", "ordo", "runtime", "spec"];
const files = ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", ...FOLDERS.flatMap(filesIn)];
const sources = files.filter((path) => /\.(java|ts)$/.test(path));
const pages = files.filter((path) => path.endsWith(".md"));
const rulesIn = (folder: string) =>
  idsIn(
    pages.filter((page) => page.startsWith(folder)),
    HEADING,
  );
const rules = rulesIn("spec/");
const binding = ["protocol", "custody", "network"].map((part) => rulesIn(`spec/${part}/`));

test("each rule is defined once", () => {
  ["F9", "S13", "N7"].forEach((id, part) =>
    assert.ok(binding[part].includes(id), `${id} has gone`),
  );
  assert.deepEqual(
    rules.filter((id, index) => rules.indexOf(id) !== index),
    [],
  );
});

for (const [client, place] of Object.entries(CLIENTS)) {
  test(`${client} cites every rule that binds it`, () => {
    const cited = new Set(
      idsIn(
        sources.filter((path) => place.test(path)),
        CITATION,
      ),
    );
    assert.deepEqual(
      binding.flat().filter((id) => !cited.has(id)),
      [],
    );
  });
}

test("neither code nor the spec cites a rule that does not exist", () => {
  const unknown = [...sources, ...pages.filter((page) => page.startsWith("spec/"))].flatMap(
    (file) =>
      [...new Set(idsIn([file], CITATION))]
        .filter((id) => !rules.includes(id))
        .filter((id) => !LOOK_ALIKES.some(({ word, path }) => word.test(id) && path.test(file)))
        .map((id) => `${id} in ${file}`),
  );
  assert.deepEqual(unknown, []);
});

test("every link leads somewhere, but for the journal's to the code and guides of its day", () => {
  const broken = pages.flatMap((page) =>
    matchesIn(page, LINK).flatMap(([link, path, anchor]) => {
      const target = path ? join(dirname(page), path) : page;
      if (page.startsWith("journal/") && !/^(spec|journal)\//.test(target)) return [];
      const isThere =
        existsSync(join(ROOT, target)) && (!anchor || anchorsIn(target).includes(anchor));
      return isThere ? [] : [`${link.slice(1)} in ${page}`];
    }),
  );
  assert.deepEqual(broken, []);
});

test("every alert names a runbook that is there", () => {
  const alerts = "monitoring/alerts.yml";
  const runbooks = matchesIn(alerts, /runbook: "([^"#]*)(?:#(.*))?"/g);
  assert.equal(runbooks.length, matchesIn(alerts, /- alert:/g).length);
  for (const [line, page, anchor] of runbooks) {
    assert.ok(pages.includes(page) && (!anchor || anchorsIn(page).includes(anchor)), line);
  }
  assert.deepEqual(
    runbooks.map(([, , anchor]) => anchor),
    matchesIn(alerts, /- alert: (\w+)/g).map(([, name]) => name.toLowerCase()),
  );
});
