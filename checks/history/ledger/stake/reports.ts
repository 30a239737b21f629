// Presence and offences (spec X12), as runtime/STAKE.md describes them.

import { blake256, hasSmallOrder, isSigned } from "../../crypto.js";
import {
  isGenuine,
  readRoots,
  readVote,
  SEAL,
  sealMessage,
  SEED,
  SLOT,
  UPGRADE_MARK,
  type Vote,
} from "../../formats.js";
import { compact, concat, Cursor, hex, type Hex, uint } from "../../scale.js";
import { Key } from "../state.js";
import { NO_KEY, SERVING, type Stake, type VotingKey } from "./records.js";

const REPORT = Buffer.of(0x04, 0x08);
const MAX_ITEMS = 8;

type Presence = { kind: "presence"; key: Hex; number: number; signature: Buffer };
type Offence =
  | { kind: "votes"; key: Hex; votes: { vote: Vote; header: Buffer }[] }
  | { kind: "seals"; key: Hex; headers: Buffer[] };
export type Report = Presence | Offence;

export function readReport(cursor: Cursor): Report {
  cursor.count();
  cursor.require(cursor.skip(REPORT));
  const tag = cursor.number(1);
  if (tag === 0) {
    return {
      kind: "presence",
      key: cursor.hash(),
      number: cursor.number(4),
      signature: cursor.take(64),
    };
  }
  if (tag === 1) {
    const votes = [0, 1].map(() => ({ vote: readVote(cursor), header: cursor.bytes() }));
    return { kind: "votes", key: votes[0].vote.key, votes };
  }
  cursor.require(tag === 2);
  return { kind: "seals", key: cursor.hash(), headers: [cursor.bytes(), cursor.bytes()] };
}

/** Gives the reason for a refusal, or else does what the report calls for. */
export function applyReport(stake: Stake, report: Report): string | void {
  const key = stake.key(report.key);
  if (!key) return "stale";
  if (hasSmallOrder(key.id)) return "signature";
  if (report.kind === "presence") return notePresence(stake, key, report);
  if (stake.now >= key.freeAt || stake.staker(key.owner).incident !== 0) return "stale";
  return showsConflict(report, stake.state.genesisHash) ? eject(stake, key) : "signature";
}

function notePresence(
  stake: Stake,
  key: VotingKey,
  { number, signature }: Presence,
): string | void {
  const { state, period, epoch, roll } = stake;
  const owner = stake.staker(key.owner);
  if (period === 0 || (key.freeAt !== SERVING && !stake.isCandidate(key))) return "stale";
  if (!owner.seated && !stake.queue.hasRoomFor(owner.stake)) return "stale";
  const election = Math.ceil(state.number / epoch) * epoch;
  if (number + roll < election || number <= key.seen) return "stale";
  if (key.seen !== 0 && number < key.seen + Math.floor(epoch / 4)) return "stale";

  const hash = state.blockHash(number);
  const message =
    hash && concat(Buffer.from("tessera/here"), state.genesisHash, uint(4, number), hash);
  if (!message || !isSigned(key.id, message, signature)) return "signature";
  stake.saveKey({ ...key, seen: number });
  if (!owner.seated) stake.queue.join(owner);
}

function showsConflict(offence: Offence, genesisHash: Hex): boolean {
  if (offence.kind === "seals") {
    const [first, second] = offence.headers.map((header) => Cursor.decode(header, readEvidence));
    if (!first || !second || first.slot !== second.slot || first.message.equals(second.message))
      return false;
    return [first, second].every(
      ({ chain, message, signature }) =>
        chain === genesisHash && isSigned(offence.key, message, signature),
    );
  }
  const [first, second] = offence.votes.map(({ vote }) => vote);
  const duty = ({ key, set, round, kind }: Vote) => [key, set, round, kind].join();
  const isSameTarget = first.hash === second.hash && first.number === second.number;
  if (duty(first) !== duty(second) || first.kind > 1 || isSameTarget) return false;
  return offence.votes.every(
    ({ vote, header }) =>
      isGenuine(vote) &&
      hex(blake256(header)) === vote.hash &&
      (vote.hash === genesisHash || Cursor.decode(header, readEvidence)?.chain === genesisHash),
  );
}

/** The program asks less of a header than spec E4 does. */
function readEvidence(cursor: Cursor) {
  readRoots(cursor);
  const roots = cursor.since(0);
  const items = cursor.vec(() => {
    const start = cursor.at;
    const [kind, contents] = cursor.skip(UPGRADE_MARK)
      ? [UPGRADE_MARK, Buffer.alloc(0)]
      : [cursor.take(5), cursor.bytes()];
    return { kind, contents, encoded: cursor.since(start) };
  }, MAX_ITEMS);
  const [claim, seal] = [items[0], items.pop()];
  cursor.require(items.length > 0 && claim.kind.equals(SLOT) && seal!.kind.equals(SEAL));
  const seed = items.findLast(({ kind }) => kind.equals(SEED));
  return {
    slot: new Cursor(claim.contents).big(8),
    chain: seed && new Cursor(seed.contents).hash(),
    message: sealMessage(
      concat(roots, compact(items.length), ...items.map(({ encoded }) => encoded)),
    ),
    signature: new Cursor(seal!.contents).take(64),
  };
}

function eject(stake: Stake, key: VotingKey): void {
  const { state, now, lock } = stake;
  const owner = stake.staker(key.owner);
  const incident =
    state.version < 5 ? joinLast(stake, owner.stake) : stake.count(owner, now).incident;
  state.events.emit("Offended", key.owner, key.id);

  const freeAt = owner.freeAt > now + lock ? owner.freeAt : now + lock;
  stake.saveStaker(stake.settle({ ...owner, key: NO_KEY, freeAt, incident }));
}

/** Before version 5. Gives the incident's id. */
function joinLast(stake: Stake, amount: bigint): number {
  const last = stake.incident(Number(stake.state.uint(Key.LastIncident)));
  const id = last.id + Number(last.id === 0 || stake.now >= last.lastSlot + stake.lock / 2n);
  stake.join(id, amount, stake.now);
  return id;
}
