// smoldot, Polkadot's light client, as a third opinion. It has never heard of Tessera.

import * as executor from "@acala-network/chopsticks-executor";
import type { Hex, State } from "./repository.js";

const STATE_VERSION = 1;

/** In key order, with null for a clear, as in spec C2. */
export type Writes = [Hex, Hex | null][];

export type Call = [entry: string, input: Hex];

export interface Result {
  output: Hex;
  writes: Writes;
}

export function stateRoot(state: State): Promise<Hex> {
  return executor.calculate_state_root([...state], STATE_VERSION);
}

/** Every pair that a proof shows to be under a root. */
export async function readProof(root: Hex, proof: Hex[]): Promise<State> {
  return new Map(await executor.decode_proof(root, proof));
}

/** Runs one entry of a program. smoldot has no fuel, so the call must be one that returns. */
export function call(code: Hex, entry: string, input: Hex, state: State): Promise<Result> {
  return run(code, [[entry, input]], state);
}

/** Runs calls in turn, each seeing the writes of those before, and gives the last one's output. */
export async function run(code: Hex, calls: Call[], state: State): Promise<Result> {
  const task = {
    id: 0,
    wasm: code,
    calls: calls.map(([entry, input]) => [entry, [input]]),
    mockSignatureHost: 0,
    allowUnresolvedImports: false,
    runtimeLogLevel: 0,
    storageProofSize: 0,
  };
  let keys: Hex[] | undefined;
  const storage = {
    getStorage: async (key: Hex) => state.get(key),
    getNextKey: async (prefix: Hex, after: Hex) =>
      (keys ??= [...state.keys()].sort()).find((key) => key > after && key.startsWith(prefix)),
  };
  const answer = await executor.run_task(task, storage as executor.JsCallback);
  if (!answer.Call)
    throw new Error(`smoldot could not run ${calls[0][0]}: ${JSON.stringify(answer)}`);
  const diff: [Hex, Hex | undefined][] = answer.Call.storageDiff;
  const writes: Writes = diff.map(([key, value]) => [key, value ?? null]);
  return { output: answer.Call.result, writes: writes.sort(([a], [b]) => (a < b ? -1 : 1)) };
}
