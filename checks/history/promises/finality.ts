// Promises 1, 2, 3, 7, 14, 20 and 25: what nodes call final, and which head they choose.

import { type Block, descends, label, lineage } from "../chain.js";
import { advances, distinctBy, groupBy, lastBefore } from "../collections.js";
import type { Check } from "../findings.js";
import { brokenRule } from "../replay.js";
import type { History } from "../history.js";
import { subscriptions } from "../subscriptions.js";
import { headChanges } from "./heads.js";

export const agreement: Check = {
  name: "agreement",
  unit: "repeated reports of a finalized height",
  run({ finalities, statuses, chain }, findings) {
    for (const reports of groupBy(finalities, ({ number }) => number).values()) {
      const [first] = reports;
      if ((chain.get(first.hash)?.number ?? first.number) !== first.number) {
        findings.violation(`${first.node} finalized ${label(first)}, which has another number`);
      }
      for (const report of reports.slice(1)) {
        findings.expect(
          report.hash === first.hash,
          () => `${report.node} finalized ${label(report)}, and ${first.node} ${label(first)}`,
        );
      }
    }
    // A notice's hash covers its root, but a status gives the two apart.
    for (const { node, status } of statuses) {
      const root = chain.get(status.finalized.hash)?.stateRoot;
      if (root && root !== status.finalized.stateRoot) {
        findings.violation(
          `${node} gave ${label(status.finalized)} another root than its header's`,
        );
      }
    }
  },
};

export const oneChain: Check = {
  name: "one-chain",
  unit: "blocks finalized or justified",
  run(history, findings) {
    const reported = history.finalities.flatMap(({ hash }) => history.chain.get(hash) ?? []);
    const justified = history.justified().map(({ target }) => target);
    const blocks = [...new Set([...reported, ...justified])].sort((a, b) => b.number - a.number);
    for (const block of blocks.slice(1)) {
      findings.expect(
        descends(blocks[0], block),
        () => `${label(block)} and ${label(blocks[0])} are both final, on different forks`,
      );
    }
  },
};

export const realFinality: Check = {
  name: "real-finality",
  unit: "finalized blocks, and justifications that nodes served",
  run(history, findings) {
    const { chain, timeline } = history;
    const covered = new Set<Block>([chain.root]);
    for (const { target } of history.justified()) {
      // A set's word reaches back only to the block that announced it, which the set before must sign.
      for (const block of lineage(target)) {
        if (covered.has(block) || block.parent!.nextSet !== target.parent!.nextSet) break;
        covered.add(block);
      }
    }

    const reports = history.finalities.filter(({ t }) => t <= timeline.end);
    const highest = advances(reports).at(-1);
    const changes = [...lineage(highest && chain.get(highest.hash))].filter(
      (block) => block.announced,
    );
    const claims = [...reports, ...changes.map((block) => ({ ...block, node: highest!.node }))];
    for (const claim of distinctBy(claims, ({ hash }) => hash)) {
      findings.expect(
        covered.has(chain.get(claim.hash)!),
        () => `${claim.node} finalized ${label(claim)}, which no valid justification covers`,
      );
    }

    for (const { lines, target, flaw } of history.proofs) {
      const served = lines.find(({ node, t }) => node && timeline.isHonest(node, t));
      if (served && (target || flaw)) {
        findings.expect(
          !flaw,
          () => `${served.node} served a justification at ${served.t}, but ${flaw}`,
        );
      } else if (flaw) {
        findings.count("invalid justifications from elsewhere");
      }
    }
  },
};

export const finalizedHeightNeverFalls: Check = {
  name: "finalized-height-never-falls",
  unit: "answers that followed an earlier one",
  run(history, findings) {
    const { timeline } = history;
    const restarts = new Set();
    for (const [node, reports] of groupBy(history.finalities, ({ node }) => node)) {
      const records = advances(reports);
      for (const { sent, t, number, isCurrent } of reports) {
        // A node that is catching up may have lost its database, but one that answers has no excuse.
        const onThisDisk = Math.max(sent, timeline.lastLoss(node, "chain", t));
        const earlier = isCurrent
          ? (lastBefore(records, sent)?.number ?? -1)
          : history.finalizedBefore(node, onThisDisk).highest;
        if (earlier < 0) continue;
        findings.expect(
          number >= earlier,
          () => `${node} answered ${number} at ${t}, after ${earlier}`,
        );

        const incarnation = timeline.at(node, t)!;
        if (!incarnation.previous || restarts.has(incarnation)) continue;
        restarts.add(incarnation);
        findings.count("restarts");
        if (incarnation.previous.exitCause === "power") findings.count("power cuts");
      }
    }
    for (const { node, t, status } of history.statuses) {
      if (status.head.number < status.finalized.number) {
        findings.violation(`${node}'s head at ${t} is below its finalized block`);
      }
    }
  },
};

/** Spec B1.1. */
const PATIENCE_UNITS = 100;

/** A node may sit out its clock's correction, and only then find that its head is of the future. */
function mayHaveBecomeEarly(history: History, node: string, head: Block, t: number): boolean {
  const { chain, timeline } = history;
  const { unitMillis } = chain.genesis;
  // A notice can be late, so the head's slot may have begun by then, and its parent is a second witness.
  const cameEarly = (block?: Block) =>
    block?.seen !== undefined && block.seen < chain.slotStart(block.slot);
  return (
    chain.slotStart(head.slot) > t - unitMillis &&
    [head, head.parent].some(cameEarly) &&
    timeline.hadWrongClock(node, t - (PATIENCE_UNITS + 1) * unitMillis, t)
  );
}

export const sameForkChoice: Check = {
  name: "same-fork-choice",
  unit: "moves away from a head that was later finalized",
  run(history, findings) {
    // A record does not say which blocks a node held. But a head that is never dropped by finality
    // can give way only to a better one (spec B6).
    const { manifest, lines } = history;
    // A signer bans a block that the other node of its pair rejects, and honest nodes reject none (spec G4).
    const mayBan =
      lines.start.some(({ plant }) => plant) || manifest.nodes.some(({ byzantine }) => byzantine);
    const excused = manifest.nodes.filter(({ signer }) => signer && mayBan).map(({ name }) => name);
    for (const { node, t, from, to, disturbed } of headChanges(history)) {
      if (disturbed || excused.includes(node) || !history.isFinal(from.hash)) continue;
      if (mayHaveBecomeEarly(history, node, from, t)) continue;
      const order = to.number - from.number || from.slot - to.slot || from.rank - to.rank;
      findings.expect(
        order > 0 || (order === 0 && to.hash < from.hash),
        () => `${node} at ${t} left ${label(from)} for the worse ${label(to)}`,
      );
    }
  },
};

export const blockLimits: Check = {
  name: "block-limits",
  unit: "finalized blocks",
  run({ chain, finalChain }, findings) {
    for (const block of finalChain.slice(1)) {
      const broken = brokenRule(chain, block);
      findings.expect(!broken, () => `${label(block)} is final, but ${broken}`);
      findings.greatest("most transactions", block.body?.length ?? 0);
    }
  },
};

/** Spec F11. */
const SPAN_BLOCKS = 128;

export const keptJustifications: Check = {
  name: "kept-justifications",
  unit: "change blocks and spans whose justification a node must still have",
  run(history, findings) {
    const notices = subscriptions(history.lines.notice, "justification").flat();
    for (const { node, sent, t, up_to, numbers } of history.honest(history.lines.kept)) {
      const { lowest } = history.finalizedBefore(node, sent);
      for (const block of history.finalChain.slice(lowest + 1, up_to + 1)) {
        if (!block.announced) continue;
        findings.expect(
          numbers.includes(block.number),
          () => `${node} at ${t} has no justification of the change block ${label(block)}`,
        );
      }

      // What it has shown it had stored, so its first of that span is that one or an earlier.
      const since = history.timeline.lastLoss(node, "chain", t);
      const shown = notices
        .filter((one) => one.node === node && one.sent >= since && one.number <= up_to)
        .map(({ number }) => number);
      for (const [span, inSpan] of groupBy(shown, (number) => Math.floor(number / SPAN_BLOCKS))) {
        const first = Math.min(...inSpan);
        findings.expect(
          numbers.some((number) => number >= span * SPAN_BLOCKS && number <= first),
          () => `${node} at ${t} has let go of #${first}'s justification, the first of its span`,
        );
      }
    }
  },
};
