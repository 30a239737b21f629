import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import type { Endpoint } from "../../attacks/harness/peer.js";
import { post, type Reply, rpcRequest } from "../../attacks/harness/rpc.js";
import { accountKey, readAccount, type Signer } from "../../attacks/protocol/transactions.js";
import { type Client, type Hex, launcher } from "../../clients/repository.js";
import { progressOf } from "../../promises/common/answers.js";
import { command, toToml } from "../../promises/common/layout.js";
import { staged } from "./staging.js";

/** Not the usual ones, on which a real node of this machine may listen at every address. */
export const Port = { Peers: 21333, Rpc: 21944, Status: 21615 };

const KESTREL_OPTS = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1";

export interface NodeOptions {
  /** What its client is to do. */
  verb?: "run" | "signer";
  keys?: Signer[];
  peers?: Node[];
  /** Settings by their full names. */
  settings?: Record<string, unknown>;
}

/** A node in a process of its own. It meets only the peers that it is given. */
export class Node {
  /** Is told of each process that ends though nobody stopped it. */
  static onCrash?: (error: Error) => void;
  readonly endpoint: Endpoint;
  readonly url: string;
  readonly config: string;
  process?: ChildProcess;
  private stopped?: ChildProcess;
  private readonly verb: string;
  private readonly settings: Record<string, unknown>;

  constructor(
    readonly client: Client,
    readonly host: string,
    readonly home: string,
    { verb = "run", keys = [], peers = [], settings = {} }: NodeOptions,
  ) {
    this.verb = verb;
    this.endpoint = { host, port: Port.Peers };
    this.url = `http://${host}:${Port.Rpc}`;
    this.config = `${home}/node.toml`;
    this.settings = {
      genesis: "../genesis.bin",
      data: "data",
      "network.listen": `${host}:${Port.Peers}`,
      "network.boot_nodes": peers.map((peer) => `${peer.host}:${Port.Peers}`),
      "network.discovery": false,
      "rpc.listen": `${host}:${Port.Rpc}`,
      "http.listen": `${host}:${Port.Status}`,
      "validator.mirror": "mirror",
      ...(keys.length > 0 && { "validator.seed_file": "seeds.txt" }),
    };
    fs.mkdirSync(home);
    const seeds = keys.map(({ seed }) => `${seed}\n`).join("");
    if (seeds) fs.writeFileSync(`${home}/seeds.txt`, seeds, { mode: 0o600 });
    this.configure(settings);
  }

  configure(changes: Record<string, unknown>): void {
    fs.writeFileSync(this.config, toToml(Object.assign(this.settings, changes)));
  }

  /** Its command can be run by another, such as `taskset`. */
  start(...runner: string[]): this {
    const log = fs.openSync(`${this.home}/node.log`, "a");
    const [program, ...words] = [...runner, launcher(this.client), this.verb, "--config"];
    const started = spawn(program, [...words, this.config], {
      stdio: ["ignore", log, log],
      env: { KESTREL_OPTS, ...process.env },
    });
    fs.closeSync(log);
    this.process = started.on(
      "exit",
      () => started === this.stopped || Node.onCrash?.(this.exit()),
    );
    return this;
  }

  get isRunning(): boolean {
    return this.process?.exitCode === null && this.process.signalCode === null;
  }

  async stop(signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    if (!this.isRunning) return;
    this.stopped = this.process;
    this.process!.kill(signal);
    await once(this.process!, "exit");
  }

  /** Runs one of its client's commands on its settings. */
  command(...words: string[]): Promise<string> {
    return command(launcher(this.client), ...words, "--config", this.config);
  }

  log(): string {
    return fs.readFileSync(`${this.home}/node.log`, "utf8");
  }

  private exit(): Error {
    return new Error(`${this.home} has exited:\n${this.log().slice(-2000)}`);
  }

  call(method: string, params: unknown[], from?: string): Promise<Reply> {
    return post(this.url, rpcRequest(method, params), { from });
  }

  /** Gives nothing if the call fails. */
  async ask(method: string, ...params: unknown[]): Promise<any> {
    return (await this.call(method, params)).result;
  }

  /** Gives the error, if it is refused. */
  async submit(transaction: Hex, from?: string): Promise<Reply["error"]> {
    return (await this.call("author_submitExtrinsic", [transaction], from)).error;
  }

  /** Gives nothing while it starts, and throws if it has exited. */
  status(): Promise<any> {
    if (!this.isRunning) throw this.exit();
    return this.ask("tessera_status");
  }

  async finalized(): Promise<number> {
    const status = await this.status();
    return status ? progressOf(status).finalized.number : -1;
  }

  async hasCaughtUpTo(number: number): Promise<boolean> {
    const status = await this.status();
    return !!status?.caughtUp && status.finalized.number >= number;
  }

  async reach(number: number): Promise<void> {
    await staged(`${this.home} finalizes #${number}`, () => this.hasCaughtUpTo(number));
  }

  async finalizedNonce({ id }: Signer): Promise<number> {
    const block = await this.ask("chain_getFinalizedHead");
    return readAccount(block && (await this.ask("state_getStorage", accountKey(id), block))).nonce;
  }
}
