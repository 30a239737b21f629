// The reads that clients make.

import { accountKey, itemKey } from "../../attacks/protocol/transactions.js";
import type { Hex } from "../../history/scale.js";
import { EVENTS_KEY, hashOf, itemPrefix, NUMBER_KEY } from "../common/program.js";
import { view } from "./chain-view.js";
import { unknownBlocks, users } from "./genesis.js";
import type { Machine } from "./machine.js";
import { ask } from "./requests.js";
import { luck } from "./run.js";
import { busyUser, someItem, someone } from "./traffic.js";

const FAR_NUMBER = 1_000_000;

/** A method and its parameters, for this block or else for the head. */
type Question = (at?: Hex) => [string, ...unknown[]];

const QUESTIONS: Question[] = [
  (at) => ["chain_getHeader", at],
  (at) => ["state_getStorage", someKey(), at],
  (at) => ["state_getStorage", accountKey(users[0].id), at],
  (at) => ["state_getStorage", EVENTS_KEY, at],
  (at) => ["state_queryStorageAt", [NUMBER_KEY, someKey(), someKey()], at],
  (at) => ["state_getReadProof", [someKey()], at],
  (at) => ["state_getKeysPaged", itemPrefix(busyUser().id), 5, null, at],
  (at) => ["chain_getBlockHash", at && (view.blocks.get(at)?.number ?? FAR_NUMBER)],
  (at) => [luck.chance(0.3) ? "chain_getBlock" : "chain_getHeader", at],
  (at) => (at ? ["tessera_justification", at] : ["system_accountNextIndex", busyUser().id]),
  () => ["tessera_nonceFate", ...someNonce()],
];

/** These wait while the node catches up (spec R3.2), so they must not hold up the others. */
const LIBRARY_QUESTIONS: Question[] = [
  (at) => ["state_getRuntimeVersion", at],
  (at) => [luck.chance(0.05) ? "state_getMetadata" : "state_getRuntimeVersion", at],
];

/** One that is final, or soon will be, or has not been signed with. */
function someNonce(): [Hex, number] {
  const { id, finalNonce } = busyUser();
  return [id, luck.pick([luck.below(finalNonce + 1), Math.max(0, finalNonce + 2 - luck.below(9))])];
}

function someKey(): Hex {
  return luck.pick([
    () => accountKey(someone()),
    () => accountKey(busyUser().id),
    () => itemKey(busyUser().id, someItem()),
    () => NUMBER_KEY,
  ])();
}

function someFinalBlock({ finalized }: Machine): Hex {
  const { chain, height } = view;
  const recent = [finalized, finalized - 1, height, height - luck.below(12)];
  const old = [height - luck.below(250), luck.below(height), 1, 2];
  return chain[Math.max(0, luck.pick([...recent, ...old]))] ?? chain[1] ?? chain[0];
}

/** One that this node has finalized, so that sending it again can hide no loss. */
function someFinalTransaction(node: Machine): Hex | undefined {
  const block = view.blocks.get(someFinalBlock(node));
  if (!block?.sample || block.number > node.finalized) return undefined;
  return block.sample;
}

function someBlock(node: Machine): Hex | undefined {
  if (luck.chance(1 / 3)) return undefined;
  if (luck.chance(1 / 2)) return someFinalBlock(node);
  if (luck.chance(1 / 2)) return view.seen.at(-1 - luck.below(8));
  return luck.pick([...unknownBlocks, luck.pick(view.seen)]);
}

function put(node: Machine, question: Question, at?: Hex): Promise<unknown> {
  const [method, ...params] = question(at);
  while (params.length > 0 && params.at(-1) == null) params.pop();
  return ask(node, method, ...params);
}

export function askSomething(node: Machine): Promise<unknown> {
  return put(node, luck.pick(QUESTIONS), someBlock(node));
}

/** Only Kestrel serves receipts and feeds (spec R6). */
export async function askAsShop(node: Machine): Promise<void> {
  if (node.client !== "kestrel") return;
  await ask(node, "tessera_receiptByNonce", ...someNonce());
  const old = someFinalTransaction(node);
  if (old) await ask(node, "tessera_receipt", hashOf(old));
  if (old && luck.chance(0.2)) await ask(node, "tessera_submitAndWait", old);
  const from = Math.max(1, luck.pick([luck.below(view.height), view.height - luck.below(12)]));
  await ask(node, "tessera_events", [busyUser().id], from, 40);
}

export function askAsLibrary(node: Machine): Promise<unknown> {
  return put(node, luck.pick(LIBRARY_QUESTIONS), someBlock(node));
}

/** Each question, for the head and for the last block that the node had finalized. */
export function askEverything(node: Machine): void {
  for (const question of [...QUESTIONS, ...LIBRARY_QUESTIONS]) {
    put(node, question);
    put(node, question, view.chain[node.finalized] ?? view.chain.at(-1));
  }
}
