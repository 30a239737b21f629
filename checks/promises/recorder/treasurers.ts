// Those who send batches, multisig and sponsored calls, and audit the total issuance, once the program has them.

import { setTimeout as sleep } from "node:timers/promises";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { Key } from "../../history/ledger/state.js";
import { type Hex, toUint, uint, unhex } from "../../history/scale.js";
import { until } from "../common/time.js";
import { sponsoredNonceKey, wrap, WRAPPERS_VERSION } from "../common/wrappers.js";
import { view } from "./chain-view.js";
import { genesis, signatories, sponsoredUser, treasury, unknownBlocks } from "./genesis.js";
import { type User } from "./genesis.js";
import type { Machine } from "./machine.js";
import { connected } from "./network.js";
import { ask, send } from "./requests.js";
import { luck, record, stage } from "./run.js";
import { busyUser, payment, submit, TOO_MUCH } from "./traffic.js";

const LARGEST_BATCH = 256;

/** A finalized block whose program has these calls. */
let upgradedAt = Infinity;

function readyNodes(): Machine[] {
  return connected().filter(({ status, isAway }) => status?.caughtUp && !isAway);
}

/** One that knows the calls at every block from its finalized one up. */
async function someNode(): Promise<Machine> {
  const able = () => readyNodes().filter(({ status }) => status.finalized.number >= upgradedAt);
  await until(() => able().length > 0);
  return luck.pick(able());
}

/** Gives the number of the finalized block that used its nonce, once a Kestrel has been asked for the receipt. */
async function order(user: User, action: Buffer, isSponsored = false): Promise<number> {
  const node = await someNode();
  if (!stage.isLoaded) return 0;
  const nonce = user.nonce++;
  const from = view.height;
  submit(node, user, nonce, action, { isSponsored });
  await until(() => user.finalNonce > nonce);
  const usesIt = (hash: Hex) =>
    view.blocks.get(hash)!.body!.some((it) => it.sender === user.id && it.nonce === nonce);
  const number = from + view.chain.slice(from).findIndex(usesIt);
  const kestrel = readyNodes().find((it) => it.client === "kestrel" && it.finalized >= number);
  if (kestrel) {
    await ask(kestrel, "tessera_receiptByNonce", user.id, nonce);
    await ask(kestrel, "tessera_events", [busyUser().id], number, 1000);
  }
  return number;
}

function overdraft(): Buffer {
  return call.transfer(busyUser().id, TOO_MUCH);
}

function someBatch(size: number): Buffer {
  const reference = () => wrap.remark(uint(4 + luck.below(61), luck.below(2 ** 32)));
  const item = () => (luck.chance(0.1) ? overdraft : luck.pick([payment, payment, reference]))();
  return wrap.batch(Array.from({ length: size }, item), luck.chance(0.5));
}

function sendBatch(): Promise<unknown> {
  return order(busyUser(), someBatch(luck.chance(0.1) ? LARGEST_BATCH : luck.below(12)));
}

/** All three then approve at once, so that one repeats itself, one runs the call and one is late. */
async function payFromTreasury(): Promise<void> {
  const action = payment();
  const approve = (user: User, openedAt?: number) => {
    const others = signatories.filter((it) => it !== user).map(({ id }) => id);
    return order(user, wrap.asMulti(others, openedAt, action));
  };
  const openedAt = await approve(luck.pick(signatories));
  const when = () => (luck.chance(0.9) ? openedAt : luck.pick([undefined, openedAt + 1]));
  await Promise.all(signatories.map((user) => approve(user, when())));
}

/** The sponsor sends it twice. It is also offered by another sponsor, or as signed for another chain. */
async function sponsor(): Promise<void> {
  const node = await someNode();
  const stored = await ask(node, "state_getStorage", sponsoredNonceKey(sponsoredUser.id));
  const nonce = (stored ? unhex(stored).readUInt32LE() : 0) + Number(luck.chance(0.1));
  const user = busyUser();
  const lastBlock = view.height + luck.pick([2, 1000, 1000]);
  const consent = { genesis: genesis.hash, sponsor: user.id, nonce, lastBlock };
  const action = luck.pick([payment, overdraft, () => someBatch(2)])();
  const misuse = luck.pick([{ genesis: unknownBlocks[0] }, { sponsor: treasury }]);
  const forgery = wrap.sponsored(sponsoredUser, action, { ...consent, ...misuse });
  submit(node, user, user.nonce, forgery, { isSponsored: true, holdsForgery: true });
  const signed = wrap.sponsored(sponsoredUser, action, consent);
  await Promise.all([order(user, signed, true), order(user, signed, true)]);
}

/** Only the sums are recorded. */
async function auditIssuance(): Promise<void> {
  const node = await someNode();
  const block = view.chain[Math.min(view.height, node.status.finalized.number)];
  const read = (method: string, ...params: unknown[]) => send(node, method, params, () => {});
  const keys = await read("state_getKeysPaged", Key.Account, 1000, null, block);
  const answer = keys && (await read("state_queryStorageAt", [Key.TotalIssuance, ...keys], block));
  if (!answer) return;
  const values = new Map<Hex, Hex>(answer[0].changes);
  const balanceAt = (key: Hex, at: number) => toUint(unhex(values.get(key)!).subarray(at, at + 16));
  const sum = keys.reduce(
    (all: bigint, it: Hex) => all + balanceAt(it, 16) + balanceAt(it, 32),
    0n,
  );
  const total = values.get(Key.TotalIssuance) && `${balanceAt(Key.TotalIssuance, 0)}`;
  record("issuance", { node: node.name, block, accounts: keys.length, sum: `${sum}`, total });
}

async function repeat(work: () => Promise<unknown>, millis: number): Promise<void> {
  while (stage.isLoaded) await Promise.all([work(), sleep(millis)]);
}

async function awaitUpgrade(): Promise<void> {
  while (upgradedAt === Infinity) {
    await sleep(500);
    const [node, number] = [luck.pick(readyNodes()), view.height];
    const version = node && (await ask(node, "state_getRuntimeVersion", view.chain[number]));
    if (version?.specVersion >= WRAPPERS_VERSION) upgradedAt = number;
  }
}

export async function keepTreasury(): Promise<void> {
  await awaitUpgrade();
  repeat(auditIssuance, 3000);
  repeat(sendBatch, 500);
  repeat(sponsor, 500);
  // A call that failed after closing its operation would show the bug that `divergence` plants.
  const isFunded = () =>
    view.chain.some((hash) => view.blocks.get(hash)!.body!.some(({ to }) => to === treasury));
  while (stage.isLoaded && !isFunded())
    await order(busyUser(), call.transfer(treasury, 100n * TSR));
  repeat(payFromTreasury, 500);
}
