// No node's finalized block falls below one that it has told of, and finalized hashes and states
// never differ.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { accountKey } from "../../attacks/protocol/transactions.js";
import type { Hex } from "../../history/scale.js";
import { provenValue } from "../checker/proofs.js";
import { Code, progressOf } from "../common/answers.js";
import { decodeHeader, encodeHeader } from "../common/headers.js";
import { Link } from "../common/link.js";
import { getOrAdd } from "../common/maps.js";
import { until } from "../common/time.js";
import type { Machine } from "./machine.js";
import { holderOf, relay } from "./network.js";
import { count, fail, genesis, luck } from "./run.js";
import { beginAudit, hearHeader } from "./signatures.js";

/** Well within the 256 that every node keeps (spec N11). */
const AUDITED_STATES = 100;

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

/** A store may keep values apart from the trie, so the paths to them are walked too. */
async function proveState(node: Machine, link: Link, number: number): Promise<void> {
  const { hash } = finals.get(number)!;
  const replies = await Promise.all([
    link.call("chain_getHeader", [hash]),
    link.call("state_getReadProof", [accountKeys, hash]),
    link.call("state_queryStorageAt", [accountKeys, hash]),
  ]);
  if (link.isClosed) return;
  count("finalized states proved");
  try {
    const [header, { proof }, [{ changes }]] = replies.map(({ result, error }) => {
      if (error) throw new Error(JSON.stringify(error));
      return result;
    });
    const served = decodeHeader(encodeHeader(header));
    assert.equal(served.hash, hash);
    for (const [key, value] of changes) assert.equal(provenValue(served.root, proof, key), value);
  } catch (error) {
    fail("a finalized state is not proved", node.name, `at #${number}: ${error}`);
  }
}

async function auditState(node: Machine, link: Link, number: number): Promise<void> {
  const error = await compareState(node, link, number);
  if (!error) return proveState(node, link, number);
  fail("a finalized state is gone", node.name, `at #${number}: ${JSON.stringify(error)}`);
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
  const numbers = [told, told - 1 - luck.below(8), told - luck.below(AUDITED_STATES)];
  for (const number of numbers) {
    if (number > 0 && finals.has(number)) await auditState(node, link, number);
  }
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
