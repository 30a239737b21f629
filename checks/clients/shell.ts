// Runs the project's commands as an operator would: from another folder, with nobody at the terminal.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { ROOT } from "./repository.js";
import { temporaryFolder } from "./folders.js";

export const STACK_TRACE = /^\s+at [\w.$<>/: ]+.*\d+\)?$/m;
/** For a suite whose tests each run a command. */
export const SIDE_BY_SIDE = { concurrency: Math.ceil(availableParallelism() / 8) };
/** Only so that a hang ends. */
const DEADLINE_MILLIS = 300_000;
const POLL_MILLIS = 250;

export interface Exit {
  /** Null if a signal ended it. */
  code: number | null;
  output: string;
}

/** Dotted TOML keys and their values, as written. An undefined one is left out. */
export type Settings = Record<string, string | undefined>;

export class Shell {
  constructor(readonly folder: string) {}

  /** In a folder that lasts as long as this file's tests, and has a space in its name. */
  static temporary(): Shell {
    const folder = temporaryFolder("tessera shell-");
    return new Shell(folder);
  }

  /** Words that may hold a space go in `more`. */
  launch(line: string, ...more: string[]) {
    const [program, ...args] = [...line.split(" "), ...more];
    const child = spawn(`${ROOT}bin/${program}`, args, {
      cwd: this.folder,
      timeout: DEADLINE_MILLIS,
    });
    let output = "";
    child.stdout.on("data", (text) => (output += text));
    child.stderr.on("data", (text) => (output += text));
    child.stdin.on("error", () => child.stdin.destroy());
    return { child, exit: once(child, "close").then(([code]): Exit => ({ code, output })) };
  }

  run(line: string, ...more: string[]): Promise<Exit> {
    const { child, exit } = this.launch(line, ...more);
    child.stdin.end();
    return exit;
  }

  async succeeds(line: string, ...more: string[]): Promise<string> {
    const { code, output } = await this.run(line, ...more);
    assert.equal(code, 0, `${line}: ${output}`);
    return output;
  }

  async isRefused(line: string, says = /./): Promise<string> {
    const exit = await this.run(line);
    assert.ok(isPlainRefusal(exit), `${line} gave ${exit.code}: ${exit.output}`);
    assert.match(exit.output, says);
    return exit.output;
  }

  write(file: string, contents: string | Uint8Array): void {
    writeFileSync(`${this.folder}/${file}`, contents, { mode: 0o600 });
  }

  /** Writes `home/node.toml` for a node on three ports from this one, and gives the flag that names it. */
  configure(home: string, port: number, changes: Settings = {}): string {
    const settings = {
      genesis: `"../genesis.bin"`,
      data: `"data"`,
      "network.listen": `"127.0.0.1:${port}"`,
      "rpc.listen": `"127.0.0.1:${port + 1}"`,
      "http.listen": `"127.0.0.1:${port + 2}"`,
      ...changes,
    };
    const lines = Object.entries(settings).filter(([, value]) => value !== undefined);
    mkdirSync(`${this.folder}/${home}`, { recursive: true });
    this.write(`${home}/node.toml`, lines.map((line) => `${line.join(" = ")}\n`).join(""));
    return `--config ${home}/node.toml`;
  }
}

/** A refusal is an exit of its own accord, with a few words and no stack trace. */
export function isPlainRefusal({ code, output }: Exit): boolean {
  return (
    code !== null && code > 0 && code < 128 && output.trim() !== "" && !STACK_TRACE.test(output)
  );
}

/** Waits until this is true. An error counts as false. */
export async function eventually(what: string, holds: () => unknown): Promise<void> {
  const deadline = Date.now() + DEADLINE_MILLIS;
  while (
    !(await Promise.resolve()
      .then(holds)
      .catch(() => false))
  ) {
    assert.ok(Date.now() < deadline, `it never happened that ${what}`);
    await sleep(POLL_MILLIS);
  }
}
