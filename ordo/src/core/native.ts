/** What `bin/build-native` compiles from `native/`. */

import { createRequire } from "node:module";

/** Takes `native/batch.h`'s questions, and writes 1 for each that is valid. */
export type Judge = (questions: Uint8Array, verdicts: Uint8Array) => void;

interface Native {
  /** One for each set of instructions that this processor has, the quickest first. */
  judges: Record<string, Judge>;
}

export const native: Native = createRequire(import.meta.url)("#native");
