// Promises 4, 5, 6 and 28: what validators signed. Hostile peers forge votes by the thousand, and so a
// signature is verified when it is about to be held against someone.

import { type Block, label } from "../chain.js";
import { byTime, distinctBy, groupBy, remembering } from "../collections.js";
import type { Check } from "../findings.js";
import { isGenuine, readVote, type Vote } from "../formats.js";
import type { History } from "../history.js";
import { isPass, passJudge, stageOf } from "../passes.js";
import type { NodeEntry, SigningLog } from "../record.js";
import { Cursor, type Hex, unhex } from "../scale.js";
import { bugOfTwins } from "../twins.js";

const CHANCES_TO_VOTE = 10;

export type SeenVote = Vote & { t: number };
type Position = SigningLog["floor"];

/** Twins count. */
export function isHonestKey({ holders, twins }: History, key: Hex | undefined): boolean {
  const nodes = key && holders.get(key);
  return nodes !== undefined && (nodes.every((node) => !node.byzantine) || twins.has(key!));
}

/** The votes in honest keys' names, alone or in justifications, each at its first sighting. */
export const seenVotes = remembering((history: History): Map<Hex, SeenVote[]> => {
  const alone = history.lines.vote.flatMap(({ t, vote }) => {
    const decoded = Cursor.decode(unhex(vote), readVote);
    return decoded ? [seenAt(t, decoded)] : [];
  });
  const justifying = history.proofs.flatMap(({ precommits, lines }) =>
    precommits.map((vote) => seenAt(lines[0].t, vote)),
  );
  const byKey = groupBy(byTime([...alone, ...justifying]), ({ key }) => key);
  const honest = [...byKey].filter(([key]) => isHonestKey(history, key));
  return new Map(honest.map(([key, votes]) => [key, withoutRepeats(votes)]));
});

function seenAt(t: number, { kind, hash, number, round, set, key, signature }: Vote): SeenVote {
  return { kind, hash, number, round, set, key, signature, t };
}

/** Of one key's votes. */
function withoutRepeats(votes: SeenVote[]): SeenVote[] {
  return distinctBy(
    votes,
    ({ set, round, kind, number, hash, signature }) =>
      `${set} ${round} ${kind} ${number} ${hash} ${signature.toString("latin1")}`,
  );
}

export function sealedBlocks(history: History): Map<Hex | undefined, Block[]> {
  const blocks = [...history.chain.blocks.values()];
  return groupBy(
    blocks.filter(({ author }) => isHonestKey(history, author)),
    ({ author }) => author,
  );
}

function duty(vote: Pick<Vote, "set" | "round" | "kind">): string {
  return `set ${vote.set}, round ${vote.round}, stage ${stageOf(vote)}`;
}

function target({ number, hash }: Pick<Vote, "number" | "hash">): string {
  return `#${number} ${hash}`;
}

export const noDoubleBlock: Check = {
  name: "no-double-block",
  unit: "slots that an honest key authored",
  run(history, findings) {
    for (const [key, blocks] of sealedBlocks(history)) {
      for (const [slot, sealed] of groupBy(blocks, ({ slot }) => slot)) {
        findings.expect(
          sealed.length === 1,
          () => `${key} sealed ${sealed.map(label)} in slot ${slot}`,
          () => bugOfTwins(history, key!, "seal"),
        );
      }
    }
  },
};

export const noDoubleVote: Check = {
  name: "no-double-vote",
  unit: "rounds and stages in which an honest key voted",
  run(history, findings) {
    const logged = history.lines.signing_history.flatMap(({ t, history: { logs } }) =>
      logs.flatMap(({ key, votes }) =>
        votes.map((vote) => ({ ...vote, key, t, signature: undefined })),
      ),
    );
    const seen = [...seenVotes(history).values()].flat();
    const all = [...seen, ...logged.filter(({ key }) => isHonestKey(history, key))];
    for (const [key, votes] of groupBy(all, ({ key }) => key)) {
      for (const [when, cast] of groupBy(votes, duty)) {
        const [{ hash, number }] = cast;
        const rivals = cast.some((vote) => vote.hash !== hash || vote.number !== number)
          ? cast
          : [];
        const real = rivals.filter((vote) => !vote.signature || isGenuine(vote));
        const binding = real.filter((vote) => !isPass(vote) || !mayPass(history, key, vote.t));
        const targets = new Set(binding.map(target));
        findings.expect(
          targets.size <= 1,
          () => `${key} voted for ${[...targets]} in ${when}`,
          () => bugOfTwins(history, key, "vote"),
        );
      }
    }
    const flawIn = passJudge(history, seen);
    for (const pass of seen.filter(isPass)) {
      const flaw = flawIn(pass);
      findings.expect(
        !flaw || !isGenuine(pass),
        () => `${pass.key} passed for ${target(pass)} in ${duty(pass)}, though ${flaw}`,
      );
    }
  },
};

/**
 * Spec S8.1: a key passes where it may have voted without knowing it. That takes a twin out of reach,
 * or the loss of its log and its mirror at once.
 */
function mayPass({ holders, timeline, lines, twins }: History, key: Hex, before: number): boolean {
  if (twins.get(key)?.wereApart) return true;
  const isWhole = (lost: string[] = []) => lost.includes("log") && lost.includes("mirror");
  return holders
    .get(key)!
    .some(({ name, signer }) =>
      signer
        ? lines.fault.some(
            ({ nodes, t, lost }) => nodes.includes(name) && t < before && isWhole(lost),
          )
        : timeline.incarnationsOf(name).some(({ start, lost }) => start < before && isWhole(lost)),
    );
}

export const durableBeforeSent: Check = {
  name: "durable-before-sent",
  unit: "signatures looked up in a log after a restart",
  run(history, findings) {
    const { timeline, chain, holders, manifest } = history;
    const [votes, blocks] = [seenVotes(history), sealedBlocks(history)];
    const powerCuts = new Set();
    for (const { node, sent, t, history: file, of_signer } of history.lines.signing_history) {
      const incarnation = timeline.at(node, t);
      // A node behind a signer has no log of its own.
      if (!incarnation || (!of_signer && (!incarnation.previous || incarnation.node.signer)))
        continue;
      const clockError = manifest.clock_error_millis ?? 0;
      const seenBy = sent - clockError;
      const logSince = of_signer
        ? timeline.lastSignersLoss(node, "log", t)
        : timeline.lastLoss(node, "log", t);
      const isOwed = (seen: number | undefined, block: Block | undefined) =>
        (seen ?? Infinity) < seenBy && (block?.madeAfter ?? -Infinity) >= logSince + clockError;
      const evidenceBefore = findings.evidence;

      // Of a key that has moved between nodes, the record cannot say who signed what.
      for (const key of (incarnation.node.keys ?? []).filter((key) =>
        holders.get(key)!.every((other) => isPartner(other, incarnation.node)),
      )) {
        const log = file.logs.find((log) => log.key === key);
        for (const vote of votes.get(key) ?? []) {
          if (!isOwed(vote.t, chain.get(vote.hash))) continue;
          findings.expect(
            (log && barsConflicts(log, vote)) || !isGenuine(vote),
            () => `${node}'s log at ${t} lacks its vote in ${duty(vote)}, seen at ${vote.t}`,
          );
        }
        for (const block of blocks.get(key) ?? []) {
          if (!isOwed(block.seen, block)) continue;
          findings.expect(
            block.slot <= (log?.last_slot ?? -1) || Boolean(log?.slots?.includes(block.slot)),
            () =>
              `${node}'s log at ${t} lacks slot ${block.slot}, whose block was seen at ${block.seen}`,
          );
        }
      }
      if (of_signer) findings.count("signers' logs");
      const wasCut = !of_signer && incarnation.previous!.exitCause === "power";
      if (wasCut && findings.evidence > evidenceBefore) powerCuts.add(incarnation);
    }
    findings.count("power cuts", powerCuts.size);
  },
};

export const keysVote: Check = {
  name: "keys-vote",
  unit: "members' keys, in each process that followed finality for long",
  run(history, findings) {
    const { timeline, chain, manifest } = history;
    const votes = seenVotes(history);
    const notices = history.honest(history.lines.finalized).filter(({ t }) => t <= timeline.end);
    for (const [incarnation, all] of groupBy(notices, ({ node, t }) => timeline.at(node, t)!)) {
      const { node, start, exit } = incarnation;
      const wait = manifest.deadlines.finality_millis;
      const late = all.filter(
        ({ t }) => t - wait > all[0].t && timeline.isUndisturbed(node.name, t - wait, t),
      );
      // Blocks that are finalized together were one chance to vote.
      const chances = distinctBy(late, ({ t }) => Math.floor(t / chain.genesis.unitMillis));
      const isOwn = (key: Hex) => history.holders.get(key)!.every((it) => isPartner(it, node));
      for (const key of node.keys?.filter(isOwn) ?? []) {
        const asMember = chances.filter(({ hash }) =>
          chain.get(hash)?.parent?.nextSet.members.includes(key),
        );
        if (asMember.length < CHANCES_TO_VOTE) continue;
        findings.expect(
          votes.get(key)?.some((vote) => vote.t > start && vote.t < exit && isGenuine(vote)) ??
            false,
          () => `${node.name} finalized from ${all[0].t} on, but no vote of ${key} was seen`,
        );
      }
    }
  },
};

/** Whether both are one node, or share a signer. */
function isPartner(one: NodeEntry, other: NodeEntry): boolean {
  return (one.signer ?? one.name) === (other.signer ?? other.name);
}

/** Spec S3: whether this log would refuse every other vote of that stage at that position. */
function barsConflicts(log: SigningLog, vote: Vote): boolean {
  const isPast = (a: Position, b: Position) => (a.set - b.set || a.round - b.round) > 0;
  const recorded = log.votes.find((logged) => duty(logged) === duty(vote));
  if (recorded) return target(recorded) === target(vote);
  return !isPast(vote, log.floor) || log.votes.some((logged) => isPast(logged, vote));
}
