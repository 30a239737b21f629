/**
 * Calls that were made ahead of their block. A call sees only its input and what it reads, and never
 * its fuel. So while those are the same it does the same, and only its write tolls (H5) can differ.
 * See journal/decisions/ordo/ordo-rehearsal.md.
 */

import { isSame } from "../bytes.js";
import type { Accesses, Call } from "../sandbox/machine.js";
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

/** Of every third byte, since a signature is among them. */
function checksumOf(input: Buffer): number {
  let sum = input.length;
  for (let at = input.length - 1; at >= 0; at -= 3) sum = (Math.imul(sum, 31) + input[at]) | 0;
  return sum & (2 ** 30 - 1);
}

/** For one program, and one overlay. */
export class Recordings implements Accesses {
  /** By a checksum of the input. Of two that have the same, one is not found. */
  private readonly byInput = new Map<number, OfInput>();
  /** A transaction's two calls have the same input. */
  private lastInput?: Buffer;
  private last?: OfInput;
  private readonly cells: Cell[] = [];
  private readonly values: Cell["value"][] = [];
  private readonly areWrites: boolean[] = [];
  /** Of the call that is being recorded. Infinite once it has searched, which cannot be replayed. */
  private tolls = 0;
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
    const checksum = checksumOf(input);
    const known = this.byInput.get(checksum);
    this.lastInput = input;
    this.last = known?.input.equals(input) ? known : { input, latest: undefined };
    if (this.isRecording) this.byInput.set(checksum, this.last);
    return this.last;
  }

  private record(program: Program, call: Call, recorded: OfInput): Outcome {
    const start = this.cells.length;
    this.tolls = 0;
    const { entry, input, state, maxOutputBytes, trace, assumed } = call;
    const limit = Math.min(call.fuel, MAX_RECORDED_FUEL);
    const recordedCall = {
      entry,
      input,
      fuel: limit,
      state,
      maxOutputBytes,
      trace,
      assumed,
      accesses: this,
    };
    const outcome = program.call(recordedCall);
    if (outcome.aborted || this.tolls === Infinity) {
      this.cells.length = this.values.length = this.areWrites.length = start;
      return outcome;
    }
    const [end, fuel] = [this.cells.length, outcome.fuel - this.tolls];
    recorded.latest = { entry, start, end, fuel, output: outcome.output, earlier: recorded.latest };
    return outcome;
  }

  /** With what the block had written there, if anything. */
  noteRead(cell: Cell): void {
    this.note(cell, cell.value, false);
  }

  noteWrite(cell: Cell, value: Buffer | null, toll: number): void {
    this.note(cell, value, true);
    this.tolls += toll;
  }

  noteSearch(): void {
    this.tolls = Infinity;
  }

  private note(cell: Cell, value: Cell["value"], isWrite: boolean): void {
    this.cells.push(cell);
    this.values.push(value);
    this.areWrites.push(isWrite);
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
