/** The commands `run`, `init`, `identity`, `history` and `accepted`. */

import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { readGenesis } from "../chain/genesis.js";
import { Pruning } from "../chain/pruning.js";
import { orDropped } from "../chain/states.js";
import { ChainStore } from "../chain/store.js";
import { describeSubstitute } from "../core/execution/substitutes.js";
import type { Hash, Header } from "../core/codec/block.js";
import { toSave } from "../core/consensus/consensus.js";
import { Slots } from "../core/consensus/slots.js";
import { hashOf } from "../core/crypto.js";
import { isPresent, makeFolder } from "../disk.js";
import { migrateAccepted } from "../migrate.js";
import { copyIdentity, identityFile, loadIdentity, readIdentity } from "../network/identity.js";
import { Network } from "../network/network.js";
import { Pairing } from "../pairing/pairing.js";
import { exportAccepted, importAccepted } from "../pool/moving.js";
import { hasJournal, Journal } from "../pool/journal.js";
import { KeeperList, UNKNOWN } from "../pool/keepers.js";
import { listPath, newerList } from "../pool/lists.js";
import { RpcServer } from "../rpc/server.js";
import { termAbove } from "../core/signing/claim.js";
import { SigningFolder } from "../signing/folder.js";
import { endLaunch, launchIfStated, warnOfIdleFounders } from "../signing/launch.js";
import { RoundsStore } from "../signing/rounds.js";
import { knownRound, marginAt, signOfFinality } from "../signing/skip.js";
import type { Config } from "./config.js";
import { Records } from "./records.js";
import { Node } from "./node.js";
import { ALL_PLACES, openFileLimit, placesWithin } from "./open-files.js";
import { Time } from "./time.js";
import { describe, report } from "../report.js";

/** Changes with Ordo, its plant, its substitutes or Node, since any of them might change a verdict. */
function runningCode({ plant, substitutes }: Config): Hash {
  const folder = fileURLToPath(new URL("..", import.meta.url));
  const names = readdirSync(folder, { recursive: true, encoding: "utf8" }).sort();
  const files = names.filter((name) => name.endsWith(".js")).map((name) => join(folder, name));
  return hashOf(
    Buffer.from(
      [
        plant,
        process.version,
        ...substitutes.map(describeSubstitute),
        ...files.map((file) => readFileSync(file)),
      ].join(),
    ),
  );
}

async function openStore(config: Config): Promise<ChainStore> {
  const { data, genesis } = config;
  const folder = join(data, "chain");
  await makeFolder(folder);
  const options = { durable: true, executedBy: runningCode(config) };
  const store = await ChainStore.open(folder, genesis, options);
  // The folder remembers, so that a forgotten setting destroys nothing.
  if (config.isArchive) store.states.isArchive = true;
  await store.database.flush();
  return store;
}

/** S10: `auto_resume` counts only for a start. */
function openSigning({ data, mirror, pairs }: Config, genesis: Header, autoResume = true) {
  const keys = pairs.map(({ key }) => key);
  const folder = join(data, "signing");
  return SigningFolder.open({ folder, mirror, genesis: genesis.hash, keys, autoResume });
}

/** A node whose keys are in a signer has saved rounds too (G2), as has one whose keys have gone (S11). */
async function openRounds({ data, pairs, signer }: Config, store: ChainStore) {
  const folder = join(data, "signing", "rounds");
  if (pairs.length === 0 && !signer && !isPresent(folder)) return undefined;
  return RoundsStore.open(folder, store);
}

async function openAccepted({ data }: Config): Promise<Journal> {
  const folder = join(data, "accepted");
  const journal = await Journal.open(folder);
  await migrateAccepted(folder, journal);
  return journal;
}

export async function init(config: Config, discardsHistory = false): Promise<void> {
  if (discardsHistory && config.isArchive) {
    throw new Error("--discard-history would prune an archive: first remove storage.archive");
  }
  const store = await openStore(config);
  if (discardsHistory) {
    store.states.isArchive = false;
    await new Pruning(store).prune();
  }
  report(`${config.data} holds the chain of genesis ${store.genesis.hash}`);
  await store.database.close();
}

export async function printIdentity(config: Config): Promise<void> {
  await makeFolder(config.data);
  console.log((await loadIdentity(config)).key);
}

/** A hangup stops only a node whose log goes to the terminal, and a second one changes nothing. */
function whenToldToStop(): Promise<unknown> {
  process.on("SIGHUP", () => {});
  const signals = ["SIGTERM", "SIGINT", ...(process.stdout.isTTY ? ["SIGHUP"] : [])];
  return Promise.race(signals.map((signal) => once(process, signal)));
}

export async function run(config: Config): Promise<void> {
  const stopSignal = whenToldToStop();
  // A validator must outlive whatever reads its log.
  for (const stream of [process.stdout, process.stderr]) stream.on("error", () => {});
  const limit = openFileLimit();
  const { callers, clients } = placesWithin(limit, config);
  if (clients < ALL_PLACES.clients) {
    report(`it may open only ${limit} files, so it takes at most ${clients} RPC connections`);
  }
  const store = await openStore(config);
  const signing =
    config.pairs.length > 0
      ? await openSigning(config, store.genesis, config.autoResume)
      : undefined;
  const rounds = await openRounds(config, store);
  // The saved rounds remember a finalized block even if the chain database is lost.
  const isAtGenesis = store.finalized.number === 0 && !rounds?.loaded?.number;
  const accepted = await openAccepted(config);
  const identity = await loadIdentity(config);
  await copyIdentity(config, identity);
  const keepers = await KeeperList.open(config, store.genesis.hash, accepted, identity);
  const node = new Node(config, store, signing, rounds, accepted, keepers);
  // So that no first block waits for the thread, or for its program to be compiled.
  void node.chain.rehearse(node.tree.head.header, []).catch(orDropped);
  if (isAtGenesis) node.once("finalized", () => endLaunch(config.genesis));
  else endLaunch(config.genesis);
  if (config.signer) node.pairing = new Pairing(node, identity);
  const network = new Network(node, identity, callers);
  const rpc = new RpcServer(node, clients);
  report(`${config.name} starts from ${describe(store.finalized)}, ${config.pairs.length} keys`);
  if (store.states.isArchive && !config.isArchive) {
    report(
      "its data folder keeps every state. To let old ones go, run ordo init --discard-history",
    );
  }
  for (const substitute of config.substitutes) report(describeSubstitute(substitute));
  await node.retryDivergence();
  await network.start();
  if (isAtGenesis) await launchIfStated(node);
  warnOfIdleFounders(node);
  await rpc.start();
  node.start();
  report(`peers on port ${config.listen.port}, RPC on port ${config.rpc.port}`);

  await stopSignal;
  rpc.stop();
  await Promise.all([network.stop(), node.stop()]);
  await store.database.close();
  await accepted.close();
  await rounds?.close();
  await signing?.close();
  report("stopped");
}

export async function withLogs(config: Config, action: (logs: SigningFolder) => Promise<void>) {
  if (config.pairs.length === 0) throw new Error("the configuration has no validator keys");
  const signing = await openSigning(config, readGenesis(config.genesis));
  await action(signing);
  for (const { key, trusted, retired } of signing.own) {
    report(`${key} is ${trusted ? "trusted" : "not trusted"}${retired ? ", and retired" : ""}`);
  }
  await signing.close();
}

/** S10 */
export async function trustLogs(config: Config, logs: SigningFolder): Promise<void> {
  if (logs.own.every(({ retired }) => retired)) {
    throw new Error(
      "every key here was exported, and signs nothing. If no other node has them, " +
        "run history export, and then history import of that file",
    );
  }
  const number = isPresent(join(config.data, "chain")) ? await highestStored(config) : 0;
  for (const log of number > 0 ? logs.own : []) log.raiseTerm(termAbove(number));
  await logs.setTrust(true);
}

async function highestStored(config: Config): Promise<number> {
  const store = await openStore(config);
  const rounds = await openRounds(config, store);
  const blocks = [...new Records(store).load().blocks, ...(rounds?.loaded?.blocks ?? [])];
  await Promise.all([rounds?.close(), store.database.close()]);
  return blocks.reduce((most, { header }) => Math.max(most, header.number), store.finalized.number);
}

/** R5.2 */
export async function moveAccepted(config: Config, verb: "export" | "import", file: string) {
  const journal = await (verb === "export" ? openToExport : openToImport)(config);
  const count =
    verb === "export"
      ? await exportAccepted(journal, file, (await readIdentity(identityFile(config.data)))?.key)
      : await importAccepted(journal, file);
  await journal.close();
  report(`${verb}ed ${count} accepted transactions`);
}

/** No Kestrel would ever read what Ordo saved beside its `transactions`. */
async function openToImport(config: Config): Promise<Journal> {
  if (isPresent(join(config.data, "transactions")) && !isPresent(identityFile(config.data))) {
    throw new Error(`${config.data} is a Kestrel's data folder. Use kestrel accepted import`);
  }
  return openAccepted(config);
}

/** An export says that this is all that was accepted, which a new or an old folder cannot know. */
async function openToExport(config: Config): Promise<Journal> {
  const has = (name: string) => isPresent(join(config.data, name));
  const isUsed = hasJournal(join(config.data, "accepted")) || has("accepted/CURRENT");
  const journal = isUsed && (await openAccepted(config));
  const hasRun = has("chain") && isPresent(identityFile(config.data));
  if (!journal || (!hasRun && journal.keys("").length === 0)) {
    throw new Error(
      `no node has saved accepted transactions in ${config.data}. Is it the right folder?`,
    );
  }
  const genesis = readGenesis(config.genesis).hash;
  const { key = UNKNOWN } = (await readIdentity(identityFile(config.data))) ?? {};
  const path = newerList(listPath(config, genesis, key), { genesis, data: config.data }, journal);
  if (path) {
    throw new Error(
      `${config.data} is older than ${path}. Run the node until it has its keepers' copies, ` +
        `or delete that list to do without them`,
    );
  }
  return journal;
}

/** S12 */
export async function skipRounds(config: Config, text: string, giveUpAbove?: string) {
  const round = /^[1-9]\d*$/.test(text) ? Number(text) : Infinity;
  if (round >= 2 ** 47) throw new Error("--round must be a whole number from 1 to below 2^47");
  const store = await openStore(config);
  const rounds = await openRounds(config, store);
  if (!rounds) throw new Error("the configuration has no validator keys");
  const signing = config.pairs.length > 0 ? await openSigning(config, store.genesis) : undefined;
  await signing?.close();
  const records = new Records(store);
  const chain = records.load();
  const { finalized, set } = chain;
  const hasDiverged = !!records.divergence;
  const kept = { chain, hasDiverged, saved: rounds.loaded, logs: signing?.own ?? [] };
  const known = knownRound(kept);
  const margin = marginAt(new Time(config).wall, new Slots(store.params), kept);
  if (round < known + margin) {
    throw new Error(
      `the chain or the logs show round ${known}: agree on one that is at least ${margin} ` +
        `above the highest that any node names. That margin grows with time, so leave room`,
    );
  }
  if (giveUpAbove !== undefined && giveUpAbove !== `${finalized.number}`) {
    throw new Error(
      `--give-up-above must be ${finalized.number}, this node's last finalized block`,
    );
  }
  const sign = giveUpAbove === undefined && signOfFinality(kept);
  if (sign) {
    throw new Error(
      `a block above #${finalized.number} may be final, since ${sign}. Start the node, so that it ` +
        `fetches that block. Only if nobody has it, add --give-up-above ${finalized.number}`,
    );
  }
  await rounds.skipTo({ setId: set.id, round }, toSave(chain));
  await Promise.all([rounds.close(), store.database.close()]);
  report(
    `the next start enters round ${round} of set ${set.id}, from ${describe(store.finalized)}`,
  );
}
