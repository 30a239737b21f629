// Made-up headers, blocks and justifications.

import { amount, bytes } from "../../attacks/protocol/transactions.js";
import { bodyRoot, firstAuthor } from "../../attacks/protocol/wire.js";
import { blake256 } from "../../history/crypto.js";
import { concat, hex, type Hex, uint, unhex, vec } from "../../history/scale.js";
import { dice, oneOf, options, several } from "./common.js";
import { type Id, MEMBERS, present, real, site, SPARE } from "./scene.js";
import { blockNumber, hash, madeUpHashes, MAX_SLOT, MAX_U32, noise, optional } from "./values.js";
import { recent, round, transaction, validatorKey } from "./values.js";

const REMEMBERED = 3000;
const [CONSENSUS, SEAL, PRE_RUNTIME] = [4, 5, 6];

export const spareKey = site.keys[SPARE];

export interface Block extends Id {
  encoded: Buffer;
  parent?: Buffer;
  body: Buffer[];
}

const made = new Map<Hex, Block>();

/** So that the fuzzer can answer for what it has announced. */
export function madeUpBlock(hash: Buffer | undefined): Block | undefined {
  return hash && made.get(hex(hash));
}

export function block(parent?: Id): Block {
  if (!parent && real.headers.length > 0 && dice.chance(0.2)) {
    const { encoded, hash, number } = dice.pick([...real.headers.slice(-5), real.headers[0]]);
    return { encoded, hash: unhex(hash), number, body: [] };
  }
  parent ??= someParent();
  const number = Math.min(parent.number + 1, MAX_U32);
  const body = several(transaction, 0, 0, 1, 3);
  const encoded = number === 0 ? genesisHeader() : childHeader(parent.hash, number, body);
  const result = { encoded, hash: blake256(encoded), number, parent: parent.hash, body };
  made.set(hex(result.hash), result);
  madeUpHashes.push(result.hash);
  if (madeUpHashes.length > REMEMBERED) made.delete(hex(madeUpHashes.shift()!));
  return result;
}

function someParent(): Id {
  const { head, finalized } = present();
  const any = () => ({ hash: hash(), number: blockNumber() - 1 });
  const unknown = () => ({ hash: dice.bytes(32), number: finalized.number });
  const madeUp = () => madeUpBlock(madeUpHashes.at(-1 - dice.below(5))) ?? any();
  return oneOf<Id>(head, finalized, any, unknown, madeUp);
}

function item(kind: number, name: string, data: Buffer): Buffer {
  return concat(uint(1, kind), Buffer.from(name), bytes(data));
}

function setItem(): Buffer {
  const members = site.keys.map(({ id }) => unhex(id));
  const keys = oneOf(members, [members[SPARE]], () => several(noise(32), 1, 2, 1000));
  const weighted = keys.map((key) => concat(key, uint(8, 1)));
  return item(CONSENSUS, "FRNK", concat(uint(1, 1), vec(weighted), uint(4, 0)));
}

function genesisHeader(): Buffer {
  const clock = concat(uint(8, 5), uint(4, oneOf(60, MAX_U32)));
  const params = concat(clock, uint(1, 6), uint(4, 0), uint(4, 1), Buffer.alloc(32));
  const front = concat(Buffer.alloc(32), amount(0), hash(), bodyRoot([]));
  return concat(front, vec([item(CONSENSUS, "TSRA", params), setItem()]));
}

function childHeader(parent: Buffer, number: number, body: Buffer[]): Buffer {
  const items = [item(PRE_RUNTIME, "TSRA", claim())];
  if (dice.chance(0.2)) {
    const challenges = several(noise(16), 1, 2, 2000).sort(Buffer.compare);
    items.push(item(PRE_RUNTIME, "TSRC", vec(challenges)));
  }
  if (dice.chance(0.1)) items.push(item(PRE_RUNTIME, "TSRD", dice.bytes(64)));
  if (dice.chance(0.1)) {
    items.push(item(CONSENSUS, "TSRS", concat(oneOf(unhex(site.genesis), hash), hash())));
  }
  if (dice.chance(0.2)) items.push(setItem());
  if (dice.chance(0.1)) items.push(uint(1, 8));
  const front = concat(parent, amount(number), hash(), bodyRoot(body.map((it) => blake256(it))));
  const sealed = concat(Buffer.from("tessera/seal"), blake256(concat(front, vec(items))));
  const seal = options.member ? spareKey.sign(sealed) : oneOf(Buffer.alloc(64), noise(64));
  return concat(front, vec([...items, item(SEAL, "TSRA", seal)]));
}

/** A slot and a rank. A member mostly claims a turn that is truly its own. */
function claim(): Buffer {
  const now = present().slot;
  const slot = oneOf(0, 1, now, now + 1, now + 2, now + dice.below(3000), 2 ** 40, MAX_SLOT);
  if (!options.member || dice.chance(0.3)) {
    return concat(uint(8, slot), uint(1, oneOf(0, 0, 0, 1, 3, 4, 5, 6, 255)));
  }
  let turn = Math.min(oneOf(now + 1, now + 1, slot), MAX_SLOT - 200);
  while (firstAuthor(site.genesis, MEMBERS, turn) !== SPARE) turn++;
  return concat(uint(8, turn), uint(1, 0));
}

export function encodeId({ hash, number }: Id): Buffer {
  return concat(hash, uint(4, number));
}

export function blockId(): Buffer {
  const { head, finalized } = present();
  const any = () => ({ hash: hash(), number: blockNumber() });
  const endOfChain = () => chainFrom(block(), 1 + dice.below(30)).at(-1)!;
  return encodeId(oneOf<Id>(any, block, endOfChain, head, finalized));
}

export function chainFrom(parent: Id, length: number): Block[] {
  const chain = [block(parent)];
  while (chain.length < length) chain.push(block(chain.at(-1)));
  return chain;
}

/** Mostly made up, and then mostly for this block. */
export function justification(of: Id): Buffer {
  const madeUp = () => madeUpJustification(oneOf(encodeId(of), blockId));
  return oneOf(() => recent(real.justifications, 5, madeUp), madeUp, madeUp);
}

function madeUpJustification(target: Buffer): Buffer {
  const precommit = (key: Buffer | Hex) => concat(oneOf(target, blockId), dice.bytes(64), key);
  const precommits = oneOf<Buffer[]>(
    () => several(() => precommit(validatorKey()), 0, 1, 3),
    () => (dice.chance(0.3) ? site.keys.map(({ id }) => precommit(id)) : []),
    () => (dice.chance(0.02) ? Array(12_000).fill(concat(target, dice.bytes(96))) : []),
  );
  const ancestry = several(() => block().encoded, 0, 0, 1, 3);
  return concat(round(), target, vec(precommits), vec(ancestry));
}

/** An item of a Blocks message. */
export function withBodyAndJustification(it: Block): Buffer {
  const another = () => several(transaction, 0, 2);
  const huge = () => (dice.chance(0.05) ? Array(65_535).fill(Buffer.of(0)) : []);
  const body = optional(() => vec(oneOf<Buffer[]>(it.body, it.body, another, huge)));
  const proof = optional(() => justification(it));
  return concat(it.encoded, body, proof);
}
