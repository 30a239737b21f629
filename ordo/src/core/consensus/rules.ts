/**
 * The rules of F9, one function each. A rule that applies returns its firing, which yields what the
 * caller must do before the firing can go on: the node waits for its disk there, and a script does
 * not. Inputs may arrive during such a wait (F10), but only rules move F and the position.
 */

import { sealHeader, type Key } from "../codec/block.js";
import { passOf, PRECOMMIT, PREVOTE, PROPOSAL } from "../codec/votes.js";
import type { UnsealedHeader } from "../codec/block.js";
import type { Ballot } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import { beat } from "./beating.js";
import type { Consensus, Duty } from "./consensus.js";
import { justify } from "./justification.js";
import { claim, clear, resume, tellRejoined } from "./returning.js";
import { maySeal } from "./seals.js";
import { comparePositions } from "./set.js";
import type { TreeBlock } from "./tree-block.js";
import type { Effect, Firing } from "./effects.js";
import { awaitsParent, awaitsRival } from "./lateness.js";

type Cast = { signer: Signer; ballot: Ballot };
type Rule = (node: Consensus) => Firing | undefined;

/** E4 */
const MAX_ECHOED = 2000;

const FIRED: Firing = [];
/** Rules 1 to 4. No other fires while F has expired (F12). */
const FINALITY: Rule[] = [confirm, mark, diverge, finalize];
const COMING_BACK: Rule[] = [claim, tellRejoined, beat, resume, clear];
const RULES = [
  ...FINALITY,
  jump,
  ...COMING_BACK,
  author,
  wake,
  sight,
  propose,
  prevote,
  precommit,
  leave,
];
/** Rules 6 to 13 wait while the signer reads the chain (G13.1), and in arrears (N13). */
const FOLLOWING = [...FINALITY, jump, leave];

/** Fires the first rule that applies, again and again, until none does. */
export function* fire(node: Consensus): Generator<Effect> {
  while (!node.diverged) {
    while (node.logsChanged) yield* saveLogs(node);
    node.tree.place();
    if (node.clock.isSittingOut) adopt(node);
    node.tree.keepTime();
    node.rolls.dropStale();
    if (node.heartbeats.keepTime()) continue;
    let firing: Firing | undefined;
    const onlyFollows = () => node.isReading() || node.isInArrears;
    const rules = node.expiry.hasExpired ? FINALITY : onlyFollows() ? FOLLOWING : RULES;
    for (const rule of rules) firing ??= rule(node);
    if (!firing) return;
    yield* firing;
  }
}

function* saveLogs(node: Consensus): Firing {
  node.logsChanged = false;
  yield { type: "saveLogs" };
}

/** B1.1 */
function adopt({ clock, tree, turns, heartbeats, caughtUp }: Consensus): void {
  const headers = [...tree.tips].map(({ header }) => header);
  turns.keepTime();
  clock.adoptIfDue(
    [...headers, ...heartbeats.all].map(({ slot }) => slot),
    caughtUp,
  );
  // The slot may be the same as before the tick, and the turns not.
  if (!clock.isSittingOut) tree.chooseHead();
}

/** B1.3. It is the end of the first rule, and does not start the rules again. */
function confirm({ clock, heartbeats }: Consensus): undefined {
  if (heartbeats.quorumAgrees) clock.noteAgreement();
}

function mark(node: Consensus): Firing | undefined {
  const { tree, rounds } = node;
  const marks = tree.marks.size;
  for (const saved of node.savedJustifications) node.takeJustification(saved);
  if (tree.marks.size > marks) return FIRED;
  for (const round of rounds.held) {
    const decision = rounds.poll(round, PRECOMMIT).bestDecidedBy(rounds.set.t);
    if (decision && !tree.marks.has(decision.block) && node.expiry.allows(decision.block)) {
      tree.marks.set(decision.block, justify(tree, round, rounds.set.t, decision));
      return FIRED;
    }
  }
}

function diverge(node: Consensus): Firing | undefined {
  if (node.failure) {
    node.diverged = true;
    return [{ type: "diverged", ...node.failure }];
  }
  for (const block of node.marked) {
    const justification = node.tree.marks.get(block)!;
    const rejected = block.firstNotValid;
    if (rejected?.status === "rejected") {
      node.diverged = true;
      return [{ type: "diverged", rejected, justification }];
    }
  }
}

function finalize(node: Consensus): Firing | undefined {
  const block = node.tree.best(node.marked, ({ status }) => status === "valid");
  return block && moveFinalized(node, block);
}

function* moveFinalized(node: Consensus, block: TreeBlock): Firing {
  // Once F is saved, a restart could not tell that a key was replaced (S15).
  node.noteEndBy(block);
  if (node.logsChanged) yield* saveLogs(node);
  yield { type: "saveFinalized", block, justification: node.tree.marks.get(block)! };
  node.finalize(block);
}

function jump(node: Consensus): Firing | undefined {
  const { rounds } = node;
  const highest = rounds.held.findLast((q) => q > rounds.current && rounds.isCompletable(q));
  const round = highest === undefined ? node.dueSavedRound : highest + 1;
  if (round <= rounds.current) return undefined;
  node.enterRound(round);
  return FIRED;
}

/** B7, in two firings: one asks for a block, and the other seals it. */
function author(node: Consensus): Firing | undefined {
  if (node.duty?.built) return seal(node, node.duty);
  const { slot, tree } = node;
  if (node.duty?.isWished && node.duty.parent !== tree.head) node.duty = undefined;
  if (node.duty?.slot === slot || slot <= tree.head.header.slot) return undefined;
  if (node.isRunning && awaitsParent(node)) return undefined;
  const authors = tree.authorsOn(tree.head);
  for (const key of node.turns.order(authors)) {
    const signer = node.signer(key);
    const duty = signer && { signer, parent: tree.head, slot, rank: authors.indexOf(key) };
    if (duty && mayAuthor(node, duty) && node.mayDraft(duty)) {
      node.duty = duty;
      return [{ type: "build", duty }];
    }
  }
}

function mayAuthor(node: Consensus, duty: Duty): boolean {
  const { tree } = node;
  const head = tree.head.header;
  const isRival = (block: TreeBlock) => {
    const { header } = block;
    const isBetter = header.slot === duty.slot && tree.isBetter(header, head);
    return isBetter && !tree.isEarly(block) && block.isReady && !tree.isBanned(block);
  };
  return (
    head.slot < duty.slot &&
    maySeal(node, duty) &&
    isTurnOf(node, duty) &&
    ![...tree.unexecuted].some(isRival)
  );
}

/** Backups wait longer for a block that is on its way, and while finality lags. */
function isTurnOf(
  { tree, turns, clock, slots }: Consensus,
  { signer, parent, slot }: Duty,
): boolean {
  const turn = turns.order(tree.authorsOn(parent)).indexOf(signer.key);
  const isAwaited = (child: TreeBlock) =>
    child.header.slot === slot && child.status === "header" && tree.turnOf(child) < turn;
  const bodyMillis = parent.children.some(isAwaited) ? Math.floor((3 * slots.width) / 2) : 0;
  const isLagging = parent.header.number > tree.finalized.header.number + slots.perUnit;
  const lagMillis = isLagging ? Math.floor((turn * slots.U) / 3) : 0;
  return clock.millisIntoSlot >= Math.max(turn * slots.width + bodyMillis, lagMillis);
}

function* seal(node: Consensus, duty: Duty): Firing {
  const { signer, parent } = duty;
  node.duty = undefined;
  if (node.tree.get(parent.header.hash) !== parent || !mayAuthor(node, duty)) return;
  if (!signer.pair) {
    node.duty = { ...duty, built: null, isWished: true };
    return yield { type: "wishSeal", key: signer.key, header: withEcho(node, duty) };
  }
  signer.log.recordSlots([duty.slot], node.tree.finalized.header.slot);
  yield* saveLogs(node);
  // S6.1 may have come to doubt the log during the wait.
  if (!signer.log.trusted) return;
  const header = sealHeader(withEcho(node, duty), signer.pair);
  yield { type: "sealed", header };
  node.tree.add(header, "valid", true);
}

function withEcho({ heartbeats }: Consensus, { parent, built }: Duty): UnsealedHeader {
  const challenges = new Set(heartbeats.toEcho(parent.header).map(({ challenge }) => challenge));
  return { ...built!, echo: [...challenges].sort().slice(0, MAX_ECHOED) };
}

function wake(node: Consensus): Firing | undefined {
  if (node.wakeTimer !== undefined) return undefined;
  const { rounds, tree } = node;
  const isNew = (block?: TreeBlock) => block?.status === "valid" && block !== tree.finalized;
  if (!isNew(rounds.candidate()) && !isNew(rounds.ghost(rounds.current))) return undefined;
  node.wakeTimer = node.clock.timer;
  return FIRED;
}

/** The second case of Wake. */
function sight(node: Consensus): Firing | undefined {
  if (node.ghostTimer !== undefined || !node.rounds.ghost(node.rounds.current)) return undefined;
  node.ghostTimer = node.clock.timer;
  return FIRED;
}

function propose(node: Consensus): Firing | undefined {
  const { rounds, tree } = node;
  const signer = node.signer(node.set.primary(rounds.current));
  if (!signer || hasPrevoted(node, signer) || signer.passesAt(node.position)) return undefined;
  const primary = voters(node, PROPOSAL, [signer]);
  if (primary.length === 0 || node.wakeTimer === undefined) return undefined;
  const estimate = rounds.estimate(rounds.current - 1);
  if (estimate === tree.finalized || !tree.isUsable(estimate)) return undefined;
  return vote(node, primary, PROPOSAL, estimate);
}

function prevote(node: Consensus): Firing | undefined {
  const { rounds, tree } = node;
  const signers = voters(node, PREVOTE);
  const candidate = signers.length > 0 && rounds.candidate();
  if (!candidate) return undefined;
  const isAdvancing = tree.finalized.header.number > node.heights.h2;
  const isDue =
    rounds.isCompletable(rounds.current) ||
    hasWaited(node, 2 * node.slots.T) ||
    (isAdvancing &&
      candidate !== rounds.estimate(rounds.current - 1) &&
      !(node.isRunning && awaitsRival(node, candidate)));
  const due = signers.filter((signer) => isDue || signer.passesAt(node.position));
  return due.length > 0 ? vote(node, due, PREVOTE, candidate) : undefined;
}

function precommit(node: Consensus): Firing | undefined {
  const { rounds, tree } = node;
  const round = rounds.current;
  const ghost = rounds.ghost(round);
  const estimate = rounds.estimate(round - 1);
  if (!ghost?.reaches(estimate)) return undefined;
  // G4: a quorum has prevoted a block that the signer then banned, and the round must still end.
  const mustPass = tree.isBanned(ghost);
  if (!tree.isUsable(mustPass ? estimate : ghost)) return undefined;
  const signers = voters(node, PRECOMMIT).filter((signer) => hasPrevoted(node, signer));
  if (signers.length === 0) return undefined;
  if (mustPass) return vote(node, signers, PRECOMMIT);
  const isAdvancing = tree.finalized.header.number > node.heights.h1;
  const isDue =
    rounds.isCompletable(round) ||
    rounds.isSettled(round, PREVOTE) ||
    hasWaited(node, 4 * node.slots.T) ||
    // With short slots, prevotes often split between a block and its parent.
    (tree.finalized.header.number > node.heights.h2 && node.clock.timer >= node.splitEndsAtTimer) ||
    (isAdvancing && rounds.childrenOpposed(ghost, round, PREVOTE, node.set.f + 1));
  return isDue ? vote(node, signers, PRECOMMIT, ghost) : undefined;
}

function leave(node: Consensus): Firing | undefined {
  const { rounds } = node;
  if (!rounds.isCompletable(rounds.current)) return undefined;
  node.enterRound(rounds.current + 1);
  return FIRED;
}

function voters(node: Consensus, kind: number, among = node.signers): Signer[] {
  const { set, position, slot } = node;
  if (slot < 0) return [];
  const next = { ...position, kind };
  const able = among.filter((signer) => {
    const { key, voting, log } = signer;
    return voting && log.allows(next) && set.has(key) && !signer.isListening(node);
  });
  return able.length > 0 && isOpen(node) ? able : [];
}

/** S12: no key votes past a round that has not ended, unless a quorum has given that round up. */
function isOpen({ position, rounds, heartbeats, set }: Consensus): boolean {
  if (position.round === 1 || rounds.isCompletable(position.round - 1)) return true;
  return heartbeats.members((beat) => comparePositions(beat, position) === 0) >= set.t;
}

function hasPrevoted(node: Consensus, signer: Signer): boolean {
  return !!signer.log.find({ ...node.position, kind: PREVOTE });
}

function hasWaited({ clock, wakeTimer }: Consensus, millis: number): boolean {
  return wakeTimer !== undefined && clock.timer >= wakeTimer + millis;
}

function ballotFor({ position }: Consensus, kind: number, { header }: TreeBlock): Ballot {
  return { kind, targetHash: header.hash, targetNumber: header.number, ...position };
}

/** A key that passes here names the last round's estimate instead (S8.1). With no target, all do. */
function vote(node: Consensus, signers: Signer[], stage: number, target?: TreeBlock) {
  const { position, rounds } = node;
  const pass = ballotFor(node, passOf(stage), rounds.estimate(position.round - 1));
  const ballot = target ? ballotFor(node, stage, target) : pass;
  const casts = signers.map((signer) => ({
    signer,
    ballot: signer.passesAt(node.position) ? pass : ballot,
  }));
  // The target is at least the estimate, so what is saved for it serves a pass too.
  const saved = casts.some((it) => it.ballot === ballot) ? ballot : pass;
  if (signers[0].pair) return sign(node, casts, saved);
  const wishes = [pass, ballot].flatMap((it) => wishFor(node, casts, it) ?? []);
  return wishes.length > 0
    ? [{ type: "saveRounds" as const, ballot: saved }, ...wishes]
    : undefined;
}

/** G2, with the keys that have not just wished the same. */
function wishFor({ wishes }: Consensus, casts: Cast[], ballot: Ballot): Effect | undefined {
  const wishOf = (key: Key) => [key, ...Object.values(ballot)].join();
  const keys = casts
    .filter((it) => it.ballot === ballot && !wishes.has(wishOf(it.signer.key)))
    .map(({ signer }) => signer.key);
  for (const key of keys) wishes.add(wishOf(key));
  return keys.length > 0 ? { type: "wishVote", keys, ballot } : undefined;
}

/** S3.1, in its order. During either wait, S6 may silence a key or have it listen. */
function* sign(node: Consensus, casts: Cast[], saved: Ballot): Firing {
  yield { type: "saveRounds", ballot: saved };
  const recorded = casts.filter(({ signer }) => signer.voting && !signer.isListening(node));
  for (const { signer, ballot } of recorded) signer.log.record(ballot);
  yield* saveLogs(node);
  const votes = recorded
    .filter(({ signer }) => signer.voting)
    .map(({ signer, ballot }) => signer.sign(ballot));
  for (const signed of votes) {
    node.turns.hear(signed.key);
    node.hold(signed);
  }
  for (const signed of votes) yield { type: "voted", vote: signed };
}
