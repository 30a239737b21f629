// Headers (spec E4), and what seals and votes sign (E6, E8).

import { blake256 } from "../../history/crypto.js";
import { compact, concat, Cursor, hex, type Hex, uint, vec } from "../../history/scale.js";

export interface Header {
  hash: Hex;
  parent: Hex;
  number: number;
  root: Hex;
  bodyRoot: Hex;
  slot: number;
  /** The next set, if this block announces one. */
  set?: Hex[];
  seal?: Buffer;
  /** What the seal signs. */
  sealed: Buffer;
  encoded: Buffer;
}

export interface Vote {
  set: number;
  round: number;
  kind: number;
  target: Hex;
  number: number;
}

const UPGRADE_MARK = uint(1, 8);

export const PRECOMMIT = 1;
const PASSED_PREVOTE = 3;

/** A seal, which has a slot, or else a vote. */
export type Signed = Partial<Vote> & { target: Hex; slot?: number };

export function isPass({ kind = 0 }: Signed): boolean {
  return kind >= PASSED_PREVOTE;
}

/** A key may sign one thing in each. A pass takes the place of the vote of its stage (spec E8). */
export function placeOf(signed: Signed): string {
  const { slot, set, round, kind } = signed;
  if (slot) return `slot ${slot}`;
  return `set ${set}, round ${round}, stage ${isPass(signed) ? kind! - PASSED_PREVOTE : kind}`;
}

/** Tells apart what was signed in one place. */
export function choiceOf(signed: Signed): string {
  return `${isPass(signed) ? "a pass for " : ""}${signed.target}`;
}

export function readHeader(cursor: Cursor): Header {
  const start = cursor.at;
  const fields = {
    parent: cursor.hash(),
    number: cursor.count(),
    root: cursor.hash(),
    bodyRoot: cursor.hash(),
  };
  const front = cursor.since(start);
  const digest: Pick<Header, "slot" | "set" | "seal"> = { slot: 0 };
  const unsealedItems: Buffer[] = [];
  cursor.vec(() => {
    const from = cursor.at;
    if (cursor.skip(UPGRADE_MARK)) return void unsealedItems.push(UPGRADE_MARK);
    const name = `${cursor.number(1)}${cursor.take(4)}`;
    const data = cursor.bytes();
    if (name === "6TSRA") digest.slot = new Cursor(data).number(8);
    if (name === "4FRNK") digest.set = readSet(new Cursor(data));
    if (name === "5TSRA") digest.seal = data;
    else unsealedItems.push(cursor.since(from));
  });
  const encoded = cursor.since(start);
  const sealed = concat(Buffer.from("tessera/seal"), blake256(concat(front, vec(unsealedItems))));
  return { ...fields, ...digest, sealed, encoded, hash: hex(blake256(encoded)) };
}

function readSet(cursor: Cursor): Hex[] {
  cursor.take(1);
  return cursor.vec(() => {
    const [key, _weight] = [cursor.hash(), cursor.take(8)];
    return key;
  });
}

export function decodeHeader(encoded: Buffer): Header {
  return readHeader(new Cursor(encoded));
}

/** From the form that RPC gives (spec R1). */
export function encodeHeader(json: any): Buffer {
  const { parentHash, number, stateRoot, extrinsicsRoot, digest } = json;
  const front = concat(parentHash, compact(Number(number)), stateRoot, extrinsicsRoot);
  return concat(front, compact(digest.logs.length), ...digest.logs);
}

export function voteMessage({ kind, target, number, round, set }: Vote): Buffer {
  return concat(uint(1, kind), target, uint(4, number), uint(8, round), uint(8, set));
}
