/** A mistake in a hint or a dial ends that one task. One in consensus or the store must still end the node. */

import { LocalFault } from "../disk.js";
import { report } from "../report.js";

/** For work that changes neither, and is done again soon. Only its first failure is told. */
export function asChore<Input extends unknown[]>(what: string, work: (...input: Input) => unknown) {
  let hasFailed = false;
  return (...input: Input): void => {
    try {
      work(...input);
    } catch (error) {
      if (error instanceof LocalFault) throw error;
      if (!hasFailed) report(`WARNING: ${what} failed, which is a bug: ${(error as Error).stack}`);
      hasFailed = true;
    }
  };
}
