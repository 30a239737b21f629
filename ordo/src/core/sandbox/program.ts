/** A compiled program, and the outcome of calling it (P8). */

import { setFlagsFromString } from "node:v8";
import { EMPTY } from "../codec/scale.js";
import { Recent } from "../recent.js";
import { digest } from "../trie/node.js";
import type { Trie } from "../trie/trie.js";
import { HOST_FUNCTIONS } from "./host.js";
import { Abort, Machine, type Call } from "./machine.js";
import { Meter } from "./meter.js";
import { Module } from "./module.js";
import { CODE } from "./overlay.js";

// Before version 12, V8 gives a huge function's every value a place of its own on the stack. Its hot
// frames could then be far larger than P10 counts. See journal/bugs/fixed/hot-recursion-ends-ordo.md.
if (parseInt(process.versions.v8) < 12)
  setFlagsFromString("--no-turbo-use-mid-tier-regalloc-for-huge-functions");

export interface Outcome {
  aborted: boolean;
  fuel: number;
  output: Buffer;
}

/** By the hash of their code, so no fork or upgrade can make an entry stale. */
const programs = new Recent<Program>(4);
const programsOfStates = new WeakMap<Trie, Program>();

export class Program {
  /** The same for the same code. */
  readonly id: string;
  readonly module: Module;
  private metered: WebAssembly.Module | undefined;
  private machine: Machine | undefined;

  /** Throws unless the code is a valid program. */
  static of(code: Buffer): Program {
    return programs.obtain(digest(code), () => new Program(code));
  }

  static inState(state: Trie): Program {
    if (!programsOfStates.has(state)) programsOfStates.set(state, Program.findIn(state));
    return programsOfStates.get(state)!;
  }

  private static findIn(state: Trie): Program {
    const code = state.find(CODE);
    if (!code?.isHashed) throw new Error("the state has no program at :code");
    return programs.obtain(code.heldValue, () => new Program(state.value(code)));
  }

  private constructor(code: Buffer) {
    this.id = digest(code);
    this.module = new Module(code);
  }

  /** Only once it is asked for: a node often wants no more than its exports or sections. */
  get compiled(): WebAssembly.Module {
    return (this.metered ??= new WebAssembly.Module(new Meter(this.module).write()));
  }

  /** What another thread has compiled from the same code. */
  adopt(compiled: WebAssembly.Module): void {
    this.metered ??= compiled;
  }

  call(call: Call): Outcome {
    const entry = this.module.entries.get(call.entry);
    if (entry === undefined) throw new Error(`the program has no entry ${call.entry}`);
    const machine = (this.machine ??= new Machine(this.module, this.compiled, HOST_FUNCTIONS));
    const checkpoint = call.state.checkpoint();
    try {
      const output = machine.run(call, entry);
      return { aborted: false, fuel: machine.fuelUsed, output };
    } catch (error) {
      // Anything else, such as V8's RangeError for its own stack or memory, is a local fault (X6).
      if (!(error instanceof Abort || error instanceof WebAssembly.RuntimeError)) throw error;
      call.state.undoTo(checkpoint);
      return { aborted: true, fuel: call.fuel, output: EMPTY };
    } finally {
      if (!machine.reusable) this.machine = undefined;
    }
  }
}
