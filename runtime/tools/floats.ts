// Floats are kept out of consensus (spec P2), but libraries hold code for them that is never reached.
// Here a float becomes the integer that has its bits, and arithmetic on one becomes a trap.

import { Binary, sized, unsigned } from "./binary.js";

const AS_INTEGER: Record<number, number> = { 0x7d: 0x7f, 0x7c: 0x7e };
const [UNREACHABLE, NOP, END, PREFIX] = [0x00, 0x01, 0x0b, 0xfc];
const FLOAT_ACCESSES = [0x2a, 0x2b, 0x38, 0x39];
const ARITHMETIC = [
  [0x5b, 0x66],
  [0x8b, 0xa6],
  [0xa8, 0xab],
  [0xae, 0xbb],
];

/** The content of the section of types. */
export function typesWithoutFloats(section: Binary): number[] {
  const types = () => section.vector(() => [valueType(section)]);
  return section.vector(() => [section.byte(), ...types(), ...types()]);
}

/** The content of the section of globals. */
export function globalsWithoutFloats(section: Binary): number[] {
  return section.vector(() => [
    valueType(section),
    section.byte(),
    ...instruction(section, () => {}),
    section.byte(),
  ]);
}

/** The content of the section of code. `trapped` hears the place of each body that gets a trap. */
export function codeWithoutFloats(section: Binary, trapped: (body: number) => void): number[] {
  return section.vector((index) => {
    const body = section.part();
    const out = body.vector(() => [...body.number(), valueType(body)]);
    while (!body.isDone) out.push(...instruction(body, () => trapped(index)));
    return sized(out);
  });
}

function valueType(input: Binary): number {
  const type = input.byte();
  return AS_INTEGER[type] ?? type;
}

/** One that it does not know is copied with no operands, and then refused by a node. */
function instruction(code: Binary, trapped: () => void): number[] {
  const op = code.byte();
  const isIn = (first: number, last: number) => op >= first && op <= last;
  // Whatever followed it is still valid, since any operands may be taken after a trap.
  const trap = () => (trapped(), [UNREACHABLE]);
  if (ARITHMETIC.some(([first, last]) => isIn(first, last))) return trap();
  if (isIn(0xbc, 0xbf)) return [NOP];
  if (op === 0x43) return [0x41, ...signed(BigInt(code.take(4).readInt32LE()))];
  if (op === 0x44) return [0x42, ...signed(code.take(8).readBigInt64LE())];
  if (isIn(0x28, 0x3e)) {
    return [FLOAT_ACCESSES.includes(op) ? op - 2 : op, ...code.number(), ...code.number()];
  }
  if (isIn(0x02, 0x04)) return [op, valueType(code)];
  if (op === 0x0e) return [op, ...code.vector(() => code.number()), ...code.number()];
  if (op === 0x11) return [op, ...code.number(), ...code.number()];
  if (isIn(END + 1, 0x0d) || op === 0x10 || isIn(0x20, 0x24) || isIn(0x3f, 0x42)) {
    return [op, ...code.number()];
  }
  if (op !== PREFIX) return [op];
  const number = code.unsigned();
  const isConversion = number < 8;
  return isConversion ? trap() : [op, ...unsigned(number), ...code.take(number === 10 ? 2 : 1)];
}

function signed(value: bigint): number[] {
  const low = Number(value & 0x7fn);
  return value >= -64n && value < 64n ? [low] : [low | 0x80, ...signed(value >> 7n)];
}
