import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { Signer, TSR } from "../../attacks/protocol/transactions.js";
import { type FAST, makeGenesis, type PRESET } from "../../clients/genesis.js";
import type { Client, Hex } from "../../clients/repository.js";
import { SignatureWatch } from "../../clients/signatures.js";
import { account, type Person, person } from "../../clients/wallet.js";
import { unhex } from "../../history/scale.js";
import { Node, type NodeOptions, Port } from "./node.js";

const LEAD_MILLIS = 8000;
const LISTENERS_BLOCK = 99;
const HOSTS_IN_A_BLOCK = 250;
const FUNDS = 10n ** 6n * TSR;

interface SiteOptions {
  validators?: number;
  accounts?: number;
  slotMillis?: number;
  /** Until slot 0. */
  leadMillis?: number;
  /** The rest of a preset, which may give the slot too. */
  preset?: Partial<typeof PRESET & typeof FAST>;
  /** What genesis holds besides the payers' money. */
  state?: (members: Person[], payers: Person[]) => [Hex, Hex][];
}

/**
 * A new chain, and a folder and a range of loopback addresses that no other site has. Its nodes and
 * files go when this process ends, unless `TESSERA_KEEP` is set, which keeps the files.
 */
export class Site {
  /** While the test at hand has a known bug, a site listens to each node for second signatures. */
  static expectsFailure = false;
  readonly watch?: SignatureWatch;
  private readonly nodes: Node[] = [];

  private constructor(
    private readonly folder: string,
    private readonly subnet: string,
    readonly genesis: Hex,
    readonly keys: Signer[],
    readonly payers: Signer[],
  ) {
    const authors = keys.map(({ id }) => id);
    if (Site.expectsFailure) this.watch = new SignatureWatch(genesis, authors);
    process.on("exit", () => this.destroy());
    for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
  }

  static async open(options: SiteOptions = {}): Promise<Site> {
    const { validators = 1, accounts = 2, slotMillis = 1000, preset, state } = options;
    const people = (role: string, length: number) =>
      Array.from({ length }, (_, index) => person(`${role} ${index}`));
    const [members, payers] = [people("validator", validators), people("payer", accounts)];
    const balances = payers.map(({ id }) => account(id, FUNDS));
    const clock = {
      genesisMillis: Date.now() + (options.leadMillis ?? LEAD_MILLIS),
      slotMillis,
      ...preset,
    };
    const pairs = [...balances, ...(state?.(members, payers) ?? [])];
    const { file, hash } = await makeGenesis(members, pairs, clock);

    const subnet = await claimSubnet();
    const folder = mkdtempSync(`${tmpdir()}/tessera-site-`);
    writeFileSync(`${folder}/genesis.bin`, unhex(file));
    mkdirSync(`${folder}/genesis.bin.launch`);
    const signer = ({ seed }: { seed: Hex }) => new Signer(seed);
    return new Site(folder, subnet, hash, members.map(signer), payers.map(signer));
  }

  /** It is not started yet. */
  add(client: Client, options: NodeOptions = {}): Node {
    const index = this.nodes.length + 1;
    const home = `${this.folder}/${client}-${index}`;
    const node = new Node(client, `${this.subnet}.${index}.1`, home, options);
    this.nodes.push(node);
    const addresses = Array.from({ length: HOSTS_IN_A_BLOCK }, (_, host) =>
      this.strangerAt(LISTENERS_BLOCK, host),
    );
    void this.watch?.listenTo(node.endpoint, addresses);
    return node;
  }

  /** An address that no node has, in one of 100 blocks of 250. */
  strangerAt(block: number, host = 0): string {
    return `${this.subnet}.${100 + block}.${1 + host}`;
  }

  private destroy(): void {
    this.nodes.forEach((node) => node.process?.kill("SIGKILL"));
    if (process.env.TESSERA_KEEP) console.log(`The nodes' files are in ${this.folder}.`);
    else rmSync(this.folder, { recursive: true, force: true, maxRetries: 9 });
  }
}

/** A range is held by listening on its last address, for as long as this process lives. */
async function claimSubnet(): Promise<string> {
  for (let second = 200; second < 255; second++) {
    const holder = createServer().listen(Port.Peers, `127.${second}.255.254`).unref();
    const isFree = await once(holder, "listening").catch(() => false);
    if (isFree) return `127.${second}`;
  }
  throw new Error("no range of loopback addresses is free");
}
