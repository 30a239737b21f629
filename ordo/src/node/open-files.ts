/** Sharing out the files that the process may have open, so that no caller takes one that a vote needs. */

import { MAX_SYNCING } from "../disk.js";
import type { Config } from "./config.js";

/** For the threads, the databases' logs and compactions, the journal, the locks and the signer. */
const FIXED_FILES = 128 + MAX_SYNCING;
/** LevelDB keeps tables open up to a fifth of the limit, and at most so many in both databases. */
const MOST_TABLES = 2000;
const LEAST_CONNECTIONS = 32;

/** `callers` are peers that have no place yet, and `clients` are those of RPC. */
export type Places = { callers: number; clients: number };
export const ALL_PLACES: Places = { callers: 256, clients: 1024 };

/** Node.js has raised it to the hard limit by now. */
export function openFileLimit(): number {
  const { userLimits } = process.report.getReport() as {
    userLimits: { open_files: { soft: number | "unlimited" } };
  };
  return Number(userLimits.open_files.soft) || Infinity;
}

type Peering = Pick<Config, "maxPeers" | "validatorPeers" | "pinned" | "bootNodes" | "keepers">;

export function placesWithin(limit: number, config: Peering): Places {
  const { maxPeers, validatorPeers, pinned, bootNodes, keepers } = config;
  const peers = maxPeers + 3 * validatorPeers + pinned.length + bootNodes.length + keepers.length;
  // Each peer may have a second connection for a while (N1).
  const reserve = FIXED_FILES + 2 * peers + Math.min(Math.floor(limit / 5), MOST_TABLES);
  const spare = limit - reserve;
  if (spare < LEAST_CONNECTIONS) {
    throw new Error(
      `this process may open only ${limit} files, too few for its database and ${peers} peers. ` +
        `Raise the hard limit (ulimit -n, or LimitNOFILE), or lower network.max_peers`,
    );
  }
  const callers = Math.min(ALL_PLACES.callers, Math.floor(spare / 4));
  return { callers, clients: Math.min(ALL_PLACES.clients, spare - callers) };
}
