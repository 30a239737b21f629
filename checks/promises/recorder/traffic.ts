// The users' transactions. None is ever sent to a second node, or to a second run of a node. Where
// one was refused, not confirmed or not answered, or has expired, its sender signs a different one with that nonce.

import { setTimeout as sleep } from "node:timers/promises";
import { post, rpcRequest } from "../../attacks/harness/rpc.js";
import { bytes, call } from "../../attacks/protocol/transactions.js";
import { concat, type Hex, uint } from "../../history/scale.js";
import { Code } from "../common/answers.js";
import { Port } from "../common/layout.js";
import { append } from "../common/maps.js";
import { Call, hashOf, signTransaction } from "../common/program.js";
import { now, say } from "../common/time.js";
import { view } from "./chain-view.js";
import * as people from "./genesis.js";
import { type Attempt, fickle, genesis, hasty, type User, users } from "./genesis.js";
import type { Machine } from "./machine.js";
import { connected } from "./network.js";
import { send } from "./requests.js";
import { luck, options, record, stage } from "./run.js";

export const TOO_MUCH = 10n ** 30n;
const LEAST_PAYMENT = 10n ** 9n;
const ITEMS_PER_USER = 6;
const HASTY_PERIOD = 8;
/** The era of the stock libraries. */
const STOCK_PERIOD = 64;
const GIVE_UP_MILLIS = 30_000;
const RETRY_MILLIS = 300;

/** Makes each call different from all before. */
let serial = 0;

/** A few users are far busier than the rest. */
export function busyUser(): User {
  return users[Math.floor(users.length * luck.fraction() ** 5)];
}

export function someone(): Hex {
  if (luck.chance(0.15)) return luck.pick(people.newcomers);
  return luck.chance(0.3) ? luck.pick(people.senders).id : busyUser().id;
}

export function someItem(): Buffer {
  return uint(1, luck.below(ITEMS_PER_USER));
}

export function payment(): Buffer {
  return call.transfer(someone(), LEAST_PAYMENT + BigInt(serial++));
}

function anyCall(): Buffer {
  if (luck.chance(5 / 8)) return payment();
  const put = () => call.put(uint(4 + luck.below(60), serial++), someItem());
  const remove = () => concat(Call.Remove, bytes(someItem()));
  const overdraw = () => call.transfer(busyUser().id, TOO_MUCH + BigInt(serial++));
  return luck.pick([put, remove, overdraw])();
}

interface Oddities {
  period?: number;
  isForged?: boolean;
  isSponsored?: boolean;
  /** Its own signature is good, and that of the call within is not. */
  holdsForgery?: boolean;
  tip?: number;
}

export async function submit(
  node: Machine,
  user: User,
  nonce: number,
  action: Buffer,
  { period, isForged, isSponsored, holdsForgery, tip = 0 }: Oddities = {},
): Promise<void> {
  const era = period ? { period, birth: view.height, hash: view.chain[view.height] } : undefined;
  // A second attempt at one call differs from the first by its tip.
  tip += user.attempts.get(nonce)?.length ?? 0;
  const terms = { genesis: genesis.hash, nonce, tip, era, isForged };
  const encoded = signTransaction(user, action, terms);
  isForged ||= holdsForgery;
  const [hash, lastBlock] = [hashOf(encoded), era && era.birth + era.period - 1];
  const attempt: Attempt = { hash, call: action, lastBlock, sentAt: now(), state: "sent" };
  if (!isForged && nonce >= user.finalNonce) append(user.attempts, nonce, attempt);
  if (!node.connection) attempt.state = "refused";

  const isWatched = luck.chance(0.7);
  const method = isWatched ? "author_submitAndWatchExtrinsic" : "author_submitExtrinsic";
  const facts = {
    hash,
    sender: user.id,
    nonce,
    tip,
    isForged,
    isSponsored,
    birth: era?.birth,
    lastBlock,
    isWatched,
  };
  await send(node, method, [encoded], (asked, { result: feed, error }, connection) => {
    record("submit", { ...asked, ...facts, connection: connection.number, error });
    attempt.state = error ? "refused" : "accepted";
    if (error) return;
    node.onAccepted?.();
    if (isWatched) {
      connection.feeds.set(feed, (_, result) => record("update", { ...asked, hash, result }));
    }
    if (luck.chance(0.03)) resend(node, encoded, connection.run);
    if (luck.chance(0.03)) repeat(node, encoded);
  });
}

/** As a wallet does that lost its answer, on a new connection. It follows at once, so it can hide no loss. */
async function resend(node: Machine, encoded: Hex, run: number): Promise<void> {
  const asked = { node: node.name, run, sent: now() };
  const request = rpcRequest("author_submitExtrinsic", [encoded]);
  const { error } = await post(`http://${node.host}:${Port.Rpc}`, request);
  const failure = error && { code: Code.NoAnswer, ...error };
  record("resend", { ...asked, hash: hashOf(encoded), error: failure });
}

/** As a wallet does that signs two equal payments with one nonce. */
function repeat(node: Machine, encoded: Hex): void {
  send(node, "author_submitExtrinsic", [encoded], (asked, { error }) =>
    record("resend", { ...asked, hash: hashOf(encoded), error, isRepeat: true }),
  );
}

export async function keepSending(): Promise<void> {
  while (stage.isLoaded) {
    await sleep((-1000 * Math.log(1 - luck.fraction())) / Number(options.rate));
    const [node, other] = luck.shuffle(connected().filter(({ isAway }) => !isAway));
    if (!node) continue;
    const user = busyUser();
    if (luck.chance(0.01)) submit(node, user, user.nonce, payment(), { isForged: true });
    else
      submit(node, user, user.nonce++, anyCall(), luck.chance(0.5) ? { period: STOCK_PERIOD } : {});
    sendHastily(node);
    if (other) sendRivals(node, other);
  }
}

function sendHastily(node: Machine): void {
  if (view.height === 0 || hasty.attempts.get(hasty.finalNonce)?.some((it) => !isOver(it))) return;
  if (luck.chance(0.1)) submit(node, hasty, hasty.finalNonce, payment(), { period: HASTY_PERIOD });
}

function sendRivals(node: Machine, other: Machine): void {
  if (fickle.finalNonce !== fickle.nonce) return;
  const nonce = fickle.nonce++;
  submit(node, fickle, nonce, payment()).then(() => {
    if (luck.chance(0.5)) submit(node, fickle, nonce, payment(), { tip: luck.pick([0, 2e9]) });
  });
  submit(other, fickle, nonce, payment(), { tip: luck.pick([0, 1e9]) });
}

/** Those who go on until each nonce that they have signed with is final. */
export const patientUsers = people.everyone.filter((user) => user !== hasty);

/** Fills each nonce for which no node keeps anything that can run. */
export function fillGaps(): void {
  const ready = connected().filter(({ status, isAway }) => status?.caughtUp && !isAway);
  if (ready.length === 0) return;
  for (const user of patientUsers) {
    for (const [nonce, attempts] of user.attempts) {
      if (nonce === user.finalNonce) giveUpAfterLongCalm(user, attempts);
      const last = attempts.at(-1)!;
      const isOpen = attempts.every(isOver);
      if (!isOpen || now() - last.sentAt <= RETRY_MILLIS * attempts.length) continue;
      submit(luck.pick(ready), user, nonce, people.senders.includes(user) ? payment() : last.call);
    }
  }
}

function isOver({ state, lastBlock = Infinity }: Attempt): boolean {
  return state === "refused" || state === "lost" || lastBlock <= view.height;
}

function giveUpAfterLongCalm(user: User, attempts: Attempt[]): void {
  const calmSince = Math.max(stage.healedAt, attempts.at(-1)!.sentAt, user.movedAt);
  if (now() - calmSince <= GIVE_UP_MILLIS) return;
  for (const attempt of attempts.filter(({ state }) => state === "accepted")) {
    attempt.state = "lost";
    record("gave-up", { hash: attempt.hash });
    say(`gave up nonce ${user.finalNonce} of ${user.id.slice(0, 10)}`);
  }
}
