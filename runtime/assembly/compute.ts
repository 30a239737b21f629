// Work with no purpose but to reach the sandbox's fuel, stack and memory limits from a transaction.
// It lets anyone buy a slow block, so only a program that is built `FOR_TESTS` has it.

import { Event, Events, Result } from "./events";
import { malloc } from "./host";

const MULTIPLIER: u64 = 6364136223846793005;
const INCREMENT: u64 = 1442695040888963407;

export function compute(
  loops: u32,
  depth: u32,
  wideDepth: u32,
  memoryTop: u32,
  events: Events,
): Result {
  let x: u64 = 0;
  for (let i: u32 = 0; i < loops; i++) {
    x = step(x);
  }
  x = wideFrames(wideDepth, depth, x);
  events.emit(Event.Computed).u64(x);
  allocateUpTo(memoryTop);
  return Result.Ok;
}

function step(x: u64): u64 {
  return x * MULTIPLIER + INCREMENT;
}

// The two frame sizes (spec P10) have no common factor, so some mix of them fills the stack exactly.

function wideFrames(wideDepth: u32, depth: u32, x: u64): u64 {
  return wideDepth == 0 ? narrowFrames(depth, x) : step(wideFrames(wideDepth - 1, depth, x));
}

function narrowFrames(depth: u32, x: u64): u64 {
  return depth == 0 ? x : step(narrowFrames(depth - 1, x));
}

function allocateUpTo(memoryTop: u32): void {
  const top = u32(malloc(0));
  if (memoryTop <= top) return;
  malloc(memoryTop - top);
  // Traps unless the host really grew the memory.
  store<u8>(memoryTop - 1, 1);
}
