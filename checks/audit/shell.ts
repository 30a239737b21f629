// Runs the project's commands as an operator would: from another folder, with nobody at the terminal.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { ROOT } from "../clients/repository.js";

const STACK_TRACE = /^\s+at [\w.$<>/: ]+.*\d+\)?$/m;
const POLL_MILLIS = 100;

export interface Exit {
  /** Null if a signal ended it. */
  code: number | null;
  output: string;
}

export function launch(folder: string, [program, ...args]: string[], limitMillis = 600_000) {
  const child = spawn(`${ROOT}bin/${program}`, args, { cwd: folder, timeout: limitMillis });
  let output = "";
  child.stdout.on("data", (text) => (output += text));
  child.stderr.on("data", (text) => (output += text));
  child.stdin.on("error", () => child.stdin.destroy());
  const stop = () => child.kill();
  process.once("exit", stop).setMaxListeners(0);
  const exit = once(child, "close").then(([code]): Exit => {
    process.off("exit", stop);
    return { code, output };
  });
  return { child, exit };
}

export function run(folder: string, command: string[], input = "", limitMillis?: number) {
  const { child, exit } = launch(folder, command, limitMillis);
  child.stdin.end(input);
  return exit;
}

export function hasStackTrace(output: string): boolean {
  return STACK_TRACE.test(output);
}

/** A refusal is an exit of its own accord, with a few words and no stack trace. */
export function isPlainRefusal({ code, output }: Exit): boolean {
  return code !== null && code > 0 && code < 128 && output.trim() !== "" && !hasStackTrace(output);
}

export function describe(command: string[], { code, output }: Exit): string {
  return `${command.join(" ")} gave ${code}: ${output.trim().slice(-400)}`;
}

/** Says whether the condition came true in time. */
export async function eventually(limitMillis: number, condition: () => Promise<boolean> | boolean) {
  const deadline = Date.now() + limitMillis;
  while (!(await condition())) {
    if (Date.now() > deadline) return false;
    await sleep(POLL_MILLIS);
  }
  return true;
}
