/** Makes `call` vectors, with their fuel worked out from P7 and P9. */

import { NO_OUTPUT, price, program, type Func, type Sketch } from "./assembler.js";
import { filled, type Vector } from "./vector.js";

export const PAGE = 65_536;
/** For each page added (P11). */
export const PAGE_FUEL = 32_000;

export interface Case extends Sketch, Pick<Func, "locals"> {
  /** The entry's. Any `functions` follow it. */
  code: string;
  input?: Buffer;
  pairs?: Buffer[][];
  /** The instructions that run, if they are not just those of `code`. */
  runs?: string;
  /** Fuel for host functions, pages and further frames. */
  extra?: number;
  output?: Buffer;
  writes?: (Buffer | null)[][];
}

export const quiet = (code: string) => `${code} ${NO_OUTPUT}`;

/** P7's first charge, and that for entering a function with no declared locals. */
export function fuelToStart(
  { pages = 1, data = [], isMarked }: Sketch,
  inputLength: number,
): number {
  const dataLength = data.reduce((sum, [, bytes]) => sum + bytes.length, 0);
  const memory = isMarked ? 2000 * pages + Math.floor(dataLength / 4) : 8000 * pages + dataLength;
  return 5000 + memory + inputLength + 10 + 2;
}

export function fuelOf(it: Case): number {
  const locals = (it.locals ?? []).reduce((sum, [count]) => sum + count, 0);
  const running = price(it.runs ?? it.code) + (it.extra ?? 0);
  return fuelToStart(it, it.input?.length ?? 0) + locals + running + 20 * (it.output?.length ?? 0);
}

export function request(it: Case, fuel: number) {
  const code = program({
    ...it,
    functions: [{ code: it.code, locals: it.locals }, ...(it.functions ?? [])],
  });
  return {
    op: "call",
    code,
    entry: "Tessera_begin",
    input: it.input ?? filled(0),
    fuel,
    pairs: it.pairs,
  };
}

export function returns(name: string, it: Case, spareFuel = 1000): Vector {
  const expect = {
    aborted: false,
    fuel: fuelOf(it),
    output: it.output ?? filled(0),
    writes: it.writes ?? [],
  };
  return { name, request: request(it, fuelOf(it) + spareFuel), expect };
}

export function aborts(name: string, it: Case, fuel = 2e9): Vector {
  return {
    name,
    request: request(it, fuel),
    expect: { aborted: true, fuel, output: filled(0), writes: [] },
  };
}

export function* atTheLimit(name: string, it: Case): Iterable<Vector> {
  yield returns(`${name}, with exactly its fuel`, it, 0);
  yield aborts(`${name}, with one unit less`, it, fuelOf(it) - 1);
}
