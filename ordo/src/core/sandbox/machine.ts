/** One instance of a program: its fuel, memory and allocator (P7, P11). */

import { copyOf } from "../bytes.js";
import type { Check } from "../checks.js";
import { byteLength, compactLength, EMPTY, toHex, writeCompact, type Hex } from "../codec/scale.js";
import type { Cell } from "../trie/node.js";
import type { Controls } from "./meter.js";
import { PAGE_BYTES, type HostName, type Module } from "./module.js";
import { MAX_KEY_BYTES, type Overlay } from "./overlay.js";

const MAX_PAGES = 256;
const ADDED_PAGE_FUEL = 32_000;
/** A call that has run out may go on for so much more before it aborts. It then does nothing that shows (P8). */
const MAX_OWED_FUEL = 2 ** 18;
const VIEWS = 512;

/** C2 */
export interface HostCall {
  name: HostName;
  fuel: number;
  args: Hex[];
}

export type Assumption = Pick<Check, "isAccepted" | "isValid">;

/** Is told of each use of the state. */
export interface Accesses {
  noteRead(cell: Cell): void;
  noteWrite(cell: Cell, value: Buffer | null, toll: number): void;
  noteSearch(): void;
}

export interface Call {
  entry: string;
  input: Buffer;
  fuel: number;
  state: Overlay;
  /** A longer output counts as aborting (X4). */
  maxOutputBytes?: number;
  /** Where to note the host functions that complete. */
  trace?: HostCall[];
  /** With this, a signature that has yet to be checked counts as valid, and is listed here. */
  assumed?: Assumption[];
  accesses?: Accesses;
}

/** Splits and joins spans without BigInt arithmetic. Ordo needs a little-endian processor. */
const span = new BigUint64Array(1);
const spanHalves = new Uint32Array(span.buffer);

/** Thrown to abort a call (P8). It is no Error, since it is no failure of the node. */
export class Abort {}

export type HostFunctions = Record<HostName, (machine: Machine, ...args: never[]) => unknown>;

export class Machine {
  private readonly memory: WebAssembly.Memory;
  private readonly controls: Controls;
  private bytes: Buffer;
  private buffer: ArrayBuffer;
  private readonly firstFuel: number;
  /** The memory's first bytes, as far as data segments reach. */
  private readonly image: Buffer;
  private call!: Call;
  /** What the host has charged, and the instance's counter does not show yet. */
  private owedFuel = 0;
  private tracedArguments: Hex[] = [];
  /** A program's calls mostly put their arguments in the same places, and a view is slow to make. */
  private readonly views = new Array<Uint8Array>(VIEWS).fill(new Uint8Array(0));
  private readonly viewStarts = new Int32Array(VIEWS).fill(-1);
  top: number;

  constructor(
    private readonly module: Module,
    compiled: WebAssembly.Module,
    private readonly hostFunctions: HostFunctions,
  ) {
    this.memory = new WebAssembly.Memory({ initial: module.pages, maximum: MAX_PAGES });
    this.bytes = Buffer.from((this.buffer = this.memory.buffer));
    const { firstPageFuel, dataBytesPerFuel } = module.version;
    const dataBytes = byteLength(module.data.map(({ bytes }) => bytes));
    this.firstFuel = 5000 + firstPageFuel * module.pages + Math.floor(dataBytes / dataBytesPerFuel);
    const reach = module.data.reduce((most, it) => Math.max(most, it.offset + it.bytes.length), 0);
    this.image = Buffer.alloc(reach);
    for (const { offset, bytes } of module.data) this.image.set(bytes, offset);
    this.top = module.heapBase!;
    const hosts = [...module.imports, ...module.stubs.values()];
    const env = {
      ...Object.fromEntries(hosts.map((name) => [name, this.bind(name)])),
      grow: (pages: number) => this.grow(pages >>> 0),
      memory: this.memory,
    };
    this.controls = new WebAssembly.Instance(compiled, { env }).exports as unknown as Controls;
  }

  get state(): Overlay {
    return this.call.state;
  }

  get fuelUsed(): number {
    return this.call.fuel - this.controls.fuelLeft() + this.owedFuel;
  }

  /** A memory cannot shrink, but all else can be put back, so that the instance is as new. */
  get reusable(): boolean {
    return this.bytes.length === this.module.pages * PAGE_BYTES;
  }

  reset(): void {
    this.bytes.set(this.image);
    Uint8Array.prototype.fill.call(this.bytes, 0, this.image.length);
    this.controls.reset();
    this.top = this.module.heapBase!;
  }

  /** Returns the output, or throws an Abort or a trap. */
  run(call: Call, entry: number): Buffer {
    this.call = call;
    this.reset();
    this.controls.setFuelLeft(call.fuel);
    this.owedFuel = 0;
    this.charge(this.firstFuel + call.input.length);
    const output = this.span(this.controls[entry](this.place(call.input), call.input.length));
    this.charge(20 * output.length);
    if (output.length > (call.maxOutputBytes ?? Infinity)) throw new Abort();
    return output.length > 0 ? copyOf(output) : EMPTY;
  }

  /** Nothing if the call allows none. */
  get assumed(): Assumption[] | undefined {
    return this.call.assumed;
  }

  get accesses(): Accesses | undefined {
    return this.call.accesses;
  }

  charge(fuel: number): void {
    const left = this.controls.fuelLeft() - (this.owedFuel += fuel);
    if (left < 0) throw new Abort();
    if (this.owedFuel < MAX_OWED_FUEL) return;
    this.controls.setFuelLeft(left);
    this.owedFuel = 0;
  }

  /** For a charge before nothing that outlasts an abort. A later one will find that the fuel has run out. */
  chargeUntested(fuel: number): void {
    if (this.call.trace || this.owedFuel >= MAX_OWED_FUEL) this.charge(fuel);
    else this.owedFuel += fuel;
  }

  /** A view of an argument, good until memory next grows. */
  range(address: number, length: number): Uint8Array {
    const start = address >>> 0;
    if (start + length > this.bytes.length) throw new Abort();
    const place = (start ^ (length << 3)) & (VIEWS - 1);
    let view = this.views[place];
    if (this.viewStarts[place] !== start || view.length !== length) {
      view = this.views[place] = new Uint8Array(this.buffer, start, length);
      this.viewStarts[place] = start;
    }
    if (this.call.trace) this.tracedArguments.push(toHex(copyOf(view)));
    return view;
  }

  span(value: bigint): Uint8Array {
    span[0] = value;
    return this.range(spanHalves[0], spanHalves[1]);
  }

  key(value: bigint): Uint8Array {
    const key = this.span(value);
    if (key.length > MAX_KEY_BYTES) throw new Abort();
    return key;
  }

  allocate(length: number): number {
    const address = (this.top + 7) & ~7;
    this.top = address + length;
    const lacking = this.top - this.bytes.length;
    if (lacking > 0) this.grow(Math.ceil(lacking / PAGE_BYTES));
    return address;
  }

  place(result: Buffer): number {
    const address = this.allocate(result.length);
    this.bytes.set(result, address);
    return address;
  }

  /** Gives the span of an `Option(Bytes)`. */
  placeOptional(value: Buffer | null): bigint {
    const prefixBytes = value ? compactLength(value.length) : 0;
    const length = 1 + prefixBytes + (value?.length ?? 0);
    const address = this.allocate(length);
    const { bytes } = this;
    bytes[address] = value ? 1 : 0;
    if (value) {
      writeCompact(bytes, address + 1, value.length);
      bytes.set(value, address + 1 + prefixBytes);
    }
    spanHalves[0] = address;
    spanHalves[1] = length;
    return span[0];
  }

  private grow(pages: number): number {
    const before = this.bytes.length / PAGE_BYTES;
    if (before + pages > MAX_PAGES) throw new Abort();
    this.charge(ADDED_PAGE_FUEL * pages);
    if (pages > 0) {
      this.memory.grow(pages);
      this.bytes = Buffer.from((this.buffer = this.memory.buffer));
      this.viewStarts.fill(-1);
    }
    return before;
  }

  private bind(name: HostName) {
    const host = this.hostFunctions[name];
    return (first: never, second: never, third: never) => {
      if (!this.call.trace) return host(this, first, second, third);
      this.tracedArguments = [];
      const result = host(this, first, second, third);
      this.call.trace.push({ name, fuel: this.fuelUsed, args: this.tracedArguments.splice(0) });
      return result;
    };
  }
}
