/** What the node tells its operator, one line at a time. */

import type { Header } from "./core/codec/block.js";

export function report(text: string): void {
  console.log(`${new Date().toISOString()} ${text}`);
}

export function describe({ number, hash }: Header): string {
  return `#${number} ${hash.slice(0, 10)}`;
}
