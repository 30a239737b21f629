import { demand, fromHex, hashOf, toHex } from "./bytes.js";
import { Follower } from "./follower.js";
import type { Header } from "./header.js";
import { Ledgers, type Transfer } from "./ledger.js";
import { accountId, KEPT_HASHES, keys } from "./program.js";
import { headerOf, read } from "./proofs.js";
import { overHttp, type Rpc } from "./rpc.js";

export interface Options {
  genesisHash: string;
  /** `SET:HASH:SLOT`, from a source that you trust, or as an earlier client left it. */
  checkpoint: string;
  /** URLs, or ways of your own to call a node. None is trusted. */
  nodes: (string | Rpc)[];
  /** How old the block behind an answer may be. A minute by default. */
  maxAgeSeconds?: number;
}

/** Amounts are in units, of which a TSR has 10^12. */
export interface Balance {
  free: bigint;
  reserved: bigint;
  /** Every lower nonce has been used. */
  nonce: number;
  block: { number: number; hash: string };
}

export interface Payment {
  /** A transaction that failed is final too, and has paid its fee. */
  succeeded: boolean;
  transfers: Transfer[];
  block: { number: number; hash: string };
}

/** Every answer is proved by the validators' signatures. If no node proves one, the call throws. */
export class LightClient {
  private readonly follower: Follower;
  private readonly ledgers = new Ledgers();
  private nodes: { name: string; rpc: Rpc }[];

  constructor({ genesisHash, checkpoint, nodes, maxAgeSeconds = 60 }: Options) {
    demand(nodes?.length > 0, "nodes must name at least one");
    demand(maxAgeSeconds > 0, "maxAgeSeconds must be above 0");
    this.follower = new Follower(tidy(genesisHash), tidy(checkpoint), 1000 * maxAgeSeconds);
    this.nodes = nodes.map((node, place) =>
      typeof node === "string"
        ? { name: node, rpc: overHttp(node) }
        : { name: `node ${place}`, rpc: node },
    );
  }

  /** Save it after a call, and start from it next time. It lasts for as long as stake is locked. */
  get checkpoint(): string {
    return this.follower.checkpoint;
  }

  /** The account is an SS58 address, or a key in hex. */
  async balance(account: string): Promise<Balance> {
    const id = accountId(account);
    return this.atLatest(async (rpc, header) => {
      const ledger = await this.ledgers.at(rpc, header);
      return { ...(await ledger.account(id)), block: idOf(header) };
    });
  }

  /** The value at any key, in hex, or null if it is proved to be absent. */
  async storage(key: string): Promise<string | null> {
    const bytes = fromHex(key);
    const value = await this.atLatest((rpc, header) => read(rpc, header, bytes));
    return value && toHex(value);
  }

  /** What the transaction with this hash did. That it throws does not prove that there was none. */
  async payment(transactionHash: string): Promise<Payment> {
    const wanted = tidy(transactionHash);
    demand(fromHex(wanted).length === 32, "a transaction's hash is 0x and 64 hex digits");
    return this.fromAny(async (rpc) => {
      const { found } = await rpc("tessera_findTransaction", wanted);
      demand(found, "it knows of no such final transaction");
      const header = await ancestor(rpc, await this.follower.catchUp(rpc), found.number);
      const { extrinsics } = (await rpc("chain_getBlock", header.hash)).block;
      const hashes: string[] = extrinsics.map((each: string) => hashOf(fromHex(each)));
      demand(
        hashOf(fromHex(`0x${hashes.map((hash) => hash.slice(2)).join("")}`)) ===
          header.fields.bodyRoot,
        "a body is not its block's",
      );
      demand(hashes.includes(wanted), "the transaction is not in the block that it named");
      const ledger = await this.ledgers.at(rpc, header);
      return { ...(await ledger.outcomeOf(hashes.indexOf(wanted))), block: idOf(header) };
    });
  }

  private atLatest<T>(prove: (rpc: Rpc, header: Header) => Promise<T>): Promise<T> {
    return this.fromAny(async (rpc) => {
      const header = await this.follower.catchUp(rpc);
      const answer = await prove(rpc, header);
      this.follower.demandFresh(header);
      return answer;
    });
  }

  /** A node that fails goes to the back of the line. */
  private async fromAny<T>(prove: (rpc: Rpc) => Promise<T>): Promise<T> {
    const failures = [];
    for (const node of this.nodes) {
      try {
        return await prove(node.rpc);
      } catch (error) {
        failures.push(`${node.name}: ${error instanceof Error ? error.message : error}`);
        this.nodes = [...this.nodes.filter((other) => other !== node), node];
      }
    }
    throw new Error(`No node proved an answer. ${failures.join("; ")}`);
  }
}

const tidy = (text: string) => String(text).trim().toLowerCase();
const idOf = ({ number, hash }: Header) => ({ number, hash });

/** Steps back through the hashes that each state holds. */
async function ancestor(rpc: Rpc, from: Header, number: number): Promise<Header> {
  demand(
    Number.isInteger(number) && number > 0 && number <= from.number,
    "it named a block that is not final",
  );
  let header = from;
  while (header.number > number) {
    const hash = await read(
      rpc,
      header,
      keys.blockHash(Math.max(number, header.number - KEPT_HASHES)),
    );
    demand(hash, "the program keeps no hashes of earlier blocks");
    header = await headerOf(rpc, toHex(hash));
  }
  return header;
}
