/**
 * How an operator says that a start is a launch (S2): with a folder named like the genesis file plus
 * `.launch`. Each key and data folder leaves a file there, so that the statement serves it once.
 */

import { once } from "node:events";
import { existsSync, renameSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { hashOf } from "../core/crypto.js";
import { createFile, isPresent } from "../disk.js";
import type { Config } from "../node/config.js";
import type { Node } from "../node/node.js";
import { report } from "../report.js";

/** For how long after the start of slot 0 a statement counts. */
const LAUNCH_MILLIS = 600_000;

/** The files that this start would leave. */
function claimsOf({ genesis, data, pairs }: Config): string[] {
  const names = [`data-${hashOf(Buffer.from(data))}`, ...pairs.map(({ key }) => key.slice(2))];
  return names.map((name) => join(`${genesis}.launch`, name));
}

/** Why a statement that is there does not serve this start, if it does not. */
function objection({ config, consensus, signing, time }: Node): string | undefined {
  const used = claimsOf(config).find(isPresent);
  if (used) return `${used} shows that the statement was used`;
  if (time.wall >= consensus.slots.start(0) + LAUNCH_MILLIS) return "slot 0 is long past";
  const signed = signing?.own.find((log) => !log.isBlank);
  if (signed) return `key ${signed.key} has signed before`;
}

/** Uses the statement up. Returns false if it has gone, or another process was sooner. */
async function claim(config: Config): Promise<boolean> {
  const made = [];
  try {
    for (const path of claimsOf(config)) made.push(await createFile(path).then(() => path));
    return true;
  } catch (error) {
    for (const path of made) rmSync(path, { force: true });
    report(`this start is not a launch: ${(error as Error).message}`);
    return false;
  }
}

/** Clients are let in only after the launch, but a busy port must fail the start before it. */
async function tryPort({ rpc }: Config): Promise<void> {
  const server = createServer().listen(rpc);
  await once(server, "listening");
  await once(server.close(), "close");
}

/** It comes late in a start, so that one which fails leaves the statement for the next. */
export async function launchIfStated(node: Node): Promise<void> {
  const { config, signing } = node;
  if (!isPresent(`${config.genesis}.launch`)) return;
  await tryPort(config);
  const reason = objection(node);
  if (reason) return report(`this start is not a launch: ${reason}`);
  const untrusted = signing?.own.filter(({ trusted }) => !trusted);
  // In the other order, a crash could use the statement up and leave the logs untrusted.
  await signing?.setTrust(true, untrusted);
  if (!(await claim(config))) return signing?.setTrust(false, untrusted);
  report("this start is the launch of a new network");
  node.now();
  node.consensus.startKeys(true);
}

export function warnOfIdleFounders({ consensus: { set, signers, slot } }: Node): void {
  const idle = signers.filter(({ key, log }) => set.has(key) && !log.trusted);
  if (slot >= 0 || idle.length === 0) return;
  report(
    `WARNING: ${idle.length} of its keys cannot vote when the network begins, since this start is ` +
      `no launch. If the network is new, stop the node, run kestrel genesis launch, and start it again`,
  );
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
