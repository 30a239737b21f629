/** Planting, in a thread that runs the program, the bug that its node has. */

import { register } from "node:module";

const SERVE = new URL("../../src/threads/serve.js", import.meta.url).href;

/** `planted` is a plant's name, or a mutant's file. */
export async function serveWith(planted: unknown): Promise<void> {
  if (typeof planted === "string") {
    (await import("./plants.js")).plant(planted);
    await import(SERVE);
  } else {
    register("./mutants/loader.js", import.meta.url, { data: planted });
    await import(`${SERVE}?mutant`);
  }
}
