// Usage: node play.js BUG CLIENT
// Plays one case, in a process of its own, so that nothing that it leaves behind can harm another.

import { AssertionError } from "node:assert";
import type { Client } from "../clients/repository.js";
import { CASES } from "./cases/index.js";
import { Ending } from "./harness/case.js";

const [name, client] = process.argv.slice(2);
try {
  await CASES.find(({ bug }) => bug === name)!.play(client as Client);
  process.exit(Ending.Held);
} catch (error: any) {
  console.log(error.message);
  process.exit(error instanceof AssertionError ? Ending.Broken : Ending.NotStaged);
}
