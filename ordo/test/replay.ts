/** Runs a file of vectors against a target (C7). */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { REPOSITORY, TargetProcess, type Json } from "./process.js";

const VECTORS = join(REPOSITORY, "spec/vectors");

export const stored = (file: string) => readFileSync(join(VECTORS, `${file}.jsonl`), "utf8");

/** Where the answer first differs from what is expected, if it does. */
function difference(expected: unknown, actual: any, path: string): string | undefined {
  if (typeof expected !== "object" || expected === null) {
    const same = path === ".error" ? actual !== undefined : expected === actual;
    return same ? undefined : `${path} is ${JSON.stringify(actual)}, not ${expected}`.slice(0, 300);
  }
  const length = Array.isArray(expected) ? { length: expected.length } : {};
  return Object.entries({ ...length, ...expected })
    .map(([key, value]) => difference(value, actual?.[key], `${path}.${key}`))
    .find(Boolean);
}

/** One line for each vector that fails, as far as the first failure whose line starts with `last`. */
export async function replay(
  file: string,
  options: string[] = [],
  last?: string,
): Promise<string[]> {
  const target = new TargetProcess(...options);
  const failures = [];
  for (const line of stored(file).trimEnd().split("\n")) {
    const { name, request, expect }: Json = JSON.parse(line);
    const answer = await target.ask(request);
    const problem = answer.error && !expect.error ? answer.error : difference(expect, answer, "");
    if (problem) failures.push(`${name}: ${problem}`);
    if (last && failures.at(-1)?.startsWith(last)) break;
  }
  await target.end();
  return failures;
}
