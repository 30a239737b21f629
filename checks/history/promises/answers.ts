// Promises 8, 9, 10, 16, 17 and 19: what nodes said was in the state.

import { descends, label, lineage } from "../chain.js";
import { distinctBy, groupBy } from "../collections.js";
import type { Check, Findings } from "../findings.js";
import type { History } from "../history.js";
import { describeQuery, type Query } from "../queries.js";
import { DENIALS, type LineTypes } from "../record.js";
import { describeVerdict } from "../replay.js";
import { headChanges } from "./heads.js";

const DEEP_REORG_BLOCKS = 50;
/** Spec N11 keeps 256U of blocks. A node may be some blocks ahead of its last recorded notice. */
const SURELY_KEPT_UNITS = 224;
const LAST_BLOCK_VERSION_OFFSET = 40;

function holdToModel(history: History, findings: Findings, query: Query): void {
  if (query.answer === undefined) return;
  const verdict = history.verdictAt(query.at);
  if (verdict?.kind === "invalid") {
    findings.expect(false, () => `${describeQuery(query)}, despite ${describeVerdict(verdict)}`);
  } else if (query.expected === undefined) {
    findings.count("answers that the model could not judge");
  } else {
    findings.expect(
      query.answer === query.expected,
      () => `${describeQuery(query)}; the model has ${query.expected}`,
    );
  }
}

/** A node may not deny a recent block that it had itself reported finalized before `since`. */
function holdToRetention(history: History, findings: Findings, query: Query, since: number): void {
  const { node, sent, t, at, error } = query;
  if (!DENIALS.includes(error!) || !history.timeline.isSound(node, sent, t)) return;
  const { number } = history.chain.get(at)!;
  const { lowest, highest } = history.finalizedBefore(node, since);
  const reached = history.timeline.isUndisturbed(node, sent, t)
    ? history.finalizedBefore(node, t).highest
    : history.finalizedAtMost(node, t);
  const oldestKept = Math.max(
    lowest,
    query.isAboutBody ? 0 : reached - history.chain.blocksIn(SURELY_KEPT_UNITS),
  );
  if (number >= oldestKept && number <= highest) findings.violation(describeQuery(query));
}

function holdToFinalChain(
  history: History,
  findings: Findings,
  line: LineTypes["block_hash"],
  since: number,
) {
  const { node, t, number, hash } = line;
  const { lowest, highest } = history.finalizedBefore(node, since);
  // A node that joined without history has no hash for the blocks before that.
  if (number > highest || (!hash && number < lowest)) return;
  findings.expect(
    hash === history.finalChain[number]?.hash,
    () => `${node} at ${t} named ${hash} for the finalized height ${number}`,
  );
}

/** A denial names no hash. */
function blockHashes(history: History): LineTypes["block_hash"][] {
  const denials = history.lines.error
    .filter(({ method, code }) => method === "chain_getBlockHash" && DENIALS.includes(code))
    .filter(({ node, sent, t }) => history.timeline.isSound(node, sent, t))
    .map((line) => ({ ...line, number: Number(line.params?.[0] ?? Infinity) }));
  return history.honest([...history.lines.block_hash, ...denials]);
}

export const stateSurvives: Check = {
  name: "state-survives",
  unit: "answers after a restart about what the node had finalized before it",
  run(history, findings) {
    const startOf = (node: string, t: number) => history.timeline.at(node, t)!.start;
    for (const query of history.queries.filter(({ at }) => history.isFinal(at))) {
      const start = startOf(query.node, query.t);
      if (history.chain.get(query.at)!.number > history.finalizedBefore(query.node, start).highest)
        continue;
      holdToModel(history, findings, query);
      holdToRetention(history, findings, query, start);
    }
    for (const line of blockHashes(history)) {
      holdToFinalChain(history, findings, line, startOf(line.node, line.t));
    }
  },
};

export const finalizedReadsNeverChange: Check = {
  name: "finalized-reads-never-change",
  unit: "repeated questions about a finalized block",
  run(history, findings) {
    const queries = history.queries.filter(({ at }) => history.isFinal(at));
    const answered = queries.filter(({ answer }) => answer !== undefined);
    for (const [first, ...later] of groupBy(
      answered,
      ({ at, question }) => at + question,
    ).values()) {
      for (const query of later) {
        findings.expect(
          query.answer === first.answer,
          () => `${describeQuery(query)}, but ${describeQuery(first)}`,
        );
      }
    }
    queries.forEach((query) => holdToRetention(history, findings, query, query.sent));
    for (const line of blockHashes(history)) {
      holdToFinalChain(history, findings, line, line.sent);
    }
  },
};

export const bestReads: Check = {
  name: "best-reads",
  unit: "heads, and answers about blocks that the node had not finalized",
  run(history, findings) {
    for (const query of history.queries) {
      const number = history.chain.get(query.at)?.number ?? Infinity;
      const onFork = !history.isFinal(query.at);
      if (onFork || number > history.finalizedBefore(query.node, query.sent).highest) {
        holdToModel(history, findings, query);
      }
      if (onFork) findings.count("about blocks never finalized");
    }
    for (const { node, sent, at } of history
      .honest(history.lines.read)
      .filter(({ head }) => head)) {
      const block = history.chain.get(at);
      if (block && block.number < history.finalizedBefore(node, sent).highest) {
        findings.violation(
          `${node} took ${label(block)} for its head at ${sent}, below its finalized block`,
        );
      }
    }
    for (const head of distinctBy(history.heads, ({ hash }) => hash)) {
      const verdict = history.verdictAt(head.hash);
      if (!verdict || verdict.kind === "unknown") continue;
      findings.expect(
        verdict.kind === "valid",
        () => `${head.node} made ${label(head)} its head, despite ${describeVerdict(verdict)}`,
      );
    }
  },
};

export const upgrade: Check = {
  name: "upgrade",
  unit: "blocks and answers about the program, once an upgrade was scheduled",
  run(history, findings) {
    const { chain, verdicts } = history;
    if (![...verdicts.values()].some(({ sawUpgrade }) => sawUpgrade)) return;

    // Blocks of forks that never had the upgrade count too: an orphaned one must leave no trace.
    const held = new Set([
      ...history.finalChain,
      ...history.heads.flatMap(({ hash }) => chain.get(hash) ?? []),
    ]);
    for (const block of held) {
      const due = block.parent && verdicts.get(block.parent)!.version;
      if (!due || !block.lastBlock) continue;
      const ran = block.lastBlock.readUInt32LE(LAST_BLOCK_VERSION_OFFSET);
      findings.expect(ran === due, () => `${label(block)} ran version ${ran}, and not ${due}`);
      if ((verdicts.get(block)!.version ?? due) === due) continue;
      findings.count(history.isFinal(block.hash) ? "finalized upgrades" : "orphaned upgrades");
    }
    for (const query of history.queries.filter(({ isAboutCode }) => isAboutCode)) {
      holdToModel(history, findings, query);
    }
  },
};

export const exactRollback: Check = {
  name: "exact-rollback",
  unit: `answers by a node after a reorg of ${DEEP_REORG_BLOCKS} blocks or more`,
  run(history, findings) {
    const reorgedAt = new Map<string, number>();
    for (const { node, t, from, to } of headChanges(history)) {
      // A node that lost its database goes back without rolling anything back.
      if (descends(from, to)) continue;
      let depth = 0;
      for (const block of lineage(from)) {
        if (descends(to, block)) break;
        depth++;
      }
      findings.greatest("deepest reorg", depth);
      if (depth >= DEEP_REORG_BLOCKS && !reorgedAt.has(node)) reorgedAt.set(node, t);
    }
    findings.count("nodes", reorgedAt.size);
    for (const query of history.queries) {
      if (query.sent >= (reorgedAt.get(query.node) ?? Infinity))
        holdToModel(history, findings, query);
    }
  },
};

export const rightAnswers: Check = {
  name: "right-answers",
  unit: "finalized roots and answers held against the model",
  run(history, findings) {
    for (const block of history.finalChain.slice(1)) {
      const verdict = history.verdicts.get(block)!;
      if (verdict.kind === "invalid") {
        findings.expect(false, () => `the finalized chain holds ${describeVerdict(verdict)}`);
        break;
      }
      findings.count(verdict.exact ? "roots computed" : "roots not computed");
      if (verdict.exact) findings.evidence++;
      if (verdict.kind === "valid") findings.count("transactions", block.body!.length);
    }
    for (const query of history.queries.filter(({ at }) => history.isFinal(at))) {
      holdToModel(history, findings, query);
    }
  },
};
