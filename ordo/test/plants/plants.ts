/**
 * Bugs to plant, for proving that a harness would notice them. Each is patched over the honest
 * code at start, so that the honest code holds no trace of it.
 */

import { setEnvironmentData } from "node:worker_threads";
import { quickest } from "../../src/core/batches.js";
import { Execution, FAILED } from "../../src/core/execution/execution.js";
import { SCHEMES, verifiers } from "../../src/core/crypto.js";
import { MISBEHAVIOURS } from "./misbehaviours.js";
import { patch, type Plant } from "./patch.js";
import { Abort, Machine } from "../../src/core/sandbox/machine.js";
import { Overlay, toll } from "../../src/core/sandbox/overlay.js";
import { Program } from "../../src/core/sandbox/program.js";
import { VERSIONS } from "../../src/core/sandbox/versions.js";
import { Edit } from "../../src/core/trie/edit.js";
import { layout } from "../../src/core/trie/node.js";
import { Jobs } from "../../src/threads/jobs.js";

const PLANTS: Record<string, Plant> = {
  "map-order": {
    about: "next_key takes a block's own writes in the order they were made, not in key order",
    apply: () =>
      patch(
        Overlay.prototype,
        "firstSetAfter",
        (_, { changes }, after) =>
          changes.find(({ key, value }) => value && key.compare(after) > 0)?.key,
      ),
  },
  "allocator-kept": {
    about: "an instance that is used again keeps the allocator's top from its last call",
    apply: () =>
      patch(Machine.prototype, "reset", (honest, machine) => {
        const { top } = machine;
        honest();
        machine.top = top;
      }),
  },
  "fuel-off-by-one": {
    about: "a call that needs exactly its fuel limit aborts",
    apply: () =>
      patch(Program.prototype, "call", (honest, _, call) => {
        const outcome = honest({ ...call, fuel: call.fuel - 1 });
        return outcome.aborted ? { ...outcome, fuel: call.fuel } : outcome;
      }),
  },
  "stack-off-by-one": {
    about: "frames that sum to exactly the stack limit abort",
    apply: () => VERSIONS.forEach((version) => version.frames--),
  },
  "memory-off-by-one": {
    about: "allocating the very last byte of the 256th page aborts",
    apply: () =>
      patch(Machine.prototype, "allocate", (honest, machine, length) => {
        const address = honest(length);
        if (machine.top === 2 ** 24) throw new Abort();
        return address;
      }),
  },
  "inline-node-boundary": {
    about: "a child of exactly 31 bytes is referenced by its hash",
    apply: () => layout.hashedNodeBytes--,
  },
  "hashed-value-boundary": {
    about: "a value of exactly 32 bytes is hashed",
    apply: () => layout.hashedValueBytes--,
  },
  "long-partial-key": {
    about: "the length of a partial key goes on in steps of 254, which shows from 269 nibbles",
    apply: () => layout.lengthStep--,
  },
  "unmerged-branch": {
    about: "a branch left with no value and one child is not merged if that child is a branch",
    apply: () =>
      patch(Edit.prototype, "merge", (honest, edit, branch) => {
        const merged = honest(branch);
        return merged.bitmap > 0 ? edit.withChildrenStored(branch) : merged;
      }),
  },
  "stale-code-after-reorg": {
    about: "programs are cached by block number, so a fork runs the code of the first branch",
    apply() {
      const programs = new Map<string, Program>();
      patch(Jobs.prototype, "setting", (honest, _, ...args) => {
        const setting = honest(...args);
        const height = `${setting.genesis.hash}/${setting.parent.number}`;
        if (!programs.has(height)) programs.set(height, setting.program);
        return { ...setting, program: programs.get(height)! };
      });
    },
  },
  "stale-value-after-reorg": {
    about: "a key created by the block executed last can still be read on another branch",
    apply() {
      let last: { genesis: string; number: number; state: Overlay } | undefined;
      patch(Jobs.prototype, "setting", (honest, _, ...args) => {
        const setting = honest(...args);
        const { state, genesis, parent } = setting;
        if (last?.genesis === genesis.hash && last.number > parent.number) {
          const stale = last.state.changes;
          patch(state, "get", (get, _, cell) => {
            const isFresh = cell.value !== undefined || cell.isOld;
            return isFresh
              ? get(cell)
              : (stale.find(({ key }) => key.equals(cell.key))?.value ?? null);
          });
        }
        last = { genesis: genesis.hash, number: parent.number + 1, state };
        return setting;
      });
    },
  },
  "strict-signatures": {
    about: "libsodium has the last word, so signatures that only ZIP-215 accepts are refused",
    apply() {
      verifiers.pop();
      quickest.now = (questions) => new Uint8Array(questions.length);
      quickest.ahead = (questions) => () => quickest.now(questions);
    },
  },
  "failed-writes-kept": {
    about: "the writes of a dispatch that fails without aborting are kept",
    apply: () =>
      patch(Execution.prototype, "keepsWrites", (honest, _, it) => honest(it) || it === FAILED),
  },
  "next-key-skip-free": {
    about: "next_key does not charge for the keys that it skips",
    apply: () => patch(Overlay.prototype, "nextKey", (honest, _, after) => honest(after, () => {})),
  },
  "toll-off-by-one": {
    about: "the seventeenth node on a path is free",
    apply: () => toll.freeNodes++,
  },
  "sr25519-no-marker": {
    about: "an sr25519 signature is accepted without the top bit that marks it",
    apply: () =>
      patch(SCHEMES, "sr25519", (honest, _, key, message, signature) =>
        honest(key, message, Buffer.of(...signature.subarray(0, 63), signature[63] | 128)),
      ),
  },
  "wrong-seed": {
    about: "once a chain has a seed, the ones that end returns later are ignored",
    apply: () =>
      patch(Execution.prototype, "end", (honest, { setting }) => {
        const ending = honest();
        return ending && { ...ending, seed: setting.parent.seed?.value ?? ending.seed };
      }),
  },
  "wrong-root@N": {
    about: "from block N on, begin and every dispatch cost one more unit of fuel",
    apply: (first) =>
      patch(Execution.prototype, "call", (honest, { setting }, entry, input, fuel) => {
        const charged = entry === "Tessera_begin" || entry === "Tessera_dispatch";
        const extra = charged && setting.parent.number + 1 >= first ? 1 : 0;
        const outcome = honest(entry, input, fuel - extra);
        return { ...outcome, fuel: outcome.fuel + extra };
      }),
  },
  "exit-on-failed-dispatch": {
    about:
      "the executing thread, and so the process, exits when a dispatch fails without aborting, importing or building",
    apply: () => onFailedDispatch(() => process.exit(70)),
  },
  "hang-on-failed-dispatch": {
    about: "the executing thread stops for good when a dispatch fails without aborting",
    apply: () =>
      onFailedDispatch(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0)),
  },
  "failed-dispatch-fuel": {
    about: "a dispatch that fails without aborting costs one more unit of fuel",
    apply: () => onFailedDispatch((outcome) => outcome.fuel++),
  },
  ...MISBEHAVIOURS,
};

function onFailedDispatch(act: (outcome: { fuel: number }) => unknown): void {
  patch(Execution.prototype, "call", (honest, _, entry, input, fuel) => {
    const outcome = honest(entry, input, fuel);
    if (entry === "Tessera_dispatch" && !outcome.aborted && outcome.output[0] !== 0) act(outcome);
    return outcome;
  });
}

export function list(): void {
  for (const [name, { about }] of Object.entries(PLANTS)) console.log(name.padEnd(25), about);
}

export function plant(name: string): void {
  const [stem, n] = name.split("@");
  const listed = n === undefined ? stem : `${stem}@N`;
  if (!Object.hasOwn(PLANTS, listed) || !/^\d+$/.test(n ?? "0")) {
    throw new Error(`there is no plant named ${name}. See ordo plants.`);
  }
  PLANTS[listed].apply(Number(n));
  setEnvironmentData("plant", name);
}
