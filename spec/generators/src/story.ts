/**
 * Writes a script (C5) step by step, with what each step must lead to. It runs no node: the story's
 * author states every outcome. A step must sign nothing unless its outcome says otherwise.
 */

import { createHash } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { KeyPair } from "./crypto.js";
import { announcement, compact, FAST, FULL_PRESET, H, header, join, paramsItem } from "./vector.js";
import {
  echo,
  filled,
  preDigest,
  range,
  seal,
  seedItem,
  toHex,
  uint,
  vec,
  type Params,
  type Part,
  type Vector,
} from "./vector.js";

export const SLOT = FULL_PRESET.slot_millis;
export const T = SLOT / 6;
export const SKEW = 1000;
export const [PREVOTE, PRECOMMIT, PROPOSAL] = [0, 1, 2];
export const [PASSED_PREVOTE, PASSED_PRECOMMIT] = [3, 4];
export const [UNTRUSTED, TRUSTED, VOTING] = [0, 1, 2];

/** The challenge of a story's first process, and of every later one. */
export const [FIRST, SECOND] = ["first", "second"].map((label) => H(label).subarray(0, 16));

/** The term of a key that has never been admitted. */
export const NO_TERM = filled(16);

/** Members are numbered, and the first set is 0 to n-1. */
const seedOf = (member: number) => H("member", uint(member, 2));
const pairs: KeyPair[] = [];
const pairOf = (member: number) => (pairs[member] ??= new KeyPair(seedOf(member)));
const keyOf = (member: number) => pairOf(member).key;

export const byKey = (members: number[]) => members.toSorted((a, b) => keyOf(a).compare(keyOf(b)));
export const timeOf = (slot: number, millis = 0) =>
  FULL_PRESET.genesis_millis + slot * SLOT + millis;

export interface Named {
  hash: Buffer;
  number: number;
}

export interface Block extends Named {
  bytes: Buffer;
  root: Buffer;
  /** Who authors its children. */
  set: number[];
  seed?: Buffer;
}

export const unknown = (label: string, number = 1): Named => ({ hash: H(label), number });

type Signed = { vote: Buffer } | { heartbeat: Buffer } | { header: Buffer };

export interface Outcome {
  head?: Block;
  finalized?: Block;
  /** Counted from the first set. */
  set?: number;
  round?: number;
  caught_up?: boolean;
  diverged?: boolean;
  voting?: number[];
  admitted?: number[];
  claims?: Buffer[];
  signed?: Signed[];
}

export interface Log {
  trusted?: boolean;
  lastSlot?: number;
  slots?: number[];
  floor?: number;
  /** By default the greatest, so that the key draws no claim. */
  term?: Buffer;
  claims?: Buffer[];
  votes?: [kind: number, round: number, target: Named, set?: number][];
}

interface Opening {
  own?: number[];
  /** By default just before genesis, and then as a launch, so that every key votes at once (S2). */
  now?: number;
  launch?: boolean;
  /** A launch admits the keys, unless this is false: most stories are not about claims (C5). */
  admitted?: boolean;
  /** For every own key. By default trusted, and with its slots used up, so that it never authors. */
  log?: Log | null;
  autoResume?: boolean;
  lock?: number;
  /** Its block, its set counted from the first, and its `SLOT`. */
  checkpoint?: [block: Named, set: number, slot: number | "never"];
}

/** By default that of a voting key at the first position, with genesis as its head. */
interface Beat {
  head?: Named;
  round?: number;
  set?: number;
  challenge?: Buffer;
  standing?: number;
  genesis?: Buffer;
  /** The list of the roll that it names. */
  roll?: Buffer[];
}

const inOrder = (values: Buffer[]) => vec(values.toSorted(Buffer.compare));

/** N12 */
export const foldOf = (values: Buffer[]) => H(inOrder(values)).subarray(0, 16);

/** A launch whose keys cannot vote in round 1, so that all they sign is blocks. */
export const authorOnly = (...own: number[]) => ({ own, log: { floor: 1, lastSlot: 0 } });
/** A log that allows only later slots. */
export const sealedIn = (slot: number): Log => ({ lastSlot: slot - 1, slots: [slot] });
/** A launch once slot 0 has started: its keys are silent, but they need not wait to seal (S5). */
export const lateLaunch = (own: number[], now: number, log: Log) => ({
  own,
  now,
  log,
  launch: true,
});
export const authored = (block: Block) => ({ head: block, signed: [{ header: block.bytes }] });

/** A signature with another nonce than RFC 8032's, which is as valid. */
function signOtherwise(member: number, message: Buffer): Buffer {
  const { BASE, Fn } = ed25519.Point;
  const scalarOf = (...parts: Part[]) => {
    const digest = createHash("sha512").update(join(parts)).digest();
    return Fn.create(BigInt(toHex(digest.reverse())));
  };
  const nonce = scalarOf("another nonce", message);
  const R = BASE.multiply(nonce).toBytes();
  const secret = ed25519.utils.getExtendedPublicKey(seedOf(member)).scalar;
  return join(R, Fn.toBytes(Fn.create(nonce + scalarOf(R, keyOf(member), message) * secret)));
}

interface Oddities {
  /** Makes another seal for the same block. */
  isResealed?: boolean;
  echo?: Buffer[];
  rank?: number;
  announce?: number[];
  /** Makes another block for the same place. */
  salt?: string;
  author?: number;
  number?: number;
  /** Null for none. */
  seed?: Buffer | null;
  seedGenesis?: Buffer;
}

export class Story {
  readonly genesis: Block;
  private readonly firstSetId: number;
  private readonly slotMillis: number;
  private opening: Opening = {};
  private readonly steps: object[] = [];
  private readonly states: object[] = [{ signed: [] }];

  constructor(size = 4, params: Partial<Params & typeof FAST> = {}) {
    const [set, root] = [range(size), H("state")];
    const items = [paramsItem({ ...FULL_PRESET, ...params }), announcement(set.map(keyOf))];
    const bytes = header(Buffer.alloc(32), 0, root, [], items);
    this.genesis = { hash: H(bytes), number: 0, bytes, root, set };
    this.slotMillis = params.slot_millis ?? SLOT;
    this.firstSetId = this.genesis.hash.readUIntLE(0, 6);
  }

  timeOf(slot: number, millis = 0): number {
    return timeOf(0, slot * this.slotMillis + millis);
  }

  /** B2 */
  author(slot: number, rank = 0, set = this.genesis.set, seed = this.genesis.hash): number {
    const left = [...set];
    const drawn = range(rank + 1).map((r) => {
      const x = H(seed, uint(slot, 8), r).readBigUInt64LE();
      return left.splice(Number(x % BigInt(left.length)), 1)[0];
    });
    return drawn[rank];
  }

  /** S7.3 */
  maker(period: number, set = this.genesis.set): number {
    return set[Number(H("tessera/roll", uint(period, 8)).readBigUInt64LE() % BigInt(set.length))];
  }

  /** With no oddities, this is the block that a scripted node would author. */
  child(parent: Block, slot: number, odd: Oddities = {}): Block {
    const { rank = 0, number = parent.number + 1, announce } = odd;
    const root = odd.salt ? H(odd.salt) : parent.root;
    const items = [preDigest(slot, rank)];
    if (odd.echo) items.push(echo(odd.echo.toSorted(Buffer.compare)));
    const { seed = parent.seed, seedGenesis = this.genesis.hash } = odd;
    if (seed) items.push(seedItem(seedGenesis, seed));
    if (announce) items.push(announcement(announce.map(keyOf)));
    const message = join("tessera/seal", H(header(parent.hash, number, root, [], items)));
    const author = odd.author ?? this.author(slot, rank, parent.set, parent.seed);
    const signature = odd.isResealed
      ? signOtherwise(author, message)
      : pairOf(author).sign(message);
    const bytes = header(parent.hash, number, root, [], [...items, seal(signature)]);
    return {
      hash: H(bytes),
      number,
      bytes,
      root,
      set: announce ?? parent.set,
      seed: seed ?? undefined,
    };
  }

  /** A child that echoes the first process's challenge. */
  fresh(parent: Block, slot: number, odd: Oddities = {}): Block {
    return this.child(parent, slot, { echo: [FIRST], ...odd });
  }

  /** A child that echoes that member's claim of the first process. */
  claiming(parent: Block, slot: number, member: number, base: number, odd: Oddities = {}): Block {
    return this.child(parent, slot, { echo: [this.claim(member, base)], ...odd });
  }

  /** The first rank of that slot whose author is none of these members. */
  rankWithout(members: number[], slot: number): number {
    return range(3).find((rank) => !members.includes(this.author(slot, rank)))!;
  }

  /** One block in each slot from `slot` on. */
  chain(parent: Block, slot: number, length: number, odd: Oddities = {}): Block[] {
    return range(length).map((index) => (parent = this.child(parent, slot + index, odd)));
  }

  /** S13, as drawn by the process with that challenge. */
  claim(member: number, base: number, challenge = FIRST, kind = 0): Buffer {
    const secret = H(pairOf(member).sign(join("tessera/claim", this.genesis.hash)));
    const front = join(uint(base, 4), H(challenge).subarray(0, 6));
    return join(front, H(secret, kind, front).subarray(0, 6));
  }

  withdrawal(member: number, base: number, challenge = FIRST): Buffer {
    return this.claim(member, base, challenge, 1);
  }

  /** S7.1, of an admitted key, or else of the process with that challenge. */
  commitment(target: Named, challenge?: Buffer): Buffer {
    const run = challenge ? H(challenge).subarray(0, 6) : Buffer.alloc(6);
    return join(Buffer.alloc(4, 255), run, target.hash.subarray(0, 6));
  }

  cast(kind: number, members: number[], round: number, target: Named, set = 0) {
    const position = join(uint(round, 8), uint(this.firstSetId + set, 8));
    const message = join(kind, target.hash, uint(target.number, 4), position);
    return members.map((it) => ({ vote: join(message, keyOf(it), pairOf(it).sign(message)) }));
  }

  prevotes(members: number[], round: number, target: Named, set = 0) {
    return this.cast(PREVOTE, members, round, target, set);
  }

  precommits(members: number[], round: number, target: Named, set = 0) {
    return this.cast(PRECOMMIT, members, round, target, set);
  }

  /** Both votes of a round. */
  both(...args: Parameters<Story["prevotes"]>) {
    return [...this.prevotes(...args), ...this.precommits(...args)];
  }

  passedPrevotes(members: number[], round: number, target: Named, set = 0) {
    return this.cast(PASSED_PREVOTE, members, round, target, set);
  }

  passedPrecommits(members: number[], round: number, target: Named, set = 0) {
    return this.cast(PASSED_PRECOMMIT, members, round, target, set);
  }

  /** Both passes of a round (S8.1). */
  passes(...args: Parameters<Story["prevotes"]>) {
    return [...this.passedPrevotes(...args), ...this.passedPrecommits(...args)];
  }

  /** The heartbeats of silent keys in the first process. */
  asks(members: number[], slot: number, beat: Beat = {}) {
    return this.beats(members, slot, { challenge: FIRST, standing: TRUSTED, ...beat });
  }

  beats(members: number[], slot: number, beat: Beat = {}) {
    const { head = this.genesis, round = 1, set = 0, genesis = this.genesis.hash } = beat;
    const { challenge = Buffer.alloc(16), standing = VOTING } = beat;
    const position = join(uint(this.firstSetId + set, 8), uint(round, 8));
    const named = beat.roll ? join(head.hash.subarray(0, 16), foldOf(beat.roll)) : head.hash;
    const fields = join(position, uint(slot, 8), named, challenge, standing);
    const message = join("tessera/beat", genesis, fields);
    return members.map((it) => ({ heartbeat: join(fields, keyOf(it), pairOf(it).sign(message)) }));
  }

  word(member: number, slot: number, able: boolean, genesis = this.genesis.hash): Buffer {
    const fields = join(uint(slot, 8), able ? 1 : 0);
    return join(fields, keyOf(member), pairOf(member).sign(join("tessera/word", genesis, fields)));
  }

  justification(round: number, target: Named, votes: { vote: Buffer }[], ancestry: Block[] = []) {
    const precommits = votes.map(({ vote }) => {
      return join(vote.subarray(1, 37), vote.subarray(85), vote.subarray(53, 85));
    });
    const headers = join(compact(ancestry.length), ...ancestry.map(({ bytes }) => bytes));
    return join(uint(round, 8), target.hash, uint(target.number, 4), vec(precommits), headers);
  }

  start(opening: Opening, outcome: Outcome = {}): this {
    this.opening = opening;
    this.states[0] = this.state(outcome);
    return this;
  }

  tick(slot: number, millis = 0, outcome?: Outcome): this {
    return this.step({ tick: this.timeOf(slot, millis) }, outcome);
  }

  jump(slot: number, millis = 0, outcome?: Outcome): this {
    return this.step({ jump: this.timeOf(slot, millis) }, outcome);
  }

  give(block: Block, status: string, outcome?: Outcome): this {
    return this.step({ block: block.bytes, status }, outcome);
  }

  /** Gives blocks that lead to nothing being signed. */
  valid(...blocks: Block[]): this {
    for (const block of blocks) this.give(block, "valid");
    return this;
  }

  votes(votes: { vote: Buffer }[], outcome?: Outcome): this {
    return this.step({ votes: votes.map(({ vote }) => vote) }, outcome);
  }

  heartbeats(beats: { heartbeat: Buffer }[], outcome?: Outcome): this {
    return this.step({ heartbeats: beats.map(({ heartbeat }) => heartbeat) }, outcome);
  }

  words(words: Buffer[]): this {
    return this.step({ words });
  }

  /** By default it is the maker's, in a chain whose periods are its slots. */
  roll(slot: number, values: Buffer[], outcome?: Outcome, made?: { heartbeat: Buffer }): this {
    const { heartbeat } = made ?? this.beats([this.maker(slot)], slot, { roll: values })[0];
    return this.step({ roll: join(heartbeat, inOrder(values)) }, outcome);
  }

  justify(justification: Buffer, outcome?: Outcome): this {
    return this.step({ justification }, outcome);
  }

  /** Gives a plain justification by members 1 to 3. */
  finalize(block: Block, round: number, outcome?: Outcome): this {
    const precommits = this.precommits([1, 2, 3], round, block);
    return this.justify(this.justification(round, block, precommits), outcome);
  }

  restart(now: number, disk: { chain?: "empty"; log?: Log | null }, outcome?: Outcome): this {
    const logs = disk.log === undefined ? undefined : this.logs(disk.log);
    return this.step({ restart: now, challenge: SECOND, chain: disk.chain, logs }, outcome);
  }

  step(step: object, outcome: Outcome = {}): this {
    this.steps.push(step);
    this.states.push(this.state(outcome));
    return this;
  }

  private state({ head, finalized, set, signed = [], ...outcome }: Outcome) {
    const { voting, admitted, ...rest } = outcome;
    return {
      head: head?.hash,
      finalized: finalized?.hash,
      set: set === undefined ? undefined : this.firstSetId + set,
      voting: voting && byKey(voting).map(keyOf),
      admitted: admitted && byKey(admitted).map(keyOf),
      ...rest,
      signed,
    };
  }

  private logs(log: Log | null) {
    if (!log) return [];
    const set = this.firstSetId;
    return (this.opening.own ?? []).map((member) => ({
      key: keyOf(member),
      trusted: log.trusted ?? true,
      retired: false,
      last_slot: log.lastSlot ?? 1_000_000,
      slots: log.slots,
      term: log.term ?? filled(16, 255),
      claims: log.claims,
      floor: log.floor ? { set, round: log.floor } : { set: 0, round: 0 },
      votes: (log.votes ?? []).map(([kind, round, { hash, number }, later = 0]) => {
        return { set: set + later, round, kind, hash: toHex(hash), number };
      }),
    }));
  }

  told(name: string): Vector {
    const { own = [], now = timeOf(0, -1), log = {}, autoResume } = this.opening;
    const { launch = this.opening.now === undefined } = this.opening;
    const node = { seeds: own.map(seedOf), logs: this.logs(log), auto_resume: autoResume, now };
    const [block, set = 0, slot] = this.opening.checkpoint ?? [];
    const request = {
      op: "script",
      genesis: this.genesis.bytes,
      ...node,
      launch,
      admitted: (launch && now < timeOf(0) && (this.opening.admitted ?? true)) || undefined,
      lock: this.opening.lock,
      checkpoint: block && `${this.firstSetId + set}:${toHex(block.hash)}:${slot}`,
      challenge: FIRST,
      steps: this.steps,
    };
    return { name, request, expect: { states: this.states } };
  }
}

/** Each story gets a fresh set of four, its genesis, and blocks in slots 1 to 3 on top of that. */
export type Stories = Record<string, (s: Story, genesis: Block, ...chain: Block[]) => Story>;

/** The story gets fresh blocks in slots 1 to 3, so that a move of F to one can be followed (S13.2). */
export function onFreshChain(write: Stories[string]): Stories[string] {
  return (s, genesis) => write(s, genesis, ...s.chain(genesis, 1, 3, { echo: [FIRST] }));
}

export function* tell(stories: Stories): Iterable<Vector> {
  for (const [name, write] of Object.entries(stories)) {
    const s = new Story();
    yield write(s, s.genesis, ...s.chain(s.genesis, 1, 3)).told(name);
  }
}
