// Runs the model over every block, forks included, and asks it each question that a node was asked.

import { type Block, type Chain, label } from "./chain.js";
import { groupBy } from "./collections.js";
import type { Genesis } from "./formats.js";
import type { History } from "./history.js";
import type { Audit } from "./ledger/audit.js";
import { model, type Modelled, type Notes, programVersion } from "./ledger/model.js";
import { Key } from "./ledger/state.js";
import { Trie } from "./ledger/trie.js";
import { type Lookup, lookUp } from "./queries.js";
import { compact, type Hex } from "./scale.js";

export interface Verdict {
  kind: Modelled["kind"];
  /** Why it is invalid or unknown. */
  reason?: string;
  /** The block that made it so: itself or an ancestor. */
  origin?: Block;
  inadmissible?: boolean;
  /** Whether the model computed its state root. */
  exact?: boolean;
  /** The version of the program in its state, which runs its children. */
  version?: number;
  /** Whether an upgrade was scheduled in this block or an ancestor. */
  sawUpgrade?: boolean;
  /** Whether the price is above its base. */
  isDear?: boolean;
  /** What the model noted while it ran this block. */
  notes?: Notes;
  /** What its recorded events showed. An invalid block's descendants have that block's. */
  audit?: Audit;
}

/** What the model made of one block, given its parent's state. */
export interface Outcome extends Omit<Verdict, "origin"> {
  /** To the lookups at that block, if it is valid. */
  answers?: (string | undefined)[];
}

/** Whether it takes the model to judge it, if its parent is valid. */
export function isModelled(history: History, block: Block): boolean {
  return reasonAgainst(history, block) === undefined;
}

/** All of the model's work, in this process. */
export function judgeAll(history: History): Map<Hex, Outcome> {
  const { genesis, root, blocks } = history.chain;
  const lookupsAt = (hash: Hex) => history.lookupsAt(hash);
  const start = { hash: root.hash, state: firstState(genesis) };
  const modelled = [...blocks.values()].filter((one) => one.parent && isModelled(history, one));
  return new Map([
    [root.hash, judgeFirst(genesis, start.state, lookupsAt(root.hash))],
    ...judgeFrom(start, modelled, (block) => block, root.hash, lookupsAt),
  ]);
}

export function firstState({ pairs }: Genesis): Trie {
  return pairs.reduce((trie, [key, value]) => trie.with(key, value), new Trie());
}

export function judgeFirst({ header }: Genesis, trie: Trie, lookups: Lookup[]): Outcome {
  if (trie.root() !== header.stateRoot) throw new Error("genesis.bin does not give its own root");
  return outcomeOf({ kind: "valid", trie, exact: true }, lookups);
}

/** Of those of the blocks that valid ones link to the start. */
export function judgeFrom<Kept extends Pick<Block, "hash" | "parentHash">>(
  start: { hash: Hex; state: Trie },
  blocks: Kept[],
  open: (kept: Kept) => Block,
  genesisHash: Hex,
  lookupsAt: (block: Hex) => Lookup[],
): Map<Hex, Outcome> {
  const children = groupBy(blocks, ({ parentHash }) => parentHash);
  const outcomes = new Map<Hex, Outcome>();
  // A state lives only as long as a block that is waiting for it.
  const pending = [start];
  for (let parent; (parent = pending.pop());) {
    for (const block of children.get(parent.hash) ?? []) {
      const result = model(open(block), parent.state, genesisHash);
      outcomes.set(block.hash, outcomeOf(result, lookupsAt(block.hash)));
      if (result.kind === "valid") pending.push({ hash: block.hash, state: result.trie });
    }
  }
  return outcomes;
}

/** Gives every block a verdict, and fills in each query's `expected`. */
export function verdictsFrom(history: History, outcomes: Map<Hex, Outcome>): Map<Block, Verdict> {
  const { chain } = history;
  const children = groupBy(chain.blocks.values(), (block) => block.parent);
  const verdicts = new Map<Block, Verdict>();
  for (let pending = [chain.root], block; (block = pending.pop());) {
    const inherited = block.parent && verdicts.get(block.parent)!;
    const reason = block.parent && reasonAgainst(history, block);
    if (inherited && (inherited.kind === "invalid" || (inherited.kind === "unknown" && !reason))) {
      verdicts.set(block, inherited);
    } else if (reason) {
      verdicts.set(block, { kind: "invalid", reason, origin: block });
    } else {
      const { answers, ...verdict } = outcomes.get(block.hash)!;
      const sawUpgrade = inherited?.sawUpgrade || verdict.sawUpgrade;
      verdicts.set(block, answers ? { ...verdict, sawUpgrade } : { ...verdict, origin: block });
      history.queriesAt(block.hash).forEach((query, at) => (query.expected = answers?.[at]));
    }
    pending.push(...(children.get(block) ?? []));
  }
  return verdicts;
}

export function describeVerdict({ origin, reason }: Verdict): string {
  return `block ${label(origin!)}: ${reason}`;
}

/** Spec B3 and the `limits` of X3. */
export function brokenRule({ genesis }: Chain, block: Block): string | undefined {
  const body = block.body ?? [];
  const size = body.reduce((sum, { bytes }) => sum + bytes.length, compact(body.length).length);
  if (block.number !== block.parent!.number + 1) return "its number does not follow its parent's";
  if (block.slot <= block.parent!.slot) return "its slot is not after its parent's";
  if (block.parent!.seed && !block.seed) return "it has no seed, and its parent has";
  if (block.seed && block.seed.genesisHash !== genesis.header.hash)
    return "its seed names another chain";
  if (!block.author) return "it is not sealed by the scheduled author";
  if (body.length > genesis.maxTransactions) return `it has ${body.length} transactions`;
  return size > genesis.maxBodyBytes ? `its body has ${size} bytes` : undefined;
}

function reasonAgainst({ chain, rejected }: History, block: Block): string | undefined {
  return brokenRule(chain, block) ?? rejected.get(block.hash);
}

function outcomeOf(result: Modelled, lookups: Lookup[]): Outcome {
  if (result.kind !== "valid") return result;
  const { trie, exact, notes, audit } = result;
  return {
    kind: "valid",
    exact,
    version: programVersion(trie),
    sawUpgrade: trie.get(Key.At) !== undefined,
    isDear: trie.get(Key.Multiplier) !== undefined,
    notes,
    audit,
    answers: lookups.map((lookup) => lookUp(lookup, trie, exact)),
  };
}
