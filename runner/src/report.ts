// A job's report has a line for each test, of fields between tabs, and then the line `end`. A listing
// has the same form. junit/ and node-reporter.ts write them.

import { existsSync, readFileSync } from "node:fs";

export const END = "end";

export type Outcome = "passed" | "failed" | "skipped";

export interface Test {
  outcome: Outcome;
  millis: number;
  /** Such as `known bug NAME`, or why it failed. */
  note: string;
  name: string;
}

export interface Report {
  rows: string[][];
  isWhole: boolean;
}

export function readReport(file: string): Report {
  // What follows the last line break is empty, or was cut short.
  const lines = existsSync(file) ? readFileSync(file, "utf8").split("\n").slice(0, -1) : [];
  const rows = lines.filter((line) => line !== END).map((line) => line.split("\t"));
  return { rows, isWhole: lines.at(-1) === END };
}

export function testOf([outcome, millis, note, name]: string[]): Test {
  return { outcome: outcome as Outcome, millis: Number(millis), note, name };
}

export function lineOf({ outcome, millis, note, name }: Test): string {
  const fields = [outcome, String(Math.round(millis)), note, name];
  return `${fields.map((field) => field.replace(/\s/g, " ")).join("\t")}\n`;
}
