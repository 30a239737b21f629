// One thread of the clients of receipts.ts. It says when it is ready, is told when to begin, and
// ends with an outcome.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import { WebSocket, WebSocketServer } from "ws";
import { Session } from "../attacks/harness/rpc.js";
import { call, Signer } from "../attacks/protocol/transactions.js";
import { type Hex, ROOT } from "../clients/repository.js";

export interface Job {
  url: string;
  genesis: Hex;
  ids: Hex[];
  seeds: Hex[];
  seconds: number;
  task:
    | { kind: "pay"; place: number; of: number; rate: number; isWatching: boolean }
    | { kind: "feeds"; place: number; of: number; feeds: number }
    | { kind: "office" }
    | { kind: "far" };
}

export interface Sample {
  kind: string;
  due: number;
  heard: number;
  block: string;
  bytes?: number;
}

export interface Outcome {
  samples: Sample[];
  /** What each address was paid. */
  totals: Map<string, bigint>;
  retries: number;
}

const { PaymentClient, addressOf } = await import(`${ROOT}light/dist/src/index.js`);
const [OFFICE_ACCOUNTS, CONNECTIONS, ONE_WAY_MILLIS, FAR_TILLS] = [100_000, 20, 40, 4];
const { url, genesis, ids, seeds, seconds, task }: Job = workerData;
const addresses: string[] = ids.map((id) => addressOf(id));
const outcome: Outcome = { samples: [], totals: new Map(), retries: 0 };

const connect = (to = url) =>
  new PaymentClient({
    genesisHash: genesis,
    nodes: [to],
    WebSocket,
    onTrouble: () => outcome.retries++,
  });
const credit = (to: string, amount: bigint) =>
  outcome.totals.set(to, (outcome.totals.get(to) ?? 0n) + amount);

async function start(): Promise<number> {
  parentPort!.postMessage("ready");
  return (await once(parentPort!, "message"))[0];
}

/** A few accounts pay, and are paid, far more often than the rest. */
const skewed = (bound: number) => Math.floor(bound * Math.random() ** 3);

class Payer {
  private readonly signer: Signer;
  private nonce = 0;

  constructor(private readonly index: number) {
    this.signer = new Signer(seeds[index]);
  }

  sign() {
    const to = (this.index + 1 + skewed(ids.length - 1)) % ids.length;
    const payee = Math.random() < 0.5 || this.index === 0 ? to : skewed(this.index);
    const amount = BigInt(1 + skewed(1e9));
    credit(addresses[payee], amount);
    const signed = this.signer.transaction(
      genesis,
      this.nonce++,
      call.transfer(ids[payee], amount),
    );
    return { signed, to: addresses[payee], amount };
  }
}

type Payment = ReturnType<Payer["sign"]>;

/** Gives the block's hash. */
async function pay(client: any, { signed, to, amount }: Payment): Promise<string> {
  const { outcome, events, block } = await client.pay(signed);
  assert.ok(outcome === "succeeded" && events[0].fields.to === to);
  assert.equal(events[0].fields.amount, `${amount}`);
  return block.hash;
}

async function watch(session: Session, { signed }: Payment): Promise<string> {
  for (; ; outcome.retries++, await sleep(250)) {
    const block = await new Promise<string | undefined>((end) => {
      const hear = (news: any) => news.finalized && end(news.finalized);
      void session
        .call("author_submitAndWatchExtrinsic", [signed], hear)
        .then(({ error }) => error && end(undefined));
    });
    if (block) return block;
  }
}

async function keepPaying({ place, of, rate, isWatching }: Job["task"] & { kind: "pay" }) {
  const mine = [...ids.keys()].slice(0, -2 * FAR_TILLS).filter((index) => index % of === place);
  const payers = mine.map((index) => new Payer(index));
  const payments = Array.from({ length: rate * seconds }, () => {
    const sender = skewed(payers.length);
    return { line: sender % CONNECTIONS, ...payers[sender].sign() };
  });
  const lines = await Promise.all(
    Array.from({ length: CONNECTIONS }, () => (isWatching ? Session.open(url) : connect())),
  );
  const kind = isWatching ? "watches" : "receipts";
  const began = await start();
  const ends = [];
  for (const [index, payment] of payments.entries()) {
    const due = began + (1000 * index) / rate;
    if (due > Date.now()) await sleep(due - Date.now());
    const end = (isWatching ? watch : pay)(lines[payment.line], payment);
    ends.push(end.then((block) => outcome.samples.push({ kind, due, heard: Date.now(), block })));
  }
  await Promise.all(ends);
}

/** A way to the node with a round trip of 80 ms, which counts what comes back. */
async function farLine() {
  const line = { url: "", bytes: 0 };
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (near) => {
    const far = new WebSocket(url);
    const opened = once(far, "open");
    near.on("message", async (text) => {
      await Promise.all([opened, sleep(ONE_WAY_MILLIS)]);
      far.send(String(text));
    });
    far.on("message", (text: Buffer) => {
      line.bytes += text.length;
      setTimeout(() => near.send(String(text)), ONE_WAY_MILLIS);
    });
  });
  await once(server, "listening");
  line.url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return line;
}

/** Tills that pay one at a time, and as many bare watches, which learn no outcome. */
async function payFromAfar() {
  const began = await start();
  const till = async (index: number) => {
    const [line, payer] = [await farLine(), new Payer(ids.length - 1 - index)];
    const isWatching = index >= FAR_TILLS;
    const client = isWatching ? await Session.open(line.url) : connect(line.url);
    while (Date.now() < began + 1000 * seconds) {
      const [due, before] = [Date.now(), line.bytes];
      const block = await (isWatching ? watch : pay)(client, payer.sign());
      const kind = isWatching ? "far watch" : "far till";
      outcome.samples.push({ kind, due, heard: Date.now(), block, bytes: line.bytes - before });
      await sleep(500 * Math.random());
    }
  };
  await Promise.all(Array.from({ length: 2 * FAR_TILLS }, (_, index) => till(index)));
}

async function follow(kind: string, accounts: string[], signal: AbortSignal): Promise<void> {
  const ours = new Set(accounts);
  addresses.filter((address) => ours.has(address)).forEach((address) => credit(address, 0n));
  try {
    for await (const { events } of connect().feed(accounts, 1, { signal })) {
      const heard = Date.now();
      for (const { name, fields, block } of events) {
        if (name !== "Transfer" || !ours.has(fields.to)) continue;
        credit(fields.to, BigInt(fields.amount));
        outcome.samples.push({ kind, due: heard, heard, block: block.hash });
      }
    }
  } catch (error) {
    if (!signal.aborted) throw error;
  }
}

/** Each feed has a connection of its own. */
async function followAll(kind: string, lists: string[][]) {
  const endings = lists.map(() => new AbortController());
  const feeds = lists.map((accounts, index) => follow(kind, accounts, endings[index].signal));
  await start();
  await once(parentPort!, "message");
  endings.forEach((ending) => ending.abort());
  await Promise.all(feeds);
}

if (task.kind === "pay") await keepPaying(task);
if (task.kind === "far") await payFromAfar();
if (task.kind === "feeds") {
  const mine = addresses.slice(0, task.feeds).filter((_, index) => index % task.of === task.place);
  await followAll(
    "feeds' deposits",
    mine.map((address) => [address]),
  );
}
if (task.kind === "office") {
  const idle = Array.from(
    { length: OFFICE_ACCOUNTS - ids.length },
    () => `0x${randomBytes(32).toString("hex")}`,
  );
  await followAll("office's deposits", [[...addresses, ...idle]]);
}
parentPort!.postMessage(outcome);
