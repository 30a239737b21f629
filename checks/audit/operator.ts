// Someone at a shell, who notes whether each command did as the documents say.

import { existsSync, readFileSync, statSync } from "node:fs";
import type { History } from "./record.js";
import { describe, isPlainRefusal, run } from "./shell.js";

const REFUSAL_MILLIS = 60_000;

export class Operator {
  constructor(
    readonly folder: string,
    private readonly history: History,
  ) {}

  expect(passed: boolean, what: string): void {
    this.history.probe("commands", passed, what);
    if (!passed) console.log(`    ${what}`);
  }

  /** Words that may hold a space go in `more`. */
  async succeeds(line: string, says = /^/, ...more: string[]): Promise<string> {
    const command = [...line.split(" "), ...more];
    const exit = await run(this.folder, command);
    this.expect(exit.code === 0 && says.test(exit.output), describe(command, exit));
    return exit.output;
  }

  async isRefused(line: string, says = /^/): Promise<string> {
    const exit = await run(this.folder, line.split(" "), "", REFUSAL_MILLIS);
    this.expect(isPlainRefusal(exit) && says.test(exit.output), describe([line], exit));
    return exit.output;
  }

  /** Empty if there is no such file. */
  read(file: string): string {
    const path = `${this.folder}/${file}`;
    return existsSync(path) ? readFileSync(path, "utf8") : "";
  }

  writtenAt(file: string): number {
    return statSync(`${this.folder}/${file}`, { throwIfNoEntry: false })?.mtimeMs ?? 0;
  }
}
