/** What a terminal that closes or pauses does to a command. */

import { closeSync } from "node:fs";
import { isatty } from "node:tty";

export function outliveTerminal(): void {
  // Node.js undoes `nohup`, so a hangup ends only a command whose output goes to the terminal.
  if (!isatty(1)) process.on("SIGHUP", () => {});
  // As it exits, Node.js resets each terminal that it began with, and aborts if one has closed.
  const terminals = [0, 1, 2].filter(isatty);
  process.on("exit", () => terminals.forEach((file) => isatty(file) || closeSync(file)));
}

/** Node.js waits for a terminal, so one Ctrl-S or a stalled SSH session would stop the node. */
export function neverWaitForTerminal(): void {
  const stdout = process.stdout as unknown as { _handle: { setBlocking(blocks: boolean): void } };
  if (isatty(1)) stdout._handle.setBlocking(false);
}
