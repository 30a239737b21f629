/** How the two versions of a program differ: P3, P6, P7 and P10, and then P13. */

const FIRST = {
  preamble: "\0asm\x01\0\0\0",
  /** Sign extension, `memory.copy`, `memory.fill`, and a padded index in `call_indirect`. */
  hasLaterInstructions: false,
  moduleBytes: 262_144,
  functions: 1024,
  tableSize: 1024,
  exports: 64,
  parameters: 16,
  locals: 128,
  allLocals: Infinity,
  bodyBytes: 4096,
  openBlocks: 64,
  labels: Infinity,
  height: Infinity,
  weight: Infinity,
  allWeights: Infinity,
  pages: 16,
  frames: 16_384,
  firstPageFuel: 8000,
  dataBytesPerFuel: 1,
};

export type Version = typeof FIRST;

const SECOND: Version = {
  preamble: "\0asmTSR2",
  hasLaterInstructions: true,
  moduleBytes: 4_194_304,
  functions: 16_384,
  tableSize: 4096,
  exports: 256,
  parameters: 32,
  locals: 1024,
  allLocals: 1_048_576,
  bodyBytes: 262_144,
  openBlocks: 1024,
  labels: 4096,
  height: 1024,
  weight: 4_194_304,
  allWeights: 33_554_432,
  pages: 32,
  frames: 131_072,
  firstPageFuel: 2000,
  dataBytesPerFuel: 4,
};

export const VERSIONS = [FIRST, SECOND];

/**
 * For each thread that runs programs. A unit of P10 takes V8 up to 32 bytes, so the frames take up
 * to 4 MiB, and the host has the rest. packaging/ordo gives the same to the node's own thread.
 */
export const STACK_MIB = 6;
