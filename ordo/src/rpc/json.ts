/** R1: `JSON.parse` keeps the last of two fields of one name, and a proxy might read the first. */

import { isUtf8 } from "node:buffer";

const [QUOTE, BACKSLASH, COLON] = Buffer.from('"\\:');

/** What is not UTF-8 becomes a text that does not parse, and not one with other letters. */
export function textOf(bytes: Buffer): string {
  return isUtf8(bytes) ? bytes.toString() : "";
}

export function parseStrictly(text: string): unknown {
  const value = JSON.parse(text);
  if (fieldsKept(value) < fieldsWritten(text)) throw new SyntaxError("a field is repeated");
  return value;
}

function fieldsWritten(text: string): number {
  let count = 0;
  for (let at = 0; at < text.length; at++) {
    const letter = text.charCodeAt(at);
    if (letter === COLON) count++;
    else if (letter === QUOTE) at = endOfString(text, at);
  }
  return count;
}

/** In text that has parsed. Most of a request is one string of digits, which a search passes at once. */
function endOfString(text: string, at: number): number {
  for (;;) {
    at = text.indexOf('"', at + 1);
    let escapes = 0;
    while (text.charCodeAt(at - 1 - escapes) === BACKSLASH) escapes++;
    if (escapes % 2 === 0) return at;
  }
}

function fieldsKept(root: unknown): number {
  let count = 0;
  const values = [root];
  for (const value of values) {
    if (typeof value !== "object" || value === null) continue;
    const parts = Object.values(value);
    if (!Array.isArray(value)) count += parts.length;
    for (const part of parts) values.push(part);
  }
  return count;
}
