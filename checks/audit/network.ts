// Real processes on loopback. Every link runs through a relay here, so that it can be cut.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import {
  closeSync,
  cpSync,
  mkdirSync,
  openSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { connect, createServer, type Server, type Socket } from "node:net";
import { Transform } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { hexToU8a } from "@polkadot/util";
import { type Client, type Hex, launcher } from "../clients/repository.js";
import type { Cast } from "./cast.js";
import { Connection } from "./connection.js";
import type { History } from "./record.js";

const SLOT_MILLIS = 500;
/** Nodes with new logs vote only if they were up before slot 0 (spec S2). */
const LEAD_MILLIS = 25_000;
/** All of the genesis file that a node which joins may need (docs/operating.md). */
const HEADER_BYTES = 64_000;
const RECONNECT_MILLIS = 20;

export interface Plan {
  name: string;
  client: Client;
  seeds: Hex[];
  /** Lines of TOML. */
  settings?: string[];
  genesis?: "header.bin";
  /** It has no link to this client's nodes. */
  shuns?: Client;
}

export class Node {
  readonly name: string;
  readonly client: Client;
  readonly url: string;
  readonly config: string;
  connection?: Connection;
  joinedAt = 0;
  /** How many more bytes the relays will bring it. */
  ration = Infinity;
  /** Of each link that it dials. */
  bytesPerSecond = Infinity;
  private process?: ChildProcess;
  private life = 0;
  private disk = 0;

  constructor(
    readonly plan: Plan,
    readonly folder: string,
    /** For peers. RPC and the status page take the next two. */
    readonly port: number,
    private readonly history: History,
  ) {
    this.name = plan.name;
    this.client = plan.client;
    this.url = `ws://127.0.0.1:${port + 1}`;
    this.config = `${folder}/node.toml`;
  }

  get running(): boolean {
    return this.process !== undefined;
  }

  /** One that is not `known` gives out a false address, so that nobody learns a way round the relays. */
  configure(bootPorts: number[], { discovery = false, known = false } = {}): void {
    const address = (port: number) => `"127.0.0.1:${port}"`;
    const validator = [`[validator]`, `seed_file = "seeds.txt"`, `mirror = "mirror"`];
    const lines = [
      `name = "${this.name}"`,
      `genesis = "../${this.plan.genesis ?? "genesis.bin"}"`,
      `data = "data"`,
      ...(this.plan.settings ?? []),
      `[network]`,
      `listen = ${address(this.port)}`,
      `advertise = ${address(known ? this.port : 1)}`,
      `discovery = ${discovery}`,
      `boot_nodes = [${bootPorts.map(address).join(", ")}]`,
      `[rpc]`,
      `listen = ${address(this.port + 1)}`,
      `[http]`,
      `listen = ${address(this.port + 2)}`,
      ...(this.plan.seeds.length ? validator : []),
    ];
    mkdirSync(this.folder, { recursive: true });
    writeFileSync(`${this.folder}/seeds.txt`, `${this.plan.seeds.join("\n")}\n`, { mode: 0o600 });
    writeFileSync(this.config, `${lines.join("\n")}\n`);
  }

  start(): void {
    const { name: node, disk, joinedAt } = this;
    const intact = disk === 0;
    this.history.add({
      kind: "start",
      node,
      life: ++this.life,
      at: Date.now(),
      intact,
      disk,
      joinedAt,
    });
    const log = openSync(`${this.folder}/node.log`, "a");
    const child = spawn(launcher(this.client), ["run", "--config", this.config], {
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.process = child;
    child.on("exit", (code) => {
      const asked = this.process !== child;
      this.history.probe("stays-up", asked, `${node} exited by itself, with ${code}`);
      if (!asked) this.process = undefined;
    });
  }

  async stop(signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    const child = this.process;
    this.process = undefined;
    if (child?.kill(signal)) await once(child, "exit");
  }

  async pause(millis: number): Promise<void> {
    this.process?.kill("SIGSTOP");
    await sleep(millis);
    this.process?.kill("SIGCONT");
  }

  wipe(part: string): void {
    this.disk++;
    rmSync(`${this.folder}/${part}`, { recursive: true, force: true });
  }

  log(): string {
    return readFileSync(`${this.folder}/node.log`, "utf8");
  }

  backUp(): void {
    cpSync(`${this.folder}/data`, `${this.folder}/backup`, { recursive: true });
  }

  restore(): void {
    this.wipe("data");
    cpSync(`${this.folder}/backup`, `${this.folder}/data`, { recursive: true });
  }

  /** Reconnects at once, so that the very first answers of each life are recorded. */
  async attend(stop: AbortSignal, greet: (connection: Connection) => void): Promise<void> {
    const source = () => ({ node: this.name, life: this.life });
    while (!stop.aborted) {
      this.connection = this.running
        ? await Connection.open(this.url, this.history, source)
        : undefined;
      if (this.connection) greet(this.connection);
      await this.connection?.closed;
      await sleep(RECONNECT_MILLIS);
    }
  }

  async ask(method: string, ...params: unknown[]): Promise<any> {
    return (await this.connection?.call(method, ...params))?.result;
  }
}

export class Network {
  readonly nodes: Node[];
  private readonly relays: Server[] = [];
  private readonly sockets = new Map<Socket, [Node, Node]>();
  private side: Node[] = [];

  constructor(plans: Plan[], folder: string, port: number, history: History) {
    this.nodes = plans.map((plan, index) => {
      return new Node(plan, `${folder}/${plan.name}`, port + 3 * index, history);
    });
    let next = port + 3 * plans.length;
    for (const from of this.nodes) {
      const others = this.nodes.filter(
        (to) => to !== from && to.plan.shuns !== from.client && from.plan.shuns !== to.client,
      );
      from.configure(others.map((to) => this.relay(from, to, next++)));
    }
  }

  /** Cuts these nodes off from the rest. With none, it heals. */
  isolate(...side: Node[]): void {
    this.side = side;
    this.sockets.forEach((ends, socket) => this.isCut(...ends) && socket.destroy());
  }

  async stop(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.stop()));
    this.relays.forEach((relay) => relay.close());
  }

  private isCut(from: Node, to: Node): boolean {
    return this.side.includes(from) !== this.side.includes(to);
  }

  private relay(from: Node, to: Node, port: number): number {
    const server = createServer({ noDelay: true }, (near) => {
      if (this.isCut(from, to)) return near.destroy();
      const far = connect({ host: "127.0.0.1", port: to.port, noDelay: true });
      this.sockets.set(near, [from, to]);
      for (const socket of [near, far]) {
        socket.on("error", () => socket.destroy());
        socket.on("close", () => {
          this.sockets.delete(near);
          near.destroy();
          far.destroy();
        });
      }
      const line = new Transform({
        transform(bytes, _, pass) {
          from.ration -= bytes.length;
          if (from.ration < 0) far.destroy();
          else if (from.bytesPerSecond === Infinity) pass(null, bytes);
          else setTimeout(pass, (1000 * bytes.length) / from.bytesPerSecond, null, bytes);
        },
      });
      return near.pipe(far).pipe(line).pipe(near);
    });
    this.relays.push(server.listen(port, "127.0.0.1"));
    return port;
  }
}

/** Writes a genesis whose first slot is soon, and a folder for each node. It starts none of them. */
export async function found(
  cast: Cast,
  plans: Plan[],
  folder: string,
  port: number,
  history: History,
) {
  const clock = { genesisMillis: Date.now() + LEAD_MILLIS, slotMillis: SLOT_MILLIS };
  const { file, hash: genesisHash } = await cast.genesis(clock);
  mkdirSync(folder);
  writeFileSync(`${folder}/genesis.bin`, hexToU8a(file));
  writeFileSync(`${folder}/header.bin`, hexToU8a(file).subarray(0, HEADER_BYTES));
  history.add({ kind: "setup", genesisHash, ...clock, users: cast.users.map(({ id }) => id) });
  const network = new Network(plans, folder, port, history);
  process.once("exit", () => network.stop());
  return { network, genesisHash };
}
