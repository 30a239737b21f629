// Usage: node play.js BUG CLIENT [TITLE]
// Plays one case, in a process of its own, so that nothing that it leaves behind can harm another.
// The title chooses among the cases of a bug that has several.

import { AssertionError } from "node:assert";
import type { Client } from "../clients/repository.js";
import { CASES } from "./cases/index.js";
import { Ending } from "./harness/case.js";
import { Node } from "./harness/node.js";
import { Site } from "./harness/site.js";

Node.onCrash = (error) => {
  throw error;
};

const [name, client, wanted] = process.argv.slice(2);
try {
  const found = CASES.find(({ bug, title }) => bug === name && (!wanted || title === wanted));
  Site.expectsFailure = !!found!.failsWith;
  await found!.play(client as Client);
  process.exit(Ending.Held);
} catch (error) {
  if (!(error instanceof AssertionError)) throw error;
  console.log(error.message);
  process.exit(Ending.Broken);
}
