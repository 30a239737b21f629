/** A conformance target (C1), for the few expectations that nobody can work out. */

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { toLine } from "./vector.js";

export type Ask = (request: object) => Promise<Record<string, string>>;

export async function withTarget<T>(
  [program, ...words]: string[],
  use: (ask: Ask) => Promise<T>,
): Promise<T> {
  const child = spawn(program, words, { stdio: ["pipe", "pipe", "inherit"] });
  const lines = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
  return use(async (request) => {
    child.stdin.write(`${toLine(request)}\n`);
    const { value, done } = await lines.next();
    if (done) throw new Error(`${program} ended without an answer`);
    return JSON.parse(value);
  }).finally(() => child.stdin.end());
}
