/** The op `script` (C5, C6): the node's own state machine, with no disk and no execution. */

import { Challenge, EMPTY_BODY_ROOT, Header, type Hash } from "../core/codec/block.js";
import {
  decode,
  encode,
  fromHex,
  toHex,
  tryDecode,
  type Codec,
  type Hex,
} from "../core/codec/scale.js";
import { Heartbeat, Justification, Roll, Vote, Word } from "../core/codec/votes.js";
import { Consensus, emptyChain, toSave, type Duty } from "../core/consensus/consensus.js";
import type { SavedChain, SavedRounds } from "../core/consensus/consensus.js";
import { parseCheckpoint } from "../core/consensus/expiry.js";
import type { Effect } from "../core/consensus/effects.js";
import { fire } from "../core/consensus/rules.js";
import type { Status } from "../core/consensus/tree-block.js";
import { KeyPair } from "../core/crypto.js";
import { SigningLog, type LogJson } from "../core/signing/log.js";
import { Signer } from "../core/signing/signer.js";

export type Step =
  | { tick: number }
  | { jump: number }
  | { block: Hex; status: Status }
  | { votes: Hex[] }
  | { heartbeats: Hex[] }
  | { words: Hex[] }
  | { roll: Hex }
  | { justification: Hex }
  | { restart: number; challenge: Hex; chain?: "empty"; logs?: LogJson[] };

export interface Script {
  genesis: Hex;
  seeds: Hex[];
  logs?: LogJson[];
  auto_resume?: boolean;
  launch?: boolean;
  admitted?: boolean;
  lock?: number;
  checkpoint?: string;
  challenge: Hex;
  now: number;
  steps: Step[];
}

/** Sees each effect before it is carried out, and the node once no rule applies. */
export type Observer = (node: Consensus, effect?: Effect) => void;

export function runScript(script: Script, observe: Observer = () => {}) {
  const scripted = new ScriptedNode(script, observe);
  return { states: [scripted.settle(), ...script.steps.map((step) => scripted.take(step))] };
}

class ScriptedNode {
  private readonly genesis: Header;
  private node: Consensus;
  private savedRounds?: SavedRounds;
  /** Every block that is final in the chain database. */
  private final = new Set<Hash>();
  private wall = 0;

  constructor(
    private readonly script: Omit<Script, "steps">,
    private readonly observe: Observer,
  ) {
    this.genesis = decode(Header, fromHex(script.genesis));
    if (!this.genesis.params) throw new Error("genesis is not a genesis header");
    this.setWall(script.now);
    const { logs = [], challenge, launch } = script;
    this.node = this.start(emptyChain(this.genesis), logs, challenge, launch === true);
  }

  take(step: Step) {
    if ("tick" in step) this.setWall(step.tick, this.wall);
    if ("jump" in step) this.setWall(step.jump);
    if ("restart" in step) this.setWall(step.restart);
    if (!this.node.diverged) this.apply(step);
    return this.settle();
  }

  private setWall(wall: number, least = 0): void {
    if (!Number.isSafeInteger(wall) || wall < least) throw new Error(`the clock cannot be ${wall}`);
    this.wall = wall;
  }

  private apply(step: Step): void {
    const { node } = this;
    if ("tick" in step || "jump" in step) {
      const { timer, wall } = node.clock;
      node.clock.advance(this.wall, "tick" in step ? timer + this.wall - wall : timer);
    } else if ("block" in step) {
      if (!["header", "whole", "valid", "rejected"].includes(step.status)) {
        throw new Error(`unknown status ${step.status}`);
      }
      for (const header of decodable(Header, [step.block])) node.tree.add(header, step.status);
    } else if ("votes" in step) {
      for (const vote of decodable(Vote, step.votes)) node.takeVote(vote);
    } else if ("heartbeats" in step) {
      for (const beat of decodable(Heartbeat, step.heartbeats)) node.takeHeartbeat(beat);
    } else if ("words" in step) {
      for (const word of decodable(Word, step.words)) node.takeWord(word);
    } else if ("roll" in step) {
      for (const roll of decodable(Roll, [step.roll])) node.takeRoll(roll);
    } else if ("justification" in step) {
      for (const one of decodable(Justification, [step.justification])) node.takeJustification(one);
    } else if ("restart" in step) {
      const isNewMachine = step.chain === "empty" && !!step.logs;
      this.savedRounds = isNewMachine ? undefined : saveRounds(node, this.savedRounds);
      const chain = step.chain === "empty" ? emptyChain(this.genesis) : chainOf(node);
      const logs = step.logs ?? node.signers.map(({ log }) => log.toJSON());
      this.node = this.start(chain, logs, step.challenge);
    } else {
      throw new Error("unknown step");
    }
  }

  private start(chain: SavedChain, logs: LogJson[], challenge: Hex, isLaunch = false): Consensus {
    const installed = new Map(logs.map(SigningLog.fromJSON).map((log) => [log.key, log]));
    const pairs = this.script.seeds.map((seed) => new KeyPair(fromHex(seed)));
    const signers = [...new Map(pairs.map((pair) => [pair.key, pair])).values()].map((pair) => {
      const log = installed.get(pair.key) ?? new SigningLog(pair.key);
      if (this.script.auto_resume === false) log.trusted = false;
      return new Signer(pair, log);
    });
    if (chain.finalized.number === 0) this.final = new Set([this.genesis.hash]);
    const { lock, checkpoint } = this.script;
    const start = {
      wallMillis: this.wall,
      challenge: decode(Challenge, fromHex(challenge)),
      isLaunch,
      isAdmitted: this.script.admitted === true,
      trust: {
        lockOf: () => lock,
        isFinal: (hash: Hash) => this.final.has(hash),
        checkpoint: checkpoint == null ? undefined : parseCheckpoint(checkpoint),
      },
    };
    return new Consensus(this.genesis, chain, signers, start, this.savedRounds);
  }

  settle() {
    const { node } = this;
    const signed: { header?: Hex; vote?: Hex; heartbeat?: Hex }[] = [];
    for (const effect of fire(node)) {
      this.observe(node, effect);
      if (effect.type === "build") effect.duty.built = emptyBlock(effect.duty);
      if (effect.type === "saveFinalized") {
        for (const { header } of effect.block.chain()) this.final.add(header.hash);
      }
      if (effect.type === "sealed") signed.push({ header: toHex(effect.header.bytes) });
      if (effect.type === "voted") signed.push({ vote: toHex(encode(Vote, effect.vote)) });
      if (effect.type === "beat") {
        signed.push({ heartbeat: toHex(encode(Heartbeat, effect.heartbeat)) });
      }
    }
    this.observe(node);
    return {
      head: node.tree.head.header.hash,
      finalized: node.tree.finalized.header.hash,
      set: node.set.id,
      round: node.rounds.current,
      caught_up: node.caughtUp,
      diverged: node.diverged,
      voting: node.signers.filter(({ voting }) => voting).map(({ key }) => key),
      admitted: node.signers.filter(({ admitted }) => admitted).map(({ key }) => key),
      claims: node.claimants.flatMap(({ claim }) => claim ?? []),
      signed,
    };
  }
}

function decodable<T>(codec: Codec<T>, items: Hex[]): T[] {
  return items.flatMap((item) => tryDecode(codec, fromHex(item)) ?? []);
}

function emptyBlock({ parent, slot, rank }: Duty) {
  const { hash: parentHash, number, stateRoot, seed } = parent.header;
  const preamble = { parentHash, number: number + 1, stateRoot, bodyRoot: EMPTY_BODY_ROOT };
  return { ...preamble, slot, rank, seed, announcement: null };
}

/** What C5 lets a restart keep in the chain database. */
function chainOf({ tree, set, justifications }: Consensus): SavedChain {
  const live = [...tree.live.values()].map(({ header, status }) => {
    return { header, status: status === "rejected" ? "whole" : status };
  });
  const dead = [...tree.dead.values()].map((header) => ({ header, status: "header" as const }));
  return { finalized: tree.finalized.header, set, justifications, blocks: [...live, ...dead] };
}

/** C5's one save. Blocks stay until F reaches them, and the rest until the next save (S3.2). */
function saveRounds(node: Consensus, earlier?: SavedRounds): SavedRounds {
  const { tree, rounds, position } = node;
  const { number } = tree.finalized.header;
  const kept = earlier?.blocks.filter(({ header }) => header.number > number) ?? [];
  if (earlier && earlier.number > number) return { ...earlier, blocks: kept };
  const held = chainOf(node).blocks.map((it) => ({ ...it, isWhole: it.status !== "header" }));
  const votes = rounds.held.flatMap((round) => rounds.votes(round));
  return { number, position, votes, justifications: toSave(node), blocks: [...kept, ...held] };
}
