// Sends requests, and records each with its answer.

import { EVENTS_KEY, hashOf, readTransaction } from "../common/program.js";
import { transactionsOf } from "../common/headers.js";
import { Link, type Reply } from "../common/link.js";
import { now } from "../common/time.js";
import { view } from "./chain-view.js";
import { validatorKeys } from "./genesis.js";
import type { Connection, Machine } from "./machine.js";
import { luck, record } from "./run.js";

/** The only question that ends a node's rest (spec R1.1). */
const NEXT_NONCE = "system_accountNextIndex";
/** In hex digits. */
const SMALL = 2000;

/** The fields that begin each line about a request. */
interface Asked {
  node: string;
  run: number;
  sent: number;
  method: string;
}

/** Gives the result. It does nothing if the node is not connected. */
export async function send(
  node: Machine,
  method: string,
  params: unknown[],
  onReply: (asked: Asked, reply: Reply, connection: Connection) => void,
): Promise<any> {
  const { connection } = node;
  if (!connection) return undefined;
  const asked = { node: node.name, run: connection.run, sent: now(), method };
  const reply = await connection.link.call(method, params, (it) => onReply(asked, it, connection));
  return reply.result;
}

export async function ask(node: Machine, method: string, ...params: unknown[]): Promise<any> {
  if (node.hasNoWallets && method === NEXT_NONCE) return undefined;
  return send(node, method, params, (asked, { result, error }) => {
    record("ask", { ...asked, params, error, result: shortened(method, params, result) });
    if (!result) return;
    if (method === "tessera_status") node.status = result;
    if (method === "chain_getFinalizedHead") view.follow(result);
    if (method === "chain_getBlock") {
      const [block, all] = [view.seeJson(result.block.header), transactionsOf(result.block)];
      block.body ??= all.map(readTransaction);
      block.sample ??= luck.pick(
        all.filter((it, at) => block.body![at].sender && it.length < SMALL),
      );
    }
  });
}

/** It is recorded only if the process that was connected still is, and so gave the answer. */
export async function askHistory(node: Machine): Promise<void> {
  const { connection } = node;
  if (!connection) return;
  const method = "tessera_signingHistory";
  const asked = { node: node.name, run: connection.run, sent: now(), method };
  const { result, error } = await Link.callAsOperator(node.host, method);
  if (!connection.link.isClosed) record("ask", { ...asked, params: [], error, result });
}

/** Long answers that are only compared with each other are recorded by their hash. */
function shortened(method: string, params: unknown[], result: any): unknown {
  if (!result) return result;
  if (method === "rpc_methods") return true;
  if (method === "tessera_status") return { ...result, keys: result.keys.filter(isNotable) };
  return method === "state_getMetadata" || params[0] === EVENTS_KEY ? hashOf(result) : result;
}

/** A status is recorded without those of its many keys that simply vote. */
function isNotable({ key, voting }: any): boolean {
  return !voting || validatorKeys.some(([first]) => first.id === key);
}

export function subscribe(node: Machine, method: string, ...params: unknown[]): void {
  send(node, method, params, (asked, { result: id, error }, connection) => {
    if (error) return record("ask", { ...asked, params, error });
    const feed = `${node.name}/${connection.number}/${id}`;
    connection.feeds.set(id, (method, result) => {
      record("notice", { ...asked, method, feed, result });
      if (method === "chain_newHead") node.head = view.seeJson(result, node).number;
      if (method !== "chain_finalizedHead") return;
      node.finalized = view.seeJson(result, node).number;
      node.onFinalized?.();
    });
  });
}
