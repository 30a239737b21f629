// What the lies of doctor.ts are made of.

import type { Line } from "../common/record.js";

export interface Lie {
  promise: number;
  name: string;
  /** It is told in the last line that fits. */
  fits(line: Line): unknown;
  /** The lines that take its place. */
  tell(line: Line): Line[];
}

export function flipped(digits: string): string {
  return `${digits.slice(0, 40)}${digits[40] === "0" ? "1" : "0"}${digits.slice(41)}`;
}

export function answerTo(method: string, fits: Lie["fits"] = () => true): Lie["fits"] {
  return (line) => line.type === "ask" && line.method === method && line.result && fits(line);
}

export function saying(change: (result: any) => unknown): Lie["tell"] {
  return (line) => [{ ...line, result: change(line.result) }];
}

export function alsoSaying(change: (result: any) => unknown): Lie["tell"] {
  return (line) => [line, ...saying(change)(line)];
}
