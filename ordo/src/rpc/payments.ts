/** Submitting (R5.3), and what a client asks about its nonces (R1.1, R1.2). */

import { setTimeout as sleep } from "node:timers/promises";
import { Transaction, type Header } from "../core/codec/block.js";
import { toHex, tryDecode } from "../core/codec/scale.js";
import type { Node } from "../node/node.js";
import { busy } from "../pool/accepted.js";
import type { Delay } from "../pool/door.js";
import type { Refusal } from "../pool/pool.js";
import { asWork, type Work } from "./clients.js";
import { asAccount, asBytes, asNumber, RpcError } from "./params.js";
import type { Presence } from "./presence.js";
import type { Submitted } from "./submitted.js";
import { Postponed, Suspended, type Waits } from "./waits.js";

/** R3.1: a node whose head is this old may lack even an upgrade, so no refusal of its is sure. */
const BEHIND_UNITS = 8;
/** Only an upgrade could change these, so a short wait nearly always makes them sure. */
const LASTING_REASONS = ["malformed", "fuel"];

/** R1 */
const MAX_PENDING = 4096;
const MAX_PENDING_BYTES = 2 ** 22;
/** R5.5: a keeper may be a hidden validator, so only the log names any. */
const RECALLING = "this node's data may be old, and it waits for its keepers' copies";
const REPEATED = "these bytes run only once. For a second payment, sign with the next nonce";
const UNCONFIRMED =
  "no peer has confirmed a copy, but it may still be finalized. Send the same bytes again, " +
  "and do not sign the payment anew";

export function requireCaughtUp({ consensus }: Node): void {
  if (!consensus.answersClients) throw new RpcError("catchingUp");
}

/** R3: by a slow clock alone, an old F would look fresh. */
export function presentSlot(node: Node): number {
  const { clock, slots } = node.consensus;
  return Math.max(slots.at(node.now()), clock.slot, node.told.finalized.slot + clock.finalityAge);
}

/** R5.5, R5.7: until then it may have accepted more than it knows. */
function requireRecalled(node: Node): void {
  requireCaughtUp(node);
  const { obstacle, hold } = node.recall;
  if (obstacle) throw new RpcError("behind", RECALLING);
  if (hold) throw new Postponed(hold);
}

/** A WebSocket, or one HTTP request. */
export interface Connection {
  readonly origin: string;
  /** What it has been told is accepted, or waits to be told. */
  readonly submitted: Submitted;
}

/** One try at a call. */
export interface Attempt {
  readonly connection: Connection;
  readonly waits: Waits;
  readonly client: { readonly presence: Presence };
  /** Set if it has waited already. */
  readonly postponed?: Postponed;
  /** Before its request's first turn. */
  delay?: Delay;
  /** A parameter whose signature waits in a batch. */
  foreseen?: { param: string; transaction: Transaction };
}

const SUBMISSION = /"author_submit.*"(0x(?:[0-9a-f]{2})+)"/;
const MAX_FORESEEN_BYTES = 2048;

/** For a request that waits its turn. A wrong guess at what it asks costs only time. */
export function foresee(node: Node, attempt: Attempt, request: Buffer): void {
  if (request.length > MAX_FORESEEN_BYTES || !node.consensus.answersClients) return;
  if (node.door?.hasRefused(attempt.connection.origin)) return;
  const param = SUBMISSION.exec(request.toString())?.[1];
  const transaction = param && tryDecode(Transaction, asBytes(param));
  if (!transaction) return;
  attempt.foreseen = { param, transaction };
  node.pool.foresee(transaction, attempt.connection.origin);
}

/** The client is answered once `confirmed` settles, which may be with an error. */
export function submit(node: Node, attempt: Attempt, param: unknown) {
  const { origin, submitted } = attempt.connection;
  if (node.divergence) throw new RpcError("diverged");
  requireRecalled(node);
  const { foreseen } = attempt;
  const transaction =
    foreseen && foreseen.param === param
      ? foreseen.transaction
      : tryDecode(Transaction, asBytes(param));
  if (!transaction) throw invalid(node, "malformed", undefined, attempt);
  const { accepted, door, seeking } = node;
  const retryMillis = door?.refusal(transaction, origin, attempt.delay);
  if (retryMillis) throw errorFor(busy(retryMillis));
  const isAlone = !seeking.isSufficient && seeking.candidates.length === 0;
  const taken = accepted.accept(transaction, {
    origin,
    isOwn: true,
    isAlone,
    refusal: (valid) => door?.refusalForGap(transaction, valid, origin),
  });
  if ("why" in taken) {
    if (taken.why === "invalid") throw invalid(node, taken.reason, transaction, attempt);
    throw errorFor(taken);
  }
  const { hash, isNew } = taken;
  if (isNew) door?.noteTaken(accepted.table.byHash.get(hash)!, transaction, origin);
  if (submitted.has(hash)) throw new RpcError("repeated", REPEATED);
  submitted.add(hash);
  const confirmed = seeking.confirm(hash, origin).then((isSafe) => {
    if (isSafe) return hash;
    submitted.delete(hash);
    throw new RpcError("unconfirmed", UNCONFIRMED);
  });
  return { taken, confirmed };
}

function errorFor({ why, reason, retryMillis }: Refusal): RpcError {
  return new RpcError(why, retryMillis ? { reason, retry_after_millis: retryMillis } : reason);
}

/** R3.1: wallets take 1010 as final, so it is not given if a block that the node lacks could matter. */
export function invalid(
  node: Node,
  reason: string,
  transaction?: Transaction,
  attempt?: Attempt,
): RpcError | Postponed {
  const { head, finalized } = node.told;
  const { slots } = node.consensus;
  const slot = presentSlot(node);
  const refusedInSlot = attempt?.postponed?.slot;
  const isStaleForGood = () => {
    const result = node.chain.validate(finalized, transaction!);
    return "refused" in result && result.refused === "stale";
  };
  const mayChange =
    reason === "stale" ? !isStaleForGood() : finalized.slot < (refusedInSlot ?? slot);
  const isHeadOld = slot >= head.slot + slots.inSlots(BEHIND_UNITS);
  // With such short slots F is never of the current one, so no refusal would ever be sure.
  const mayWait = reason !== "stale" && (slots.perUnit > 1 || LASTING_REASONS.includes(reason));
  if (mayChange && mayWait && !isHeadOld && attempt && refusedInSlot === undefined) {
    const isSure = () => node.told.finalized.slot >= slot;
    return new Postponed(attempt.waits.until(attempt.client.presence, isSure, 2 * slots.U), slot);
  }
  return new RpcError(mayChange || isHeadOld ? "behind" : "invalid", reason);
}

/** The list is taken in one step, so that no new head leaves a gap in it. */
export function* pending(node: Node): Work<string[]> {
  requireCaughtUp(node);
  const listed = [];
  let bytes = 0;
  for (const transaction of node.pool.ready()) {
    bytes += transaction.length;
    if (listed.push(toHex(transaction)) === MAX_PENDING || bytes >= MAX_PENDING_BYTES) break;
  }
  yield 2 * bytes;
  return listed;
}

const noNonce = () => new RpcError("internal", "the program gives no nonce");

/** The last nonce that peers were asked about for one call (R5.8). */
type Asked = { nonce: number; rounds: number; lacksRoom?: boolean };
const MAX_ROUNDS = 16;

export function* nextNonce<T>(
  node: Node,
  account: unknown,
  show: (nonce: number) => T,
  asked?: Asked,
): Work<T> {
  const nonce = yield* nextUnknownNonce(node, account);
  if (nonce === asked?.nonce) {
    if (!asked.lacksRoom) return show(nonce);
    throw new RpcError(
      "behind",
      `a peer keeps a transaction with nonce ${nonce}, and there is no room for it here: ask again soon`,
    );
  }
  const next: Asked = { nonce, rounds: (asked?.rounds ?? 0) + 1 };
  if (next.rounds > MAX_ROUNDS)
    throw new RpcError("behind", "peers keep ever more transactions of that account: ask again");
  const answered = node.nonceQuestions.ask(asAccount(account), nonce);
  if (!answered) return show(nonce);
  const noted = answered.then((lacksRoom) => void (next.lacksRoom = lacksRoom));
  throw new Suspended(noted, () => nextNonce(node, account, show, next));
}

/** R1.1, by what this node holds. */
function* nextUnknownNonce(node: Node, account: unknown): Work<number> {
  requireRecalled(node);
  const sender = asAccount(account);
  node.emit("needed");
  // While it rested, it pooled nothing that other nodes accepted. In arrears its head is old too.
  const { isInArrears, slots } = node.consensus;
  const leftMillis = slots.T - (isInArrears ? 0 : performance.now() - node.restedMillis);
  if (leftMillis > 0) {
    const rest = sleep(leftMillis, undefined, { ref: false });
    throw new Postponed(rest, undefined, () => node.consensus.isInArrears);
  }
  const nonce = yield* asWork(node.accepted.findingNonce(sender));
  if (nonce === undefined) throw noNonce();
  if (typeof nonce === "number") return nonce;
  throw new RpcError(
    "behind",
    `a kept transaction has nonce ${nonce.undecided}, and another fork or program may run it: ` +
      "ask again soon, or sign another with that nonce",
  );
}

export function* nonceFate(node: Node, account: unknown, nonceParam: unknown): Work<object> {
  requireCaughtUp(node);
  const [sender, nonce] = [asAccount(account), asNumber(nonceParam)];
  const summary = ({ hash, number }: Header) => ({ hash, number });
  const finalized = summary(node.told.finalized);
  const next = node.chain.nonce(node.told.finalized, sender);
  if (next === undefined) throw noNonce();
  if (next <= nonce) return { status: "unused", finalized };
  const use = yield* asWork(node.accepted.fates.findingUse(sender, nonce));
  if (!use)
    throw new RpcError("pruned", "it is used, but by no transaction that this node can name");
  return { status: "used", finalized, ...use, block: summary(use.block) };
}
