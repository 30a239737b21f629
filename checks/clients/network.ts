import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { hexToU8a } from "@polkadot/util";
import { FAST, makeGenesis } from "./genesis.js";
import { claimPorts } from "./ports.js";
import { type Client, type Hex, launcher } from "./repository.js";
import { SignatureWatch } from "./signatures.js";
import { type Person, person } from "./wallet.js";
import { temporaryFolder } from "./folders.js";

export const SLOT_MILLIS = 1000;
/** With `TESSERA_PRESET=fast` the same tests run on that preset, whose U is as long as their slot. */
export const OTHER_PRESET: Partial<typeof FAST> = process.env.TESSERA_PRESET === "fast" ? FAST : {};
/** Nodes with new logs vote only if they were up before slot 0 (spec S2), even on a busy machine. */
const LEAD_MILLIS = 25_000;
const DEADLINE_MILLIS = 120_000;
const POLL_MILLIS = 200;
const LOG_LINES_SHOWN = 30;

interface Ports {
  peers: number;
  rpc: number;
  http: number;
}

/** One validator, in a process of its own. */
export class Node {
  private readonly process: ChildProcess;
  private readonly exited: Promise<unknown>;
  readonly url: string;

  constructor(
    readonly client: Client,
    readonly folder: string,
    readonly port: number,
  ) {
    const log = openSync(`${folder}/node.log`, "w");
    const command = ["run", "--config", `${folder}/node.toml`];
    this.process = spawn(launcher(client), command, { stdio: ["ignore", log, log] });
    closeSync(log);
    this.exited = once(this.process, "exit");
    this.url = `ws://127.0.0.1:${port}`;
  }

  async rpc(method: string, ...params: unknown[]): Promise<any> {
    const response = await fetch(`http://127.0.0.1:${this.port}`, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    });
    const { result, error } = await response.json();
    if (error) throw new Error(`${this.client} answered ${method} with ${JSON.stringify(error)}`);
    return result;
  }

  /** Waits until the node has caught up and finalized this block, and gives its hash. */
  async finalizedHash(number: number): Promise<Hex> {
    const deadline = Date.now() + DEADLINE_MILLIS;
    let status;
    while (Date.now() < deadline && this.process.exitCode === null) {
      // It refuses connections until it has started.
      status = await this.rpc("tessera_status").catch(String);
      if (status.caughtUp && status.finalized.number >= number) {
        return this.rpc("chain_getBlockHash", number);
      }
      await sleep(POLL_MILLIS);
    }
    const log = this.log().split("\n").slice(-LOG_LINES_SHOWN);
    const report = [JSON.stringify(status), ...log].join("\n");
    throw new Error(`${this.client} did not finalize block ${number}:\n${report}`);
  }

  log(): string {
    return readFileSync(`${this.folder}/node.log`, "utf8");
  }

  signal(signal: NodeJS.Signals): void {
    this.process.kill(signal);
  }

  async kill(signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    this.process.kill(signal);
    await this.exited;
  }
}

/** Validators on loopback, from a genesis and configuration written here by the spec and the docs. */
export class Network {
  private constructor(
    readonly nodes: Node[],
    private readonly peerPorts: number[],
    private readonly watch: SignatureWatch,
  ) {}

  static async start(
    clients: Client[],
    pairs: [Hex, Hex][],
    rpcSettings: string[][] = [],
  ): Promise<Network> {
    const folder = temporaryFolder("tessera-checks-");
    const validators = clients.map((_, index) => person(`validator ${index}`));
    const clock = {
      genesisMillis: Date.now() + LEAD_MILLIS,
      slotMillis: SLOT_MILLIS,
      ...OTHER_PRESET,
    };
    const genesis = await makeGenesis(validators, pairs, clock);
    writeFileSync(`${folder}/genesis.bin`, hexToU8a(genesis.file));
    mkdirSync(`${folder}/genesis.bin.launch`);

    let free = await claimPorts();
    const ports = clients.map(() => ({ peers: free++, rpc: free++, http: free++ }));
    const nodes = clients.map((client, index) => {
      const home = `${folder}/${client}-${index}`;
      configure(
        home,
        validators[index],
        ports[index],
        ports.toSpliced(index, 1),
        rpcSettings[index] ?? [],
      );
      return new Node(client, home, ports[index].rpc);
    });
    const watch = new SignatureWatch(
      genesis.hash,
      validators.map(({ id }) => id),
    );
    return new Network(
      nodes,
      ports.map(({ peers }) => peers),
      watch,
    );
  }

  /** For a test that has a known bug. */
  watchSignatures(): void {
    for (const port of this.peerPorts) void this.watch.listenTo({ host: "127.0.0.1", port });
  }

  /** The different hashes that the nodes finalize at this height. */
  async finalizedHashes(number: number): Promise<Hex[]> {
    return [...new Set(await Promise.all(this.nodes.map((node) => node.finalizedHash(number))))];
  }

  async stop(): Promise<void> {
    this.watch.end();
    await Promise.all(this.nodes.map((node) => node.kill()));
  }
}

function configure(
  home: string,
  validator: Person,
  own: Ports,
  others: Ports[],
  rpcSettings: string[],
): void {
  const address = (port: number) => `"127.0.0.1:${port}"`;
  const lines = [
    `genesis = "../genesis.bin"`,
    `data = "data"`,
    `[network]`,
    `listen = ${address(own.peers)}`,
    `boot_nodes = [${others.map(({ peers }) => address(peers)).join(", ")}]`,
    `[rpc]`,
    `listen = ${address(own.rpc)}`,
    ...rpcSettings,
    `[http]`,
    `listen = ${address(own.http)}`,
    `[validator]`,
    `seed_file = "seeds.txt"`,
    `mirror = "mirror"`,
  ];
  mkdirSync(home);
  writeFileSync(`${home}/seeds.txt`, `${validator.seed}\n`, { mode: 0o600 });
  writeFileSync(`${home}/node.toml`, `${lines.join("\n")}\n`);
}
