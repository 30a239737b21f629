/**
 * How an operator says that a start is a launch (S2): with a folder named like the genesis file plus
 * `.launch`. Each key and data folder leaves a file there, so that the statement serves it once.
 */

import { existsSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { Key } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import { createFile } from "../disk.js";
import { report } from "../report.js";

/** Uses the statement up, and says whether it was there for all of these. */
export async function claimLaunch(genesis: string, data: string, keys: Key[]): Promise<boolean> {
  const folder = `${genesis}.launch`;
  if (!existsSync(folder)) return false;
  const names = [`data-${hashOf(Buffer.from(data))}`, ...keys.map((key) => key.slice(2))];
  const claims = await Promise.allSettled(names.map((name) => createFile(join(folder, name))));
  const failed = claims.find((claim) => claim.status === "rejected");
  if (failed) report(`this start is not a launch: ${failed.reason.message}`);
  return !failed;
}

/** Renamed first, or a node that is starting could claim a file that was just deleted. */
export function endLaunch(genesis: string): void {
  const [folder, ended] = [`${genesis}.launch`, `${genesis}.launched-${process.pid}`];
  try {
    renameSync(folder, ended);
    rmSync(ended, { recursive: true });
  } catch (error) {
    if (existsSync(folder)) report(`cannot remove ${folder}; do it by hand: ${error}`);
  }
}
