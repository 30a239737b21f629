/** What `bin/build-native` compiles from `native/`. */

import { createRequire } from "node:module";

/** Takes `native/batch.h`'s questions, and gives 1 for each that is valid. */
export interface Judge {
  now(questions: Uint8Array): Uint8Array;
  /** Another thread begins on them. The result gives the verdicts, and does what is left. */
  ahead(questions: Uint8Array): () => Uint8Array;
}

interface Native {
  /** One for each set of instructions that this processor has, the quickest first. */
  judges: Record<string, Judge>;
}

export const native: Native = createRequire(import.meta.url)("#native");
