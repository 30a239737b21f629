/**
 * Rewrites what earlier releases stored, once, when its folder is opened. No other file reads an
 * earlier format. Format 1 is that of commit eb5758e0, and format 2 that of 25bae47e.
 */

import { ClassicLevel } from "classic-level";
import { join } from "node:path";
import { Database } from "./chain/database.js";
import { Hash, Transaction } from "./core/codec/block.js";
import {
  bytes,
  EMPTY,
  struct,
  text,
  tryDecode,
  u32,
  u64,
  u8,
  type Decoded,
} from "./core/codec/scale.js";
import { PRECOMMIT, PREVOTE, PROPOSAL } from "./core/codec/votes.js";
import { comparePositions } from "./core/consensus/set.js";
import { ifIntact, isPresent, removeFile } from "./disk.js";
import type { Journal } from "./pool/journal.js";
import { Facts, restored, save } from "./pool/kept.js";
import { report } from "./report.js";
import { SigningLog } from "./core/signing/log.js";
import type { Mirrors } from "./signing/mirrors.js";

/** A mirror of format 1 is no copy of the log. It holds the key's last vote and highest seal. */
type Reach = Decoded<typeof Reach>;
const Reach = struct({ genesis: Hash, setId: u64, round: u64, stage: u8, slot: u64 });
const STAGES = [PROPOSAL, PREVOTE, PRECOMMIT];

function hasReached(log: SigningLog, reach: Reach): boolean {
  const hasVoted = log.votes.some((vote) => {
    return (comparePositions(vote, reach) || STAGES.indexOf(vote.kind) - reach.stage) >= 0;
  });
  return (hasVoted || !log.isAboveFloor(reach)) && !log.allowsSlot(reach.slot);
}

/**
 * Makes a mirror of format 1 a copy of the log that it vouches for (S10). Beside an older log it
 * cannot supply what is missing, so it becomes an untrusted copy whose floors bar that.
 */
export async function migrateMirror(mirrors: Mirrors, log: SigningLog): Promise<void> {
  const reach = tryDecode(Reach, ifIntact("", mirrors.bytes(log.key)) ?? EMPTY);
  if (reach?.genesis !== mirrors.genesis) return;
  // Only an export retires a mirror, since another data folder may have imported the key.
  const copy = SigningLog.fromJSON({ ...log.toJSON(), retired: false });
  if (!hasReached(log, reach)) {
    report(`${mirrors.file(log.key)} shows a vote or a seal that the log of ${log.key} lacks`);
    copy.trusted = false;
    copy.raiseFloor({ setId: reach.setId, round: reach.round });
    copy.recordSlots([], reach.slot);
  }
  await mirrors.write([copy.toJSON()]);
}

/** Format 2 has a list after these, of the transactions that this one replaced. */
const OldKept = struct({
  hash: Hash,
  facts: Facts,
  origin: text,
  room: u8,
  acceptedAt: u32,
  transaction: bytes(),
  replaced: { read: (reader) => reader.take(reader.remaining), write: (rest: Buffer) => rest },
});

/** Oldest first, as those releases exported them. */
function migrateKept(old: Pick<Journal, "read">, keys: string[], journal: Journal): void {
  const isImport = (key: string) => key.startsWith("imported/");
  for (const key of keys.filter(isImport)) save(journal, restored(old.read(Transaction, key)!));
  const ages = keys
    .filter((key) => !isImport(key))
    .map((key) => {
      const { acceptedAt, facts } = old.read(OldKept, key)!;
      return { key, acceptedAt, nonce: facts.nonce };
    });
  for (const { key } of ages.sort((a, b) => a.acceptedAt - b.acceptedAt || a.nonce - b.nonce)) {
    const { hash, facts, origin, room, transaction } = old.read(OldKept, key)!;
    // The hash stood in for a sender that was not known.
    save(journal, { ...restored(transaction, facts.sender === hash ? null : facts), origin, room });
  }
}

/** Format 1 has them in a database in that folder, and format 2 under other keys of the journal. */
export async function migrateAccepted(folder: string, journal: Journal): Promise<void> {
  const prefixes = ["imported/", "kept/"];
  const keys = prefixes.flatMap((prefix) => journal.keys(prefix));
  migrateKept(journal, keys, journal);
  for (const key of keys) journal.delete(key);
  await journal.flush();

  if (!isPresent(join(folder, "CURRENT"))) return;
  const advice = "Delete CURRENT there, and have clients send their open transactions again";
  const database = await Database.open(folder, true, advice);
  migrateKept(
    database,
    (await Promise.all(prefixes.map((it) => database.keys(it)))).flat(),
    journal,
  );
  await Promise.all([journal.flush(), database.close()]);
  await removeFile(join(folder, "CURRENT"));
  await ClassicLevel.destroy(folder);
}
