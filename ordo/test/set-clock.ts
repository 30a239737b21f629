import type { TestContext } from "node:test";

/** For the length of a test. A mock would record each reading with its stack, which costs more than the test. */
export function setClock(context: TestContext, now: () => number): void {
  performance.now = now;
  context.after(() => void Reflect.deleteProperty(performance, "now"));
}
