/** Ordo's command line. */

import "./globals.js";
import { parseArgs } from "node:util";
import { conform } from "./conform/target.js";
import { LocalFault } from "./disk.js";
import {
  exportLogs,
  init,
  moveAccepted,
  printIdentity,
  run,
  skipRounds,
  trustLogs,
  withLogs,
} from "./node/commands.js";
import { readConfig } from "./node/config.js";
import { CLIENT } from "./node/node.js";
import { neverWaitForTerminal, outliveTerminal } from "./terminal.js";

const USAGE = `Usage: ordo COMMAND

Ordo is the reference node of Tessera.

  run --config FILE                       Run the node (docs/configuration.md)
  init --config FILE                      Load the genesis state, and exit
    --discard-history                     Make a folder that keeps every state let old ones go
  identity --config FILE                  Print the identity that a signer must know this node by
  history export --config FILE --file F   Retire the keys, and write their history (spec S11)
    --key KEY                             Only that key, and the others go on voting. May be repeated
    --for TEXT                            Name its purpose. A key that was retired for another is not trusted
  history import --config FILE --file F   Take over that history
  history trust --config FILE             Trust the logs. This can cause double signing (S10)
  history skip --config FILE --round N    Give up a round that cannot end. Read S12 first
    --give-up-above NUMBER                Even if a block above that one, the node's last, may be final
  accepted export --config FILE --file F  Write the transactions that it keeps for clients (R5.2)
  accepted import --config FILE --file F  Keep those that another node wrote
  conform [--plant NAME]                  Answer conformance requests on standard input (C1)
  plants                                  List the bugs that can be planted for tests
  mutants list [--seed S] [--count N]     List generated bugs, each to be planted as mutant-ID
  mutants cover --file FOLDER             Confine that list to the lines that a run kept busy
  --version                               Print the version`;

/** Planted bugs are no part of the node, and are loaded only when one is named. */
const plants = () => import("../test/plants/plants.js");
const mutants = () => import("../test/plants/mutants/mutants.js");

async function main(): Promise<void> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      help: { type: "boolean", short: "h" },
      version: { type: "boolean" },
      plant: { type: "string", default: "" },
      config: { type: "string" },
      file: { type: "string" },
      key: { type: "string", multiple: true },
      for: { type: "string" },
      round: { type: "string" },
      "give-up-above": { type: "string" },
      "discard-history": { type: "boolean" },
      seed: { type: "string", default: "1" },
      count: { type: "string", default: "Infinity" },
    },
  });
  if (values.help) return console.log(USAGE);
  if (values.version) return console.log(`${CLIENT.name} ${CLIENT.version}`);
  const required = (name: "config" | "file" | "round") => {
    if (!values[name]) throw new Error(`this command needs --${name}. See ordo --help.`);
    return values[name];
  };
  const config = () => readConfig(required("config"));
  switch (positionals.join(" ")) {
    case "run":
      neverWaitForTerminal();
      const running = config();
      const plant = values.plant || running.plant;
      if (plant.startsWith("mutant-")) {
        await (await mutants()).runMutant(plant, required("config"));
      } else {
        if (plant) (await plants()).plant(plant);
        await run({ ...running, plant });
      }
      // Connections that were still being dialled would hold the process for seconds more.
      return process.exit(0);
    case "init":
      return init(config(), values["discard-history"]);
    case "identity":
      return printIdentity(config());
    case "history export":
      return exportLogs(config(), required("file"), values.for, values.key);
    case "history import":
      return withLogs(config(), (logs) => logs.importFrom(required("file")));
    case "history trust":
      return withLogs(config(), (logs) => trustLogs(config(), logs));
    case "history skip":
      return skipRounds(config(), required("round"), values["give-up-above"]);
    case "accepted export":
      return moveAccepted(config(), "export", required("file"));
    case "accepted import":
      return moveAccepted(config(), "import", required("file"));
    case "conform":
      if (values.plant) (await plants()).plant(values.plant);
      return conform(process.stdin, process.stdout);
    case "plants":
      return (await plants()).list();
    case "mutants list":
      return (await mutants()).listMutants(values.seed, Number(values.count));
    case "mutants cover":
      return (await mutants()).noteBusyLines(required("file"));
    default:
      throw new Error("no such command. See ordo --help.");
  }
}

// Anything else that gets here is a bug in Ordo, and deserves its trace.
process.on("uncaughtException", (error) => {
  console.error(error instanceof LocalFault ? `ordo: stopped: ${error.message}` : error);
  process.exit(1);
});

outliveTerminal();
main().catch((error: Error) => {
  console.error(`ordo: ${error.message}`);
  process.exit(1);
});
