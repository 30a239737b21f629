/** A thread that runs the program, as the node sees it. See journal/decisions/ordo/ordo-threads.md. */

import { once } from "node:events";
import { Worker } from "node:worker_threads";
import type { Stored } from "../chain/states.js";
import type { ChainStore } from "../chain/store.js";
import type { Header } from "../core/codec/block.js";
import { STACK_MIB } from "../core/sandbox/versions.js";
import type { Update } from "../core/trie/edit.js";
import { LocalFault } from "../disk.js";
import type { Jobs } from "./jobs.js";
import { pack, unpack } from "./messages.js";
import type { Base, Packed, Reply, Request, Setup } from "./messages.js";

/** Pages go on to other threads in the form in which they came. */
const packedForms = new WeakMap<Update["pages"], Packed>();

export function unpacked(packed: Packed): Update["pages"] {
  const pages = unpack(packed);
  packedForms.set(pages, packed);
  return pages;
}

/** With that, the costliest block is in time on a thirtieth of a core. */
const [LEAST_PATIENCE_SECONDS, SECONDS_PER_FUEL] = [30, 30e-9];

export class Thread {
  private worker?: Worker;
  private readonly queued = new Int32Array(new SharedArrayBuffer(4));
  private readonly waiting: ((reply: Reply) => void)[] = [];
  /** The first numbers of the unwritten pages that it holds. */
  private sent = new Set<number>();
  /** For its oldest job. They are counted, so that a pause of the whole process is not. */
  private waitedSeconds = 0;
  /** Once it has ended, every job fails with this. */
  private end?: Reply;

  constructor(
    private readonly store: ChainStore,
    private readonly setup: Omit<Setup, "genesis" | "folder" | "lastPage" | "queued">,
  ) {}

  /** Otherwise its first job does. */
  start(): Worker {
    if (this.worker) return this.worker;
    const { database, genesis, states } = this.store;
    const shared = { genesis: genesis.bytes, folder: database.folder, lastPage: states.counter };
    const workerData: Setup = { ...this.setup, ...shared, queued: this.queued };
    const options = { workerData, resourceLimits: { stackSizeMb: STACK_MIB } };
    const worker = new Worker(new URL("./main.js", import.meta.url), options);
    worker.on("message", (reply: Reply) => {
      this.waiting.shift()?.(reply);
      this.waitedSeconds = 0;
      if (this.waiting.length > 0) return;
      if (!this.end) worker.unref();
      // Otherwise a job that is on its way will have it forget them.
      if ("made" in reply && reply.made) this.sent.add(reply.made);
    });
    worker.on("error", (error) => this.fail(`has died: ${error.stack ?? error}`));
    const watch = setInterval(() => this.noteSecond(worker), 1000).unref();
    worker.on("exit", (code) => {
      clearInterval(watch);
      this.fail(`has died: it ended with code ${code}`);
    });
    worker.unref();
    database.readers.add(this);
    return (this.worker = worker);
  }

  get jobCount(): number {
    return this.waiting.length;
  }

  baseOf(header: Header): Base {
    return { header: header.bytes, address: this.store.state(header).address };
  }

  /** For a job that reads the state of `at`. If it fails, that judges nothing (X6). */
  async run<K extends keyof Jobs>(at: Header | Stored, job: K, ...input: Parameters<Jobs[K]>) {
    const { database, states } = this.store;
    const stored = "address" in at ? at : { ...at, address: this.store.state(at).address };
    const reply = this.end ?? (await this.ask({ job, input, unwritten: this.unwritten() }));
    if ("lacking" in reply) return states.lack(reply.lacking, stored);
    if ("unread" in reply) throw database.fault(reply.unread);
    if ("failure" in reply) throw reply.failure;
    return reply.output as ReturnType<Jobs[K]>;
  }

  private ask(request: Request): Promise<Reply> {
    const worker = this.start();
    worker.ref();
    Atomics.add(this.queued, 0, 1);
    worker.postMessage(request);
    return new Promise((resolve) => this.waiting.push(resolve));
  }

  private unwritten(): Request["unwritten"] {
    const unwritten: Request["unwritten"] = new Map();
    for (const [first, pages] of this.store.states.unwritten) {
      const isSent = this.sent.has(first);
      unwritten.set(first, isSent ? undefined : (packedForms.get(pages) ?? pack(pages)));
    }
    this.sent = new Set(unwritten.keys());
    return unwritten;
  }

  private noteSecond(worker: Worker): void {
    const { blockFuel, beginFuel, endFuel } = this.store.params;
    const patience = LEAST_PATIENCE_SECONDS + SECONDS_PER_FUEL * (beginFuel + blockFuel + endFuel);
    if (this.waiting.length === 0 || ++this.waitedSeconds < patience) return;
    this.fail(`hangs: it has not answered for ${this.waitedSeconds} s`);
    void worker.terminate();
  }

  private fail(what: string): void {
    this.end ??= { failure: new LocalFault(`a thread that runs programs ${what}`) };
    for (const resolve of this.waiting.splice(0)) resolve(this.end);
  }

  /** It first does the jobs that it has. */
  async stop(): Promise<void> {
    this.store.database.readers.delete(this);
    if (this.end || !this.worker) return;
    this.end = { failure: new LocalFault("the thread was stopped") };
    this.worker.ref();
    this.worker.postMessage("close");
    await once(this.worker, "exit");
  }
}
