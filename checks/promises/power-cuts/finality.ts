// No node's finalized block falls below one that it has told of, and finalized hashes and states
// never differ.

import { setTimeout as sleep } from "node:timers/promises";
import { accountKey } from "../../attacks/protocol/transactions.js";
import type { Hex } from "../../history/scale.js";
import { Code, progressOf } from "../common/answers.js";
import { decodeHeader, encodeHeader } from "../common/headers.js";
import { Link } from "../common/link.js";
import { getOrAdd } from "../common/maps.js";
import { until } from "../common/time.js";
import type { Machine } from "./machine.js";
import { holderOf, relay } from "./network.js";
import { count, fail, genesis } from "./run.js";
import { beginAudit, hearHeader } from "./signatures.js";

const accountKeys = genesis.accounts.map(({ key }: { key: Hex }) => accountKey(key));
/** By number. */
export const finals = new Map<number, { hash: Hex; state?: string }>([[0, { hash: genesis.hash }]]);

/** The node has called this block final. */
export function tell(node: Machine, { number, hash }: { number: number; hash: Hex }): void {
  const first = getOrAdd(finals, number, () => ({ hash })).hash;
  if (first !== hash) fail("two finalized chains", node.name, `#${number}: ${hash} and ${first}`);
  node.told = Math.max(node.told, number);
}

/** Gives the error, if the node gave one. */
async function compareState(node: Machine, link: Link, number: number) {
  const block = finals.get(number)!;
  const { result, error } = await link.call("state_queryStorageAt", [accountKeys, block.hash]);
  if (error) return error.code === Code.NoAnswer ? undefined : error;
  const state = JSON.stringify(result[0].changes);
  if (block.state) count("finalized states compared");
  block.state ??= state;
  if (block.state !== state) fail("a finalized state changed", node.name, `at #${number}`);
}

/** What a node has just after its start. */
async function audit(node: Machine, link: Link): Promise<void> {
  const { name, told } = node;
  const auditHistory = beginAudit(node);
  const [{ result: history }, { result: status }] = await Promise.all([
    Link.callAsOperator(node.host, "tessera_signingHistory"),
    link.call("tessera_status"),
  ]);
  if (history && node.role === "single") auditHistory(history);
  if (status) {
    count("finalized heights audited");
    const { number } = progressOf(status).finalized;
    if (number < told) fail("the finalized height fell", name, `from #${told} to #${number}`);
  }
  const error = told > 0 && (await compareState(node, link, told));
  if (error) fail("a finalized state is gone", name, `at #${told}: ${JSON.stringify(error)}`);
  if (link.isClosed) return;
  node.isAudited = true;
  node.isHeld = false;
  relay.flush();
}

function followHeads(node: Machine, link: Link): void {
  const { name, told } = node;
  link.onNotice = (method, _subscription, result) => {
    const header = decodeHeader(encodeHeader(result));
    hearHeader(header);
    if (method !== "chain_finalizedHead") return;
    if (header.number < told) {
      fail("the finalized height fell", name, `a subscriber got #${header.number} after #${told}`);
    }
    tell(node, header);
    compareState(node, link, header.number);
    node.hasLetOut("final");
  };
  link.call("chain_subscribeFinalizedHeads");
  link.call("chain_subscribeNewHeads");
}

async function followStatus(node: Machine, link: Link): Promise<void> {
  for (; !link.isClosed; await sleep(100)) {
    const { result: status } = await link.call("tessera_status");
    node.status = status;
    if (!status) continue;
    if (status.caughtUp) tell(node, status.finalized);
    const isAlarmed = status.divergence || (status.alarm && node.role === "single");
    if (isAlarmed) fail("an alarm", node.name, JSON.stringify(status));
    const [key] = status.keys;
    if (key?.voting && key.trusted) holderOf(node.validator.key).wasTrusted = true;
  }
}

/** Stays connected to the node, whenever that runs. */
export async function attend(node: Machine): Promise<void> {
  for (; ; await sleep(10)) {
    await until(() => node.process);
    const link = await Link.open(node.host);
    if (!link) continue;
    node.link = link;
    node.hasAnswered = true;
    audit(node, link);
    followHeads(node, link);
    followStatus(node, link);
    await link.closed;
    node.link = node.status = undefined;
  }
}
