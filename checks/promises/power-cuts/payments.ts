// Every accepted transaction is finalized, though none is sent twice (spec R5).

import { setTimeout as sleep } from "node:timers/promises";
import { call, Signer } from "../../attacks/protocol/transactions.js";
import type { Hex } from "../../history/scale.js";
import { isUndecided, progressOf } from "../common/answers.js";
import { decodeHeader, encodeHeader, transactionsOf } from "../common/headers.js";
import { hashOf, readTransaction, type Transaction } from "../common/program.js";
import { until } from "../common/time.js";
import { finals, tell } from "./finality.js";
import type { Machine } from "./machine.js";
import { nodes } from "./network.js";
import { count, fail, genesis, luck, SLOT_MILLIS, stage } from "./run.js";

const LEAST_PAYMENT = 10n ** 9n;
const SETTLING_SLOTS = 60;

/** Each uses one node. */
interface Wallet {
  key: Signer;
  node: Machine;
  nonce: number;
  /** The hash that was finalized with each nonce. */
  winners: Hex[];
  /** The payment whose answer it is waiting for. */
  awaited?: Hex;
}

/** An accepted transaction that is not final yet. */
interface Debt {
  hash: Hex;
  node: Machine;
  /** Earlier ones with its nonce that got no answer or no confirmation, and so may win. */
  rivals: Hex[];
  /** Where the node was cut off, if it was when this was sent. */
  island?: Machine[];
  acceptedAt: string;
}

export const wallets: Wallet[] = genesis.accounts.map(({ seed }: { seed: Hex }, at: number) => {
  return { key: new Signer(seed), node: nodes[at % nodes.length], nonce: 0, winners: [] };
});
/** By sender and nonce. */
export const debts = new Map<string, Debt>();
/** The last finalized block whose body has been read. */
export let followed = 0;
let serial = 0n;

/** Where it is refused or gets no answer, it signs a different payment with that nonce. */
export async function keepPaying(wallet: Wallet): Promise<void> {
  const { key, node, winners } = wallet;
  let rivals: Hex[] = [];
  for (; stage.isLoaded; await sleep(luck.between(0, 1500))) {
    const [nonce, finalNonce] = [wallet.nonce, winners.length];
    if (finalNonce > nonce) [wallet.nonce, rivals] = [finalNonce, []];
    if (finalNonce > nonce || !node.link) continue;

    const action = call.transfer(luck.pick(wallets).key.id, LEAST_PAYMENT + serial++);
    const payment = key.transaction(genesis.hash, nonce, action);
    const { island } = node;
    wallet.awaited = hashOf(payment);
    const { error } = await node.link.call("author_submitExtrinsic", [payment]);
    wallet.awaited = undefined;
    if (isUndecided(error)) rivals.push(hashOf(payment));
    if (error) continue;

    count("transactions accepted");
    if (island) count("transactions accepted while cut off");
    const debt = {
      hash: hashOf(payment),
      node,
      rivals,
      island,
      acceptedAt: new Date().toISOString(),
    };
    // An answer can come after the block that used its nonce.
    if (nonce < winners.length) judge(debt, winners[nonce]);
    else debts.set(`${key.id} ${nonce}`, debt);
    [wallet.nonce, rivals] = [nonce + 1, []];
    node.hasLetOut("accept");
  }
}

/**
 * After a cut. What it accepted on its island cannot be final, so its own disk must have that. On an
 * island of two it is also the only keeper of what the other accepted (spec R5.3).
 */
export async function auditAccepted(node: Machine): Promise<void> {
  const owed = [...debts.values()].filter(({ node: acceptor, island, rivals }) => {
    const isKeeper = acceptor === node || island?.length === 2;
    return isKeeper && island && island === node.island && rivals.length === 0;
  });
  if (owed.length === 0) return;
  const saved = new Set((await node.exportAccepted()).map(hashOf));
  for (const { hash, node: acceptor } of owed) {
    count(`accepted transactions sought on their ${acceptor === node ? "node" : "keeper"}'s disk`);
    if (!saved.has(hash)) fail("an accepted transaction was not saved", node.name, hash);
  }
}

/** Reads the finalized chain, block by block. */
export async function followChain(): Promise<void> {
  const isAhead = ({ status }: Machine) => status && progressOf(status).finalized.number > followed;
  for (; ; await sleep(20)) {
    const node = luck.pick(nodes.filter(isAhead));
    const link = node?.link;
    const hash = link && (await link.call("chain_getBlockHash", [followed + 1])).result;
    const block = hash && (await link!.call("chain_getBlock", [hash])).result?.block;
    if (!block) continue;
    if (block.header.parentHash !== finals.get(followed)!.hash) {
      fail("two finalized chains", node.name, `#${followed + 1} has another parent`);
    }
    tell(node, decodeHeader(encodeHeader(block.header)));
    followed++;
    transactionsOf(block).map(readTransaction).forEach(credit);
  }
}

function credit({ hash, sender, nonce }: Transaction): void {
  const wallet = wallets.find(({ key }) => key.id === sender);
  if (!wallet) return;
  if (nonce !== wallet.winners.length) fail("a nonce out of turn", "chain", `#${followed}`);
  wallet.winners.push(hash);
  const debt = debts.get(`${sender} ${nonce}`);
  if (!debt) return;
  debts.delete(`${sender} ${nonce}`);
  judge(debt, hash);
}

function judge(debt: Debt, winner: Hex): void {
  if (debt.hash === winner) count("accepted transactions finalized");
  else if (debt.rivals.includes(winner))
    count("accepted transactions beaten by an unanswered rival");
  else fail("an accepted transaction was replaced", debt.node.name, debt.hash);
}

/** At the end. An answer that is still on its way may be one more debt, so it waits for all of them. */
export async function settleAll(): Promise<void> {
  await until(() => wallets.every(({ awaited }) => !awaited), SETTLING_SLOTS * SLOT_MILLIS);
  for (const { node, awaited } of wallets) {
    if (awaited) fail("a submission was never answered", node.name, awaited);
  }
  await settle([...debts.keys()]);
}

/** Says whether these debts were all paid in time. */
export async function settle(names: string[]): Promise<boolean> {
  const isPaid = () => !names.some((name) => debts.has(name));
  if (await until(isPaid, SETTLING_SLOTS * SLOT_MILLIS)) return true;
  for (const name of names.filter((it) => debts.has(it))) {
    const { node, hash, acceptedAt } = debts.get(name)!;
    const detail = `${hash}, sender and nonce ${name}, accepted at ${acceptedAt}`;
    fail("an accepted transaction was not finalized", node.name, detail);
  }
  return false;
}
