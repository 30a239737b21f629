/** What the node tells its operator, one line at a time. */

import type { Header } from "./core/codec/block.js";

/** Lines are dropped while so much waits for the log's reader. */
const MAX_UNREAD_BYTES = 2 ** 20;
let droppedLines = 0;

export function report(text: string): void {
  if (process.stdout.writableLength > MAX_UNREAD_BYTES) return void droppedLines++;
  const time = new Date().toISOString();
  if (droppedLines > 0) console.log(`${time} dropped ${droppedLines} lines that nobody read`);
  droppedLines = 0;
  console.log(`${time} ${text}`);
}

export function describe({ number, hash }: Header): string {
  return `#${number} ${hash.slice(0, 10)}`;
}
