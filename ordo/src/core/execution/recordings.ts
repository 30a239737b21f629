/**
 * Calls that were made ahead of their block. A call sees only its input and what it reads, and never
 * its fuel. So while those are the same it does the same, and only its write tolls (H5) can differ.
 * See journal/decisions/ordo/ordo-rehearsal.md.
 */

import { crc32 } from "node:zlib";
import { isSame } from "../bytes.js";
import type { Access, Call } from "../sandbox/machine.js";
import type { Overlay } from "../sandbox/overlay.js";
import type { Outcome, Program } from "../sandbox/program.js";
import type { Cell } from "../trie/node.js";

/** A few milliseconds' worth, since a block may be waiting. A call that needs more is not recorded. */
const MAX_RECORDED_FUEL = 20_000_000;

/** Of a call that returned. Its fuel is without its write tolls. */
type Recording = { entry: string; accesses: Access[]; fuel: number; output: Buffer };
type OfInput = { input: Buffer; recordings: Recording[] };

/** For one program, and one overlay. */
export class Recordings {
  /** By a checksum of the input. Of two that have the same, one is not found. */
  private readonly byInput = new Map<number, OfInput>();
  /** A transaction's two calls have the same input. */
  private last?: OfInput;
  private isRecording = true;
  /** How many calls did not have to run. */
  replays = 0;

  /** Until now, an outcome may have been an abort that no block would give. */
  close(): void {
    this.isRecording = false;
  }

  call(program: Program, call: Call): Outcome {
    const recordings = this.recordingsOf(call.input);
    if (this.isRecording) return record(program, call, recordings);
    const recording = recordings.findLast(({ entry }) => entry === call.entry);
    const outcome = recording && replay(recording, call);
    if (outcome) this.replays++;
    return outcome ?? program.call(call);
  }

  private recordingsOf(input: Buffer): Recording[] {
    if (this.last?.input === input) return this.last.recordings;
    const checksum = crc32(input) >>> 2;
    const known = this.byInput.get(checksum);
    const recordings = known?.input.equals(input) ? known.recordings : [];
    this.last = { input, recordings };
    if (this.isRecording) this.byInput.set(checksum, this.last);
    return recordings;
  }
}

function record(program: Program, call: Call, recordings: Recording[]): Outcome {
  const accesses: Access[] = [];
  const outcome = program.call({ ...call, fuel: Math.min(call.fuel, MAX_RECORDED_FUEL), accesses });
  if (outcome.aborted || accesses.some(({ kind }) => kind === "search")) return outcome;
  const fuel = accesses.reduce((rest, { toll }) => rest - toll, outcome.fuel);
  recordings.push({ entry: call.entry, accesses, fuel, output: outcome.output });
  return outcome;
}

/** Gives nothing, and changes nothing, if the call has to run. */
function replay({ accesses, fuel, output }: Recording, call: Call): Outcome | undefined {
  const { state } = call;
  const checkpoint = state.checkpoint();
  const tolls = repeat(accesses, state);
  if (fuel + tolls <= call.fuel) return { aborted: false, fuel: fuel + tolls, output };
  state.undoTo(checkpoint);
  return undefined;
}

/** Gives the write tolls, which are infinite once a read finds something else. */
function repeat(accesses: Access[], state: Overlay): number {
  let tolls = 0;
  for (const { kind, cell, value } of accesses) {
    if (kind === "write") {
      tolls += state.writeToll(cell);
      state.write(cell, value as Buffer | null);
    } else if (!isAsBefore(cell, value)) {
      return Infinity;
    }
  }
  return tolls;
}

export const isAsBefore = ({ value }: Cell, before: Cell["value"]) =>
  value === before || (!!value && !!before && isSame(value, before));
