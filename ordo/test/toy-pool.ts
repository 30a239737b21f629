/** A pool, and the accepted transactions beside it, over a chain that a test moves by hand. */

import { EventEmitter } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import type { Header } from "../src/core/codec/block.js";
import { hashOf } from "../src/core/crypto.js";
import type { Rule } from "../src/core/execution/execution.js";
import type { Node } from "../src/node/node.js";
import { Accepted, type Taken } from "../src/pool/accepted.js";
import { restored, save, type Disk } from "../src/pool/kept.js";
import { Pool, type Refusal } from "../src/pool/pool.js";
import { resultOf, type Subscriber } from "../src/rpc/session.js";
import { watcher } from "../src/rpc/watches.js";
import { finish, type Steps } from "../src/steps.js";

/** A transaction is text: its sender, nonce, steps of tip, last block and places. A head is each sender's nonce. */
export const transaction = (text: string) => Buffer.from(text);
const head = (nonces: Record<string, number>) => ({ number: 0, ...nonces }) as unknown as Header;

/** What an author is given, one at a time. Each `next` says why the last was left out, if it was. */
export function* candidates(pool: Pool, most: number): Generator<Buffer, void, Rule | undefined> {
  const selection = pool.select(most);
  for (let batch; (batch = selection.next(1)).length > 0;) {
    selection.report(batch, [(yield batch[0].transaction) ?? null]);
  }
}

export function diskOf(records: Map<string, unknown>): Disk {
  return {
    keys: (prefix: string) => [...records.keys()].filter((key) => key.startsWith(prefix)),
    read: <T>(_: unknown, key: string) => records.get(key) as T,
    write: (_: unknown, key: string, value: unknown) => void records.set(key, value),
    delete: (key: string) => void records.delete(key),
    flush: async () => {},
  };
}

/** A disk to which those were imported, with no fields. */
export function imported(...texts: string[]): Map<string, unknown> {
  const records = new Map<string, unknown>();
  for (const text of texts) save(diskOf(records), restored(transaction(text)));
  return records;
}

/** `records` is the disk, which a later pool may be given. */
export function newPool(
  count = 100,
  records = new Map<string, unknown>(),
  keptCount = 10_000,
  caughtUp = true,
  patientHeads?: number,
) {
  const nonce = (at: Header, sender: string) =>
    (at as unknown as Record<string, number>)[sender] ?? 0;
  const validated: string[] = [];
  const chain = {
    nonce: (at: Header, sender: string) => (nonce(at, "no nonces") ? undefined : nonce(at, sender)),
    foresee() {},
    placesOf: (_: Header, bytes: Buffer) => Number(String(bytes).split(" ")[4]) || 1,
    program: (at: Header) => ({ id: `${nonce(at, "upgraded")} ${nonce(at, "no signatures")}` }),
    identify(_: Header, bytes: Buffer) {
      const [sender, own, tip = 0] = String(bytes).split(" ");
      return own ? { sender, nonce: Number(own), tip: BigInt(tip) * 10n ** 7n } : undefined;
    },
    eraOf: (bytes: Buffer) =>
      Number(String(bytes).split(" ")[3]) ? { period: 4096, phase: 0 } : undefined,
    validate(at: Header, bytes: Buffer) {
      validated.push(String(bytes));
      const [sender, own, tip = 0, last] = String(bytes).split(" ");
      if (!own || nonce(at, "upgraded")) return { refused: "malformed" };
      if (nonce(at, "no signatures")) return { refused: "signature" };
      const priority = BigInt(tip) + BigInt(nonce(at, "bonus"));
      const accountNonce = nonce(at, sender);
      // These two spare a transaction with no era, so that a test can send a rival.
      if (nonce(at, `${sender} is short`) && last) return { refused: "fee" };
      if (nonce(at, `${sender}'s fork has lost`) && last) return { refused: "signature" };
      if (nonce(at, `${sender} is broke`)) return { refused: "fee" };
      if (Number(own) < accountNonce) return { refused: "stale" };
      const lastBlock = Number(last) || undefined;
      if (lastBlock && lastBlock <= at.number) return { refused: "signature" };
      return { sender, nonce: Number(own), accountNonce, priority, lastBlock };
    },
  };
  const validateAll = async (at: Header, all: Buffer[]) =>
    all.map((bytes) => ({ answer: chain.validate(at, bytes), millis: 0.1 }));
  const pool = new Pool(
    Object.assign(chain, { validateAll }),
    head({}),
    1024 * count,
    patientHeads,
  );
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
    /** Every era begins at block 0, which is another once F says that a fork has lost. */
    finalizedHash: () =>
      Object.keys(told.finalized).some((it) => it.endsWith("has lost")) ? "another" : undefined,
  };
  const told = { head: head({}), finalized: head({}) };
  const consensus = {
    answersClients: caughtUp,
    diverged: false,
    slot: 100,
    slots: { U: 6000, perUnit: 1 },
  };
  const node = Object.assign(new EventEmitter(), { pool, chain, store, told, consensus });
  const disk = diskOf(records);
  const accepted = new Accepted(node as unknown as Node, disk, 1024 * keptCount);
  /** These heads have no ancestors to search, so the blocks of the head's chain are listed. */
  const holders = new Map<string, Header>();
  accepted.fates.blockHolding = (bytes) => holders.get(String(bytes));
  accepted.fates.recentBlockHolding = () => undefined;
  accepted.fates.findingUse = function* (sender, nonce) {
    const text = [...holders.keys()].find((it) => `${it} `.startsWith(`${sender} ${nonce} `));
    return text ? { transaction: text, block: holders.get(text)!, index: 0 } : undefined;
  };
  const watch = watcher(Object.assign(node, { accepted }) as unknown as Node);
  const take = (text: string, origin = "client") =>
    accepted.accept(transaction(text), { origin, isOwn: true });
  return {
    node,
    pool,
    accepted,
    disk,
    consensus,
    accept: (text: string, origin?: string) => (take(text, origin) as Partial<Refusal>).why,
    validated,
    nextNonce: (sender: string) => finish(accepted.findingNonce(sender)),
    setParent: (nonces: Record<string, number>) => void (parent.header = head(nonces)),
    diverge: () => node.emit("diverged"),
    submit: (...texts: string[]) => texts.map((text) => pool.submit(transaction(text))?.why),
    reason: (text: string) => pool.submit(transaction(text))?.reason,
    ready: () => [...candidates(pool, 1e9)].map(String),
    statusOf: (text: string) => statuses.get(hashOf(transaction(text))),
    watch(text: string) {
      const heard: unknown[] = [];
      const subscriber = {
        notify: (give: () => unknown) => heard.push(finish(resultOf(give()) as Steps<unknown>)),
      };
      watch(subscriber as unknown as Subscriber, take(text) as Taken);
      return heard;
    },
    async finalize(nonces: Record<string, number>, body: string[]) {
      told.finalized = head(nonces);
      node.emit("finalized", blocks(body));
      await accepted.review.pass;
    },
    async move(nonces: Record<string, number>, retracted: string[], enacted: string[]) {
      told.head = head(nonces);
      for (const text of retracted) holders.delete(text);
      for (const text of enacted) holders.set(text, blocks(enacted)[0] as Header);
      node.emit("head", { retracted: blocks(retracted), enacted: blocks(enacted) });
      pool.moveHead(told.head, [retracted.map(transaction)], [enacted.map(transaction)]);
      while (!pool.arrivals.isIdle) await sleep(1);
      await accepted.review.pass;
    },
  };
}

export const run = (sender: string, from: number, count: number, priority = 0) =>
  Array.from({ length: count }, (_, index) => `${sender} ${from + index} ${priority}`);
