/** Drives `ordo conform` in a process of its own. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { STACK_MIB } from "../src/core/sandbox/versions.js";

export const REPOSITORY = fileURLToPath(new URL("../../../", import.meta.url));
export const MAIN = fileURLToPath(new URL("../src/main.js", import.meta.url));
/** As packaging/ordo has it. */
export const STACK_OPTION = `--stack-size=${1024 * STACK_MIB}`;

export type Json = Record<string, any>;

export class TargetProcess {
  private readonly child;
  private readonly answers;

  constructor(...options: string[]) {
    this.child = spawn(process.execPath, [STACK_OPTION, MAIN, "conform", ...options], {
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.answers = createInterface({ input: this.child.stdout })[Symbol.asyncIterator]();
  }

  get pid(): number {
    return this.child.pid!;
  }

  async ask(request: Json | string): Promise<Json> {
    this.child.stdin.write(
      (typeof request === "string" ? request : JSON.stringify(request)) + "\n",
    );
    return JSON.parse((await this.answers.next()).value);
  }

  async end(): Promise<void> {
    this.child.stdin.end();
    await once(this.child, "exit");
  }
}
