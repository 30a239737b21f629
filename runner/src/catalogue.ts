// Finds what there is to run from the sources alone, so that a wrong name is refused before any build.

import { existsSync, readdirSync, readFileSync } from "node:fs";

const OUTPUTS = ["node_modules", "dist", "build", "target"];
const JAVA_TEST = /^\s*@(\w*Test|TestFactory|TestTemplate|Property|Example)\b/m;

export type Kind = "module" | "class" | "package" | "file" | "scripts";

/** A Java class or a Node file with tests, or something to check statically. */
export interface Target {
  kind: Kind;
  suite: string;
  /** Its Maven module or npm package. */
  home: string;
  /** From the root. */
  path: string;
}

/** The parts, if there are any, are words. A test runs if its name has one of them. */
export type Choice = Target & { parts: string[] };

export function findTargets(root: string): Target[] {
  const pom = readFileSync(`${root}/pom.xml`, "utf8");
  const modules = [...pom.matchAll(/<module>(.*)<\/module>/g)].map(([, module]) => module);
  const packages = readdirSync(root).filter((name) => existsSync(`${root}/${name}/package.json`));
  const target = (kind: Kind, suite: string, home: string, path = home) => ({
    kind,
    suite,
    home,
    path,
  });
  return [
    ...modules.flatMap((module) => [
      target("module", "java", module),
      ...filesIn(root, `${module}/src/test/java`)
        .filter((path) => isJavaTest(root, path))
        .map((path) => target("class", "java", module, path)),
    ]),
    ...packages.flatMap((name) => [
      target("package", name, name),
      ...filesIn(root, name)
        .filter((path) => path.endsWith(".test.ts"))
        .map((path) => target("file", name, name, path)),
    ]),
    target("scripts", "shell", "shell"),
    target("file", "bugs", "checks", "checks/bugs/suite.ts"),
  ];
}

/** With no names, everything. bin/test's help has the forms of a name. */
export function choose(targets: Target[], names: string[]): Choice[] {
  if (names.length === 0) return targets.map((target) => ({ ...target, parts: [] }));
  const chosen = new Map<Target, string[]>();
  for (const name of names) {
    const [, place, part] = /^([^#]*)#?(.*)$/.exec(name)!;
    const found = targets.filter((target) => isNamed(target, place, targets));
    if (found.length === 0) throw new Error(`there is no suite or test named ${place}.`);
    if (part && found.some(({ kind }) => kind !== "class" && kind !== "file")) {
      throw new Error(`in ${name}, only a class or a file may come before the #.`);
    }
    found.forEach((target) => chosen.set(target, [...(chosen.get(target) ?? []), part]));
  }
  return [...chosen].map(([target, parts]) => ({
    ...target,
    parts: parts.includes("") ? [] : parts,
  }));
}

function isNamed({ suite, path }: Target, place: string, all: Target[]): boolean {
  const steps = place.replace(/^\.\/|\/$/g, "");
  if (all.some((other) => other.suite === steps)) return suite === steps;
  return [path, path.replace(/\.\w+$/, "")].some((form) => `/${form}/`.includes(`/${steps}/`));
}

function isJavaTest(root: string, path: string): boolean {
  const [, name] = /(\w+)\.java$/.exec(path) ?? [];
  const source = readFileSync(`${root}/${path}`, "utf8");
  const isAbstract = new RegExp(`(abstract class|interface) ${name}\\b`).test(source);
  return name !== undefined && !isAbstract && (/Tests?$/.test(name) || JAVA_TEST.test(source));
}

function filesIn(root: string, folder: string): string[] {
  if (!existsSync(`${root}/${folder}`)) return [];
  // A package's outputs lie at its top. Further down, these are names like any other.
  const skipped = folder.includes("/") ? [] : OUTPUTS;
  return readdirSync(`${root}/${folder}`, { withFileTypes: true })
    .filter(({ name }) => !skipped.includes(name))
    .flatMap((entry) => {
      const path = `${folder}/${entry.name}`;
      return entry.isDirectory() ? filesIn(root, path) : [path];
    });
}
