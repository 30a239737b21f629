/** A request's id, which its answer must repeat (R1). A double cannot hold every 64-bit one. */

import { parseStrictly } from "./json.js";

const LONG_ID = /"id"\s*:\s*(-?\d{16,})(?=\s*[,}])/g;
const INTEGER = /^-?[1-9]\d*$/;

export function isId(id: unknown): boolean {
  return typeof id === "string" || typeof id === "number";
}

/** Beside each long id it puts its digits. No method takes an object that has an id. */
export function parseKeepingIds(text: string): unknown {
  return parseStrictly(text.replace(LONG_ID, '"id":$1,"idDigits":"$1"'));
}

export function answerTo(request: unknown, field: "result" | "error", value: unknown): string {
  const { id, idDigits } = (request ?? {}) as Record<string, unknown>;
  const isLong = typeof idDigits === "string" && INTEGER.test(idDigits) && Number(idDigits) === id;
  const repeated = isLong ? idDigits : JSON.stringify(isId(id) ? id : null);
  return `{"jsonrpc":"2.0","id":${repeated},"${field}":${JSON.stringify(value)}}`;
}
