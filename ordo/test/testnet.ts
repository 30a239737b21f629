/** A network of real Ordo processes on loopback, running the real program. */

import { spawn, spawnSync, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { stringify } from "smol-toml";
import type { Header, Params } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { blake2b, KeyPair } from "../src/core/crypto.js";
import { CODE } from "../src/core/sandbox/overlay.js";
import { MAIN, type Json } from "./process.js";
import { accountKey, accountWith, FULL_PRESET, transfer, writeGenesis } from "./program.js";
import { stakingPairs } from "#generators/wallet.js";

const PERIOD = 8;
/** No other process has this loopback address, so a node's ports stay free while it is down. */
const HOST = [127, 128 + (process.pid >> 16), (process.pid >> 8) & 255, process.pid & 255].join(
  ".",
);
/** Below those that the system hands out. None is used twice, so no node meets an earlier test's. */
let lastPort = 10_400;
const DEADLINE_MILLIS = 90_000;

/** X9 */
export const FAST_PRESET = {
  slotMillis: 250,
  timings: { gossipMillis: 500, widthMillis: 400, heardMillis: 1000 },
};

const seed = (label: string) => blake2b(Buffer.from(label));
export const member = (index: number) => new KeyPair(seed(`member ${index}`));
const memberKey = (index: number) => member(index).key;

/** What was waited for can no longer happen. */
class Hopeless extends Error {}

/** Waits for something truthy. Most errors count as "not yet", since a node may be starting. */
export async function until<T>(what: string, probe: () => Promise<T> | T): Promise<NonNullable<T>> {
  let cause;
  for (const end = Date.now() + DEADLINE_MILLIS; Date.now() < end; await sleep(50)) {
    try {
      const value = await probe();
      if (value) return value;
    } catch (error) {
      if (error instanceof Hopeless) throw error;
      cause = error;
    }
  }
  throw new Error(`gave up waiting until ${what}`, { cause });
}

/** For the nodes of a file's tests. */
export const nodeOptions: string[] = [];

export class TestNode {
  output = "";
  environment: NodeJS.ProcessEnv = {};
  /** The most files that it may have open. */
  openFiles?: number;
  private child?: ChildProcess;
  readonly config: string;

  constructor(
    readonly folder: string,
    readonly address: string,
    readonly rpcAddress: string,
  ) {
    this.config = join(folder, "node.toml");
  }

  get pid(): number {
    return this.child!.pid!;
  }

  get exitCode(): number | null {
    return this.child!.exitCode;
  }

  start(...options: string[]): this {
    const env = { ...process.env, ...this.environment };
    const args = [...nodeOptions, MAIN, "run", "--config", this.config, ...options];
    const limited = ["-c", `ulimit -n ${this.openFiles} && exec "$0" "$@"`, process.execPath];
    this.child = this.openFiles
      ? spawn("sh", [...limited, ...args], { env })
      : spawn(process.execPath, args, { env });
    for (const stream of [this.child.stdout!, this.child.stderr!]) {
      stream.on("data", (chunk) => (this.output += chunk));
    }
    return this;
  }

  /** Gives the exit code, which is null after a kill. */
  async stop(signal: NodeJS.Signals = "SIGKILL"): Promise<number | null> {
    if (this.child?.kill(signal)) await once(this.child, "close");
    return this.child?.exitCode ?? null;
  }

  /** Copies the data folder as a snapshot would, with no restart, and so with no new claim. */
  async snapshotTo(backup: string): Promise<void> {
    this.child!.kill("SIGSTOP");
    // A call that was under way may still remove a file.
    await until("it is copied", () => {
      fs.rmSync(backup, { recursive: true, force: true });
      fs.cpSync(join(this.folder, "data"), backup, { recursive: true });
      return true;
    });
    this.child!.kill("SIGCONT");
  }

  setClock(offsetMillis: number): this {
    fs.writeFileSync(join(this.folder, "clock"), `${offsetMillis}\n`);
    return this;
  }

  command(...words: string[]) {
    const args = [MAIN, ...words, "--config", this.config];
    return spawnSync(process.execPath, args, { encoding: "utf8" });
  }

  get operatorAddress(): string {
    return fs.readFileSync(join(this.folder, "data", "operator-address"), "utf8").trim();
  }

  async answer(method: string, ...params: unknown[]): Promise<Json> {
    const address = method === "tessera_signingHistory" ? this.operatorAddress : this.rpcAddress;
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    return this.post(body, address);
  }

  /** On a connection of its own, since the node may close an idle one just as it is used again. */
  async post(body: string, address = this.rpcAddress): Promise<any> {
    const sent = request(`http://${address}`, { method: "POST", agent: false }).end(body);
    return json((await once(sent, "response"))[0]);
  }

  async call(method: string, ...params: unknown[]) {
    const { result, error } = await this.answer(method, ...params);
    if (error) throw new Error(`${method}: ${JSON.stringify(error)}`);
    return result;
  }

  /** As a wallet does: it sends the same bytes again while the node has no peer to copy them (R5.3). */
  submit(transaction: string, unconfirmedTries = 0): Promise<string> {
    return until("it accepts", async () => {
      const { result, error } = await this.answer("author_submitExtrinsic", transaction);
      if (!error) return result;
      const mayPass =
        (error.code === 4006 && unconfirmedTries-- > 0) ||
        (error.code === 1016 && /no peer/.test(error.data));
      throw new (mayPass ? Error : Hopeless)(JSON.stringify(error));
    });
  }

  /** Waits until a transaction with that nonce is final here. */
  async hasUsed({ key }: KeyPair, nonce: number): Promise<void> {
    await until(
      "it is final",
      async () => (await this.call("tessera_nonceFate", key, nonce)).status === "used",
    );
  }

  /** `head` and `finalized` are those of its progress, so they are there before it is caught up. */
  reaches(what: string, accepts: (status: Json) => boolean): Promise<Json> {
    return until(what, async () => {
      const end = this.child?.exitCode ?? this.child?.signalCode ?? null;
      if (end !== null) throw new Hopeless(`the node ended with ${end} before ${what}`);
      const answer = await this.call("tessera_status");
      const status = { ...answer, ...answer.progress };
      return accepts(status) && status;
    }).catch((error) => {
      throw new Error(`${error.message}; the log ends:\n${this.output.slice(-3000)}`);
    });
  }

  votes(): Promise<Json> {
    return this.reaches("it votes", ({ keys }) => keys.every((key: Json) => key.voting));
  }

  async finalizesMore(blocks = 2): Promise<Json> {
    const { finalized } = await this.reaches("it answers", () => true);
    return this.reaches("it finalizes", (now) => now.finalized.number >= finalized.number + blocks);
  }
}

export class Testnet {
  readonly nodes: TestNode[] = [];
  readonly users: KeyPair[];
  readonly genesis: Header;
  private readonly folder = fs.mkdtempSync(join(tmpdir(), "ordo-net-"));

  /** With stake, there is a free seat for each of the `candidates`, who follow the validators. */
  constructor(
    validators: number,
    {
      slotMillis = 300,
      ageMillis = 0,
      users = 4,
      hasStake = false,
      candidates = 0,
      code = undefined as Buffer | undefined,
      timings = undefined as Params["timings"],
    } = {},
  ) {
    this.users = Array.from({ length: users }, (_, index) => new KeyPair(seed(`user ${index}`)));
    const pairs = new Map(this.users.map((user) => [accountKey(user), accountWith(10n ** 18n)]));
    const members = Array.from({ length: validators + candidates }, (_, index) => {
      return { owner: seed(`owner ${index}`), key: fromHex(memberKey(index)) };
    });
    const terms = { period: PERIOD, lock: 1000, seats: members.length };
    for (const [key, value] of hasStake ? stakingPairs(members, validators, terms) : []) {
      pairs.set(key.toString("hex"), value);
    }
    if (code) pairs.set(CODE.toString("hex"), code);
    const params = { ...FULL_PRESET, genesisMillis: Date.now() - ageMillis, slotMillis, timings };
    const set = Array.from({ length: validators }, (_, index) => memberKey(index));
    this.genesis = writeGenesis(join(this.folder, "genesis.bin"), params, set, pairs);
  }

  /** A node with the keys of those members, which knows only the first node. Not yet started. */
  add(members: number[], network: Json = {}, rpc: Json = {}, validator?: Json): TestNode {
    const folder = join(this.folder, `node-${this.nodes.length}`);
    const node = new TestNode(folder, `${HOST}:${++lastPort}`, `${HOST}:${++lastPort}`);
    const bootNodes = this.nodes.slice(0, 1).map(({ address }) => address);
    const config = {
      genesis: "../genesis.bin",
      data: "data",
      network: { listen: node.address, boot_nodes: bootNodes, ...network },
      rpc: { listen: node.rpcAddress, ...rpc },
      validator: validator ?? { seed_file: "seeds.txt", mirror: "mirror" },
      test: { clock_offset_file: "clock" },
    };
    fs.mkdirSync(folder);
    fs.writeFileSync(node.config, stringify(config));
    const seeds = members.map((index) => toHex(seed(`member ${index}`)));
    fs.writeFileSync(join(folder, "seeds.txt"), seeds.join("\n"), { mode: 0o600 });
    this.nodes.push(node);
    return node;
  }

  /** The genesis time has passed, so an operator must say that the new logs can be trusted. */
  addTrusted(members: number[]): TestNode {
    const node = this.add(members);
    node.command("history", "trust");
    return node;
  }

  transfer(from: KeyPair, to: KeyPair, nonce: number, tip = 0): string {
    return transfer(this.genesis, from, to.key, nonce, tip);
  }

  async close(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.stop()));
    fs.rmSync(this.folder, { recursive: true });
  }
}
