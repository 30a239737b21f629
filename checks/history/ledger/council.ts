// The council's calls.

import { blake256 } from "../crypto.js";
import { Cursor, type Hex, prefixed, uint, unhex } from "../scale.js";
import { Failure } from "./events.js";
import { hasMetadata, hasUnknownMetadata, versionOf } from "./sections.js";
import { Stake } from "./stake/records.js";
import { hashedKey, Key, keyOf, type State } from "./state.js";
import { CHUNK_SIZE, MAX_CHUNKS, type Named, readCouncil } from "./transactions.js";

/** In `Params` (spec X9). */
const END_FUEL_AT = 37;

type CouncilCall = Named<
  "schedule" | "upload" | "scheduleUploaded" | "approve" | "cancel" | "setCouncil"
>;

export function dispatch(state: State, sender: Hex, call: CouncilCall): Failure | void {
  const { threshold, members } = readCouncil(state.read(Key.Council, 5));
  if (!members.includes(sender)) return Failure.NotAuthorized;

  const approvalOf = (member: Hex) => hashedKey(Key.Approvals, member);
  function carries(proposal: Buffer): boolean {
    const hash = blake256(proposal);
    const ayes = members.filter(
      (one) => one === sender || state.trie.get(approvalOf(one))?.equals(hash),
    );
    members.forEach((one) => state.set(approvalOf(one), undefined));
    return ayes.length >= threshold;
  }

  switch (call.name) {
    case "approve":
      state.set(approvalOf(sender), unhex(call.proposal));
      return state.events.emit("Approved", sender, call.proposal);
    case "cancel":
      if (!state.trie.get(Key.At)) return Failure.NotScheduled;
      state.set(Key.NextCode, undefined);
      state.set(Key.At, undefined);
      return state.events.emit("Cancelled");
    case "schedule":
      return carries(call.code) ? schedule(state, call) : Failure.NotAuthorized;
    case "upload":
      return state.set(chunkKey(call.index), prefixed(call.chunk));
    case "scheduleUploaded": {
      if (!canBeEnacted(state, call)) return Failure.TooLarge;
      const code = takeUpload(state, call.length);
      if (!code) return Failure.NotUploaded;
      return carries(code) ? schedule(state, { code, at: call.at }) : Failure.NotAuthorized;
    }
    case "setCouncil":
      return carries(call.encoded) ? setCouncil(state, call.encoded) : Failure.NotAuthorized;
  }
}

/** From version 6 on, a program stores the highest version that the chain has had. */
export function isNewer(state: State, code: Buffer): boolean {
  const highest = state.version >= 6 ? Number(state.uint(Key.HighestVersion)) : 0;
  return versionOf(code) > Math.max(state.version, highest);
}

export function noteVersion(state: State, version: number): void {
  if (state.version >= 6 && state.uint(Key.HighestVersion) < version) {
    state.set(Key.HighestVersion, uint(4, version));
  }
}

function chunkKey(index: number): Hex {
  return keyOf(Key.Chunks, uint(1, index));
}

function canBeEnacted(state: State, { length, at }: Named<"scheduleUploaded">): boolean {
  const { period, epoch } = new Stake(state);
  const election = period > 0 && at % epoch === 0 ? 160e6 : 0;
  const endFuel = state.trie.get(Key.Params)?.readBigUInt64LE(END_FUEL_AT) || 400e6;
  return 32e6 + 64 * length + election <= endFuel;
}

function takeUpload(state: State, length: number): Buffer | undefined {
  const chunks: Buffer[] = [];
  for (let left = length; left > 0; left -= CHUNK_SIZE) {
    const stored = state.trie.get(chunkKey(chunks.length));
    const chunk: Buffer | undefined = stored && new Cursor(stored).bytes(CHUNK_SIZE);
    if (chunk?.length !== Math.min(left, CHUNK_SIZE)) return undefined;
    chunks.push(chunk);
  }
  for (let index = 0; index < MAX_CHUNKS; index++) state.set(chunkKey(index), undefined);
  return Buffer.concat(chunks);
}

function schedule(state: State, { code, at }: { code: Buffer; at: number }): Failure | void {
  if (at - state.number < Math.max(1, Number(state.uint(Key.Notice)))) return Failure.TooEarly;
  if (!isNewer(state, code)) return Failure.NotNewer;
  if (!hasMetadata(code)) return Failure.NoMetadata;
  if (state.version >= 5 && hasUnknownMetadata(code)) return Failure.NoMetadata;
  state.set(Key.NextCode, code);
  state.set(Key.At, uint(4, at));
  state.events.emit("Scheduled", uint(4, at));
}

function setCouncil(state: State, encoded: Buffer): Failure | void {
  const { threshold, members } = readCouncil(new Cursor(encoded));
  const areDistinct = new Set(members).size === members.length;
  if (!areDistinct || threshold < 2 || threshold > members.length) return Failure.BadCouncil;
  state.set(Key.Council, encoded);
  state.events.emit("NewCouncil");
}
