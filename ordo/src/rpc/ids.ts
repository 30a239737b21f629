/** A request's id, which its answer must repeat (R1). A double cannot hold every number. */

import { parseStrictly } from "./json.js";

/** Any number but a short natural one. */
const ODD_ID = /"id"\s*:\s*(?!\d{1,15}\s*[,}])(-?\d[\d.eE+-]*)(?=\s*[,}])/g;
const NUMBER = /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/;

export function isId(id: unknown): boolean {
  return typeof id === "string" || typeof id === "number";
}

/** Beside each odd id it puts its digits. No method takes an object that has an id. */
export function parseKeepingIds(text: string): unknown {
  return parseStrictly(text.replace(ODD_ID, '"id":$1,"idDigits":"$1"'));
}

export function answerTo(request: unknown, field: "result" | "error", value: unknown): string {
  const { id, idDigits } = (request ?? {}) as Record<string, unknown>;
  const isOdd = typeof idDigits === "string" && NUMBER.test(idDigits) && Number(idDigits) === id;
  const repeated = isOdd ? idDigits : JSON.stringify(isId(id) ? id : null);
  return `{"jsonrpc":"2.0","id":${repeated},"${field}":${JSON.stringify(value)}}`;
}
