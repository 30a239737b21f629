/** A pool, and the accepted transactions beside it, over a chain that a test moves by hand. */

import { EventEmitter } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import type { Header } from "../src/codec/block.js";
import { hashOf } from "../src/crypto.js";
import type { Node } from "../src/node/node.js";
import { Accepted } from "../src/pool/accepted.js";
import { Imported } from "../src/pool/imported.js";
import { Pool } from "../src/pool/pool.js";
import type { Subscriber } from "../src/rpc/session.js";
import { watcher } from "../src/rpc/watches.js";
import { finish } from "../src/steps.js";

/** A transaction is text: its sender, nonce, priority and last block. A head is each sender's nonce. */
export const transaction = (text: string) => Buffer.from(text);
const head = (nonces: Record<string, number>) => ({ number: 0, ...nonces }) as unknown as Header;

/** `records` is the disk, which a later pool may be given. */
export function newPool(
  count = 100,
  records = new Map<string, unknown>(),
  keptCount = 10_000,
  caughtUp = true,
) {
  const nonce = (at: Header, sender: string) =>
    (at as unknown as Record<string, number>)[sender] ?? 0;
  const validated: string[] = [];
  const chain = {
    nonce: (at: Header, sender: string) => (nonce(at, "no nonces") ? undefined : nonce(at, sender)),
    validate(at: Header, bytes: Buffer) {
      validated.push(String(bytes));
      const [sender, own, tip = 0, last] = String(bytes).split(" ");
      const priority = BigInt(tip) + BigInt(nonce(at, "bonus"));
      const accountNonce = nonce(at, sender);
      // These two spare a transaction with no era, so that a test can send a rival.
      if (nonce(at, `${sender} is short`) && last) return { refused: "fee" };
      if (nonce(at, `${sender}'s fork has lost`) && last) return { refused: "signature" };
      if (nonce(at, `${sender} is broke`)) return { refused: "fee" };
      if (Number(own) < accountNonce) return { refused: "stale" };
      const lastBlock = Number(last) || undefined;
      if (lastBlock && lastBlock <= at.number) return { refused: "expired" };
      return { sender, nonce: Number(own), accountNonce, priority, lastBlock };
    },
  };
  const pool = new Pool(chain, head({}), 1024 * count);
  const statuses = new Map<string, unknown>();
  pool.on("status", (hash, status) => statuses.set(hash, status));
  /** A block's hash is its body. */
  const blocks = (body: string[]) =>
    body.length > 0
      ? [{ hash: body.join(), number: told.head.number || 1, slot: consensus.slot }]
      : [];
  /** Of every block. */
  const parent = { header: head({}) };
  const store = {
    body: (hash: string) => hash.split(",").map(transaction),
    header: () => parent.header,
  };
  const told = { head: head({}), finalized: head({}) };
  const consensus = { answersClients: caughtUp, diverged: false, slot: 100 };
  const node = Object.assign(new EventEmitter(), { pool, chain, store, told, consensus });
  const disk = {
    keys: (prefix: string) => [...records.keys()].filter((key) => key.startsWith(prefix)),
    read: <T>(_: unknown, key: string) => records.get(key) as T,
    write: (_: unknown, key: string, value: unknown) => void records.set(key, value),
    delete: (key: string) => void records.delete(key),
    flush: async () => {},
  };
  const accepted = new Accepted(node as unknown as Node, disk, 1024 * keptCount);
  const imported = new Imported(node as unknown as Node, accepted, disk);
  accepted.load();
  imported.load();
  const watch = watcher({ accepted });
  const accept = (text: string, origin = "client") =>
    accepted.accept(transaction(text), origin)?.why;
  return {
    pool,
    accepted,
    disk,
    consensus,
    accept,
    validated,
    nextNonce(sender: string) {
      finish(imported.adopting());
      return finish(accepted.findingNonce(sender));
    },
    setParent: (nonces: Record<string, number>) => void (parent.header = head(nonces)),
    diverge: () => node.emit("diverged"),
    submit: (...texts: string[]) => texts.map((text) => pool.submit(transaction(text))?.why),
    reason: (text: string) => pool.submit(transaction(text))?.reason,
    ready: () => [...pool.candidates(1e9)].map(String),
    statusOf: (text: string) => statuses.get(hashOf(transaction(text))),
    watch(text: string) {
      const heard: unknown[] = [];
      const subscriber = { notify: (give: () => unknown) => heard.push(give()) };
      accept(text);
      watch(subscriber as unknown as Subscriber, hashOf(transaction(text)));
      return heard;
    },
    async finalize(nonces: Record<string, number>, body: string[]) {
      told.finalized = head(nonces);
      node.emit("finalized", blocks(body));
      await imported.pass;
      await accepted.review;
    },
    async move(nonces: Record<string, number>, retracted: string[], enacted: string[]) {
      told.head = head(nonces);
      node.emit("head", { retracted: blocks(retracted), enacted: blocks(enacted) });
      pool.moveHead(told.head, [retracted.map(transaction)], [enacted.map(transaction)]);
      while (pool.arrivals["state"] === "working") await sleep(1);
      await imported.pass;
      await accepted.review;
    },
  };
}

export const run = (sender: string, from: number, count: number, priority = 0) =>
  Array.from({ length: count }, (_, index) => `${sender} ${from + index} ${priority}`);
