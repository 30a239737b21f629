/** Ordo's command line. */

import { parseArgs } from "node:util";
import { conform } from "./conform/target.js";
import { plant, PLANTS } from "./plants.js";

const USAGE = `Usage: ordo COMMAND

Ordo is the reference node of Tessera.

  conform [--plant NAME]   Answer conformance requests on standard input (spec C1)
  plants                   List the bugs that can be planted for tests`;

async function main(): Promise<void> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      help: { type: "boolean", short: "h" },
      plant: { type: "string", default: "" },
    },
  });
  if (values.help) return console.log(USAGE);
  switch (positionals.join(" ")) {
    case "conform":
      plant(values.plant);
      return conform(process.stdin, process.stdout);
    case "plants":
      for (const [name, { about }] of Object.entries(PLANTS)) console.log(name.padEnd(25), about);
      return;
    default:
      throw new Error("no such command. See ordo --help.");
  }
}

main().catch((error: Error) => {
  console.error(`ordo: ${error.message}`);
  process.exit(1);
});
