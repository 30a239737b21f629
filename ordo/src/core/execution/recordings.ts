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

/**
 * Of a call that returned. Its fuel is without its write tolls. Its accesses lie in the lists of all calls,
 * since the collector would copy an object for each twice.
 */
type Recording = {
  entry: string;
  start: number;
  end: number;
  fuel: number;
  output: Buffer;
  earlier?: Recording;
};
type OfInput = { input: Buffer; latest?: Recording };

/** For one program, and one overlay. */
export class Recordings {
  /** By a checksum of the input. Of two that have the same, one is not found. */
  private readonly byInput = new Map<number, OfInput>();
  /** A transaction's two calls have the same input. */
  private lastInput?: Buffer;
  private last?: OfInput;
  private readonly cells: Cell[] = [];
  private readonly values: Cell["value"][] = [];
  private readonly areWrites: boolean[] = [];
  private isRecording = true;
  /** How many calls did not have to run. */
  replays = 0;

  /** Until now, an outcome may have been an abort that no block would give. */
  close(): void {
    this.isRecording = false;
  }

  call(program: Program, call: Call): Outcome {
    const recorded = this.recordedFor(call.input);
    if (this.isRecording) return this.record(program, call, recorded);
    let recording = recorded.latest;
    while (recording && recording.entry !== call.entry) recording = recording.earlier;
    const outcome = recording && this.replay(recording, call);
    if (outcome) this.replays++;
    return outcome ?? program.call(call);
  }

  private recordedFor(input: Buffer): OfInput {
    if (input === this.lastInput) return this.last!;
    const checksum = crc32(input) >>> 2;
    const known = this.byInput.get(checksum);
    this.lastInput = input;
    this.last = known?.input.equals(input) ? known : { input, latest: undefined };
    if (this.isRecording) this.byInput.set(checksum, this.last);
    return this.last;
  }

  private record(program: Program, call: Call, recorded: OfInput): Outcome {
    const accesses: Access[] = [];
    const outcome = program.call({
      ...call,
      fuel: Math.min(call.fuel, MAX_RECORDED_FUEL),
      accesses,
    });
    if (outcome.aborted || accesses.some(({ kind }) => kind === "search")) return outcome;
    const start = this.cells.length;
    let { fuel } = outcome;
    for (const { kind, cell, value, toll } of accesses) {
      this.cells.push(cell);
      this.values.push(value);
      this.areWrites.push(kind === "write");
      fuel -= toll;
    }
    const [end, earlier] = [this.cells.length, recorded.latest];
    recorded.latest = { entry: call.entry, start, end, fuel, output: outcome.output, earlier };
    return outcome;
  }

  /** Gives nothing, and changes nothing, if the call has to run. */
  private replay(recording: Recording, { state, fuel: limit }: Call): Outcome | undefined {
    const checkpoint = state.checkpoint();
    const fuel = recording.fuel + this.repeat(recording, state);
    if (fuel <= limit) return { aborted: false, fuel, output: recording.output };
    state.undoTo(checkpoint);
    return undefined;
  }

  /** Gives the write tolls, which are infinite once a read finds something else. */
  private repeat({ start, end }: Recording, state: Overlay): number {
    const { cells, values, areWrites } = this;
    let tolls = 0;
    for (let at = start; at < end; at++) {
      if (areWrites[at]) {
        tolls += state.writeToll(cells[at]);
        state.write(cells[at], values[at] as Buffer | null);
      } else if (!isAsBefore(cells[at], values[at])) {
        return Infinity;
      }
    }
    return tolls;
  }
}

export const isAsBefore = ({ value }: Cell, before: Cell["value"]) =>
  value === before || (!!value && !!before && isSame(value, before));
