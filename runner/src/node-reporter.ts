// Makes Node's test runner write a report (report.ts).

import type { TestEvent } from "node:test/reporters";
import { END, lineOf, type Outcome } from "./report.js";

const MAX_NOTE_LENGTH = 600;

/** The mark `known bug NAME: WORDS` excuses only an assertion whose message has those words. */
function isExpected(error: unknown, mark: string | boolean | undefined): boolean {
  const [, words] = /^known bug \S+: (.+)/.exec(String(mark)) ?? [];
  const { code, message } = Object(error);
  return !!words && code === "ERR_ASSERTION" && message.includes(words);
}

export default async function* report(events: AsyncIterable<TestEvent>): AsyncIterable<string> {
  let unfinished = 0;
  for await (const { type, data } of events) {
    // Node reports a file as a test of its own, which passes if it held none.
    if (!data || !("name" in data) || data.name === data.file) continue;
    if (type === "test:enqueue") unfinished++;
    if (type !== "test:pass" && type !== "test:fail") continue;
    unfinished--;
    if (data.details.type === "suite" && type === "test:pass") continue;

    let outcome: Outcome = type === "test:pass" ? "passed" : "failed";
    if (data.skip || (type === "test:fail" && isExpected(data.details.error.cause, data.todo)))
      outcome = "skipped";
    const why = type === "test:fail" && data.details.error.message.slice(0, MAX_NOTE_LENGTH);
    const reasons = outcome === "failed" ? [why] : [data.skip, data.todo];
    const note = reasons.find((reason) => typeof reason === "string") ?? "";
    yield lineOf({ outcome, millis: data.details.duration_ms, note, name: data.name });
  }
  if (unfinished <= 0) yield `${END}\n`;
}
