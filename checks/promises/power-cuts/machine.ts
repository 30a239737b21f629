import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, type Hex, launcher } from "../../clients/repository.js";
import { command, ENVIRONMENT, Port, toToml } from "../common/layout.js";
import type { Link } from "../common/link.js";
import { now, until } from "../common/time.js";
import { Disk, Saved } from "./disk.js";
import { fail, folder, options, SLOT_MILLIS } from "./run.js";

export const SYNCS_LIBRARY = `${folder}/syncs.so`;

export type Role = "single" | "paired" | "signer";
/** Something that a node lets out. */
export type Event = "vote" | "seal" | "accept" | "final";

/** A node or a signer, with its data on one disk and its mirror on another. */
export class Machine {
  readonly home: string;
  process?: ChildProcess;
  run = 0;
  startedAt = 0;
  hasCrashed = false;
  /** It is kept from its peers until it has been audited, so that it has nothing but its disk to go by. */
  isHeld = false;
  /** While it is cut off: the nodes that it can meet, and itself. */
  island?: Machine[];
  isAudited = false;
  hasAnswered = false;
  wasTrusted = false;
  link?: Link;
  status?: any;
  /** The highest finalized number that it has told of. */
  told = 0;
  private readonly disks: Disk[];
  private readonly settings: Record<string, unknown>;
  private readonly waiting = new Map<Event, () => void>();
  private isDoomed = false;

  constructor(
    readonly name: string,
    readonly client: Client,
    readonly role: Role,
    readonly host: string,
    readonly validator: { key: Hex; seed: Hex },
  ) {
    this.home = `${folder}/${name}`;
    this.disks = [new Disk(`${this.home}/disk`, "768M"), new Disk(`${this.home}/other`, "32M")];
    const signing = { "validator.seed_file": "seeds.txt", "validator.mirror": "other/mirror" };
    this.settings = {
      genesis: "disk/genesis.bin",
      data: "disk/data",
      "http.listen": `${host}:${Port.Status}`,
      ...(role !== "paired" && signing),
    };
  }

  async furnish(): Promise<void> {
    for (const disk of this.disks) await disk.create();
    fs.copyFileSync(`${folder}/genesis.bin`, `${this.home}/disk/genesis.bin`);
    fs.writeFileSync(`${this.home}/seeds.txt`, `${this.validator.seed}\n`, { mode: 0o600 });
    this.makeNew();
  }

  /** Leaves it as it was before its first start, with the launch declared (spec S2). */
  makeNew(): void {
    for (const part of ["disk/data", "other/mirror", "disk/genesis.bin.launch"]) {
      fs.rmSync(`${this.home}/${part}`, { recursive: true, force: true });
    }
    fs.mkdirSync(`${this.home}/disk/genesis.bin.launch`);
  }

  configure(changes: Record<string, unknown>): void {
    fs.writeFileSync(`${this.home}/node.toml`, toToml(Object.assign(this.settings, changes)));
  }

  identity(): Promise<string> {
    return command(launcher(this.client), "identity", "--config", `${this.home}/node.toml`);
  }

  /** It must be stopped (spec R5.2). */
  async exportAccepted(): Promise<Hex[]> {
    const file = `${this.home}/accepted.txt`;
    const words = ["accepted", "export", "--file", file, "--config", `${this.home}/node.toml`];
    await command(launcher(this.client), ...words);
    return (fs.readFileSync(file, "utf8").match(/^\S+/gm) ?? []) as Hex[];
  }

  async flush(): Promise<void> {
    await Promise.all(this.disks.map((disk) => disk.flush()));
  }

  start({ isHeld = false, dieAtSync = 0 } = {}): void {
    if (this.process) return;
    this.note(`start ${++this.run}${dieAtSync ? `, to die just before sync ${dieAtSync}` : ""}`);
    const log = fs.openSync(`${this.home}/node.log`, "a");
    const words = [this.role === "signer" ? "signer" : "run", "--config", `${this.home}/node.toml`];
    const syncs = { LD_PRELOAD: SYNCS_LIBRARY, SYNCS: options.syncs, DIE_AT_SYNC: `${dieAtSync}` };
    this.process = spawn(launcher(this.client), words, {
      stdio: ["ignore", log, log],
      env: { ...ENVIRONMENT, ...syncs },
    });
    fs.closeSync(log);
    this.isHeld = isHeld;
    this.startedAt = now();
    this.isAudited = this.hasAnswered = this.isDoomed = false;
    this.process.on("exit", (code, signal) => {
      this.process = this.status = undefined;
      if (this.isDoomed || (dieAtSync && signal === "SIGKILL")) return;
      this.hasCrashed = true;
      const lastLines = this.lastLog().trim().split("\n").slice(-3);
      fail("exited by itself", this.name, `${code ?? signal}: ${lastLines.join(" / ")}`);
    });
  }

  async kill(): Promise<void> {
    if (!this.process) return;
    this.isDoomed = true;
    this.process.kill("SIGKILL");
    await once(this.process, "exit");
  }

  /** The kill comes first, so that no process ever sees a failed write. */
  async cutPower(saved: Saved): Promise<void> {
    await Promise.all([this.kill(), Disk.shutDown(this.disks, saved)]);
    this.note(`power cut; saved: ${Saved[saved]}`);
    await this.disconnected();
    for (const disk of this.disks) await disk.remount();
  }

  async disconnected(): Promise<void> {
    await until(() => !this.link, 5000);
  }

  /** Returns at once when that is next seen, so that a cut can follow within a millisecond or so. */
  next(event: Event, slots = 6): Promise<void> {
    const seen = new Promise<void>((resolve) => this.waiting.set(event, resolve));
    return Promise.race([sleep(slots * SLOT_MILLIS), seen]);
  }

  hasLetOut(event: Event): void {
    this.waiting.get(event)?.();
  }

  /** What it has logged since it was last started. */
  lastLog(): string {
    return fs.readFileSync(`${this.home}/node.log`, "utf8").replace(/^[^]*====.*/, "");
  }

  private note(words: string): void {
    fs.appendFileSync(`${this.home}/node.log`, `==== ${new Date().toISOString()} ${words}\n`);
  }
}
