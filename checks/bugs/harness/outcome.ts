import { execFile } from "node:child_process";
import { launcher } from "../../clients/repository.js";
import { ENVIRONMENT } from "../../promises/common/layout.js";

export interface Outcome {
  hasSucceeded: boolean;
  said: string;
}

/** Runs a program to its end. Its failure is for the case to judge. */
export function outcomeOf(program: string, words: string[], env = {}): Promise<Outcome> {
  return new Promise((resolve) =>
    execFile(program, words, { env: { ...ENVIRONMENT, ...env } }, (error, out, err) =>
      resolve({ hasSucceeded: !error, said: (out + err).trim() }),
    ),
  );
}

export const kestrel = (...words: string[]) => outcomeOf(launcher("kestrel"), words);
