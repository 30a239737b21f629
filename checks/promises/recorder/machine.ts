import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Signer } from "../../attacks/protocol/transactions.js";
import { type Client, launcher } from "../../clients/repository.js";
import { command, ENVIRONMENT, JOURNAL, Port, toToml } from "../common/layout.js";
import type { Link } from "../common/link.js";
import { say, until } from "../common/time.js";
import { folder, record } from "./run.js";

const STOP_MILLIS = 60_000;
const CLOSE_MILLIS = 5000;
const PARTS = {
  chain: "data/chain",
  signing: "data/signing",
  data: "data",
  mirror: "mirror",
};

export type Part = keyof typeof PARTS | "journal";
export type Role = "single" | "paired" | "signer";

/** The clients' one connection to a run of a node. */
export interface Connection {
  link: Link;
  run: number;
  number: number;
  feeds: Map<string, (method: string, result: any) => void>;
}

/** A node or a signer, with a folder and an address of its own, and what clients know of it. */
export class Machine {
  /** The first of its keys, which stands for it where an act needs one. */
  readonly key?: Signer;
  home: string;
  process?: ChildProcess;
  run = 0;
  plant?: string;
  /** Whether it runs with the lab's hooks, if it is a Kestrel. Those let its clock be set. */
  hasClock = true;
  /** Whether its next start logs to a full pipe. */
  isLogUnread = false;
  /** What its next start must be said to lack. */
  readonly lost: string[] = [];
  readonly settings: Record<string, unknown>;
  private isDoomed = false;

  connection?: Connection;
  connections = 0;
  status?: any;
  head = 0;
  finalized = 0;
  /** Clients send it no new transactions. */
  isAway = false;
  /** Nor do they ask it about nonces, and both last through a restart. */
  hasNoWallets = false;
  /** One of the busiest user's, which an earlier run had finalized. */
  usedNonce?: number;
  onFinalized?: () => void;
  onAccepted?: () => void;

  constructor(
    readonly name: string,
    public client: Client,
    readonly role: Role,
    readonly host: string,
    readonly keys: Signer[],
  ) {
    this.key = keys[0];
    this.home = `${folder}/${name}`;
    const signs = this.key && role !== "paired";
    this.settings = {
      genesis: "../genesis.bin",
      data: "data",
      "http.listen": `${host}:${Port.Status}`,
      "validator.mirror": "mirror",
      ...(signs && { "validator.seed_file": "seeds.txt" }),
    };
  }

  get config(): string {
    return `${this.home}/node.toml`;
  }

  furnish(seeds: string): void {
    fs.mkdirSync(this.home);
    if (seeds) fs.writeFileSync(`${this.home}/seeds.txt`, seeds, { mode: 0o600 });
    this.setPlant(undefined);
    this.setClock(0);
    this.configure();
  }

  configure(changes: Record<string, unknown> = {}): void {
    Object.assign(this.settings, changes);
    const clock = this.client === "ordo" && { "test.clock_offset_file": "offset" };
    fs.writeFileSync(this.config, toToml({ ...this.settings, ...clock }));
  }

  /** Kestrel's hooks plant this bug from its next start. */
  setPlant(plant: string | undefined): void {
    this.plant = plant;
    const hooks = { clock_offset_file: "offset", plant };
    fs.writeFileSync(`${this.home}/test-hooks.json`, JSON.stringify(hooks));
  }

  setClock(offsetMillis: number): void {
    record("clock", { node: this.name, offsetMillis });
    fs.writeFileSync(`${this.home}/offset.new`, `${offsetMillis}`);
    fs.renameSync(`${this.home}/offset.new`, `${this.home}/offset`);
  }

  identity(): Promise<string> {
    return command(launcher(this.client), "identity", "--config", this.config);
  }

  /** The sum of the series of that name. It is NaN if there is none, or no answer. */
  async metric(name: string): Promise<number> {
    const page = await fetch(`http://${this.host}:${Port.Status}/metrics`).then(
      (response) => response.text(),
      () => "",
    );
    const values = [...page.matchAll(new RegExp(`^${name}(?:{.*})? (.*)`, "gm"))];
    return values.length > 0 ? values.reduce((sum, [, value]) => sum + Number(value), 0) : NaN;
  }

  start(): void {
    if (this.process) return;
    const { name: node, client, plant } = this;
    const run = ++this.run;
    record("start", { node, run, client, plant, lost: this.lost.splice(0) });
    this.isAway = this.hasNoWallets;
    this.isDoomed = false;
    const log = this.isLogUnread ? this.openFullPipe() : fs.openSync(`${this.home}/node.log`, "a");
    const words = [this.role === "signer" ? "signer" : "run", "--config", this.config];
    const KESTREL_HOOKS = client === "kestrel" && this.hasClock ? "1" : "";
    // A plant rewrites a class, which the start cache would have loaded already.
    const KESTREL_OPTS = `${ENVIRONMENT.KESTREL_OPTS}${plant ? " -XX:AOTMode=off" : ""}`;
    this.process = spawn(launcher(client), words, {
      stdio: ["ignore", log, log],
      env: { ...ENVIRONMENT, KESTREL_HOOKS, KESTREL_OPTS },
    });
    fs.closeSync(log);
    this.process.on("exit", (code, signal) => {
      record("exit", { node, run, isPlanned: this.isDoomed, why: `${code ?? signal}` });
      if (!this.isDoomed) say(`${node} EXITED BY ITSELF (${code ?? signal})`);
      this.process = this.status = undefined;
    });
  }

  async stop(signal: NodeJS.Signals): Promise<void> {
    if (!this.process) return;
    const exited = once(this.process, "exit");
    this.isDoomed = true;
    this.process.kill(signal);
    if (!(await Promise.race([exited, sleep(STOP_MILLIS, false, { ref: false })]))) {
      record("exit", { node: this.name, isPlanned: false, why: `it ignored ${signal}` });
      this.process?.kill("SIGKILL");
    }
    await exited;
    await until(() => !this.connection, CLOSE_MILLIS);
  }

  empty(part: Part): void {
    this.remove(this.pathOf(part));
    this.lost.push(`empty-${part}`);
  }

  async copyFolders(): Promise<void> {
    this.remove("old");
    fs.mkdirSync(`${this.home}/old`);
    for (const path of [PARTS.data, PARTS.mirror].map((it) => `${this.home}/${it}`)) {
      if (fs.existsSync(path)) await command("cp", "-a", path, `${this.home}/old`);
    }
  }

  /** Puts back what `copyFolders` saved. */
  restore(part: Part): void {
    const old = `${this.home}/old/${this.pathOf(part)}`;
    this.remove(this.pathOf(part));
    if (fs.existsSync(old)) fs.renameSync(old, `${this.home}/${this.pathOf(part)}`);
    this.lost.push(`old-${part}`);
  }

  remove(path: string): void {
    fs.rmSync(`${this.home}/${path}`, { recursive: true, force: true });
  }

  /** Whoever holds it counts as its reader, so a write blocks and does not fail. */
  private openFullPipe(): number {
    const path = `${this.home}/pipe`;
    this.remove("pipe");
    execFileSync("mkfifo", [path]);
    const pipe = fs.openSync(path, "r+");
    const filler = fs.openSync(path, fs.constants.O_WRONLY | fs.constants.O_NONBLOCK);
    // It writes as much as fits.
    fs.writeSync(filler, Buffer.alloc(2 ** 21));
    fs.closeSync(filler);
    return pipe;
  }

  private pathOf(part: Part): string {
    return part === "journal" ? JOURNAL[this.client] : PARTS[part];
  }
}
