// smoldot as `bin/lab bench import --client smoldot` times it. Each line of input is one block: the
// program, the calls that a host makes (spec X3), and the pairs that they read. Each answer
// is the block's writes, and how long smoldot took.

import { createInterface } from "node:readline";
import type { Hex } from "./repository.js";
import * as smoldot from "./smoldot.js";

interface Request {
  code: Hex;
  calls: smoldot.Call[];
  pairs: [Hex, Hex][];
}

for await (const line of createInterface(process.stdin)) {
  const { code, calls, pairs }: Request = JSON.parse(line);
  const state = new Map(pairs);
  const started = performance.now();
  const { writes } = await smoldot.run(code, calls, state);
  console.log(JSON.stringify({ millis: performance.now() - started, writes }));
}
