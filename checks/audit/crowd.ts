// The clients: indexers that follow each node, readers that ask anything, and wallets that spend.
// They judge nothing. Wallets take their nonces from any node, so they also race with themselves.

import { setTimeout as sleep } from "node:timers/promises";
import { encodeAddress } from "@polkadot/util-crypto";
import type { Random } from "../clients/random.js";
import type { Hex } from "../clients/repository.js";
import { join } from "../clients/scale.js";
import type { Person } from "../clients/wallet.js";
import type { Connection } from "./connection.js";
import { hashOf, type Header } from "./formats.js";
import { accountKey, bystander, BYSTANDERS, FORTUNE, ITEMS, type Order, signed } from "./ledger.js";
import type { Node } from "./network.js";
import type { Deed, History } from "./record.js";

const ITEM_KEYS: Hex[] = ["0x", "0x00", "0x01", "0x0100", "0x0101", "0x10", "0xff", "0xffff"];
const VALUE_SIZES = [0, 1, 31, 32, 33, 300];
const READ_GAP_MILLIS = 25;
const SPEND_GAP_MILLIS = 2_000;
const BUSIEST_USERS = 3;
const BURST_TRANSACTIONS = 12;
const LONGEST_BATCH = 16;

export class Crowd {
  /** The highest block that any node has announced as final. */
  finalized = 0;
  private readonly hashes: Hex[];
  private readonly fetched = new Set<Hex>();
  private readonly paid: Hex[] = [bystander(0)];
  private readonly quiet = new AbortController();
  private readonly gone = new AbortController();

  constructor(
    private readonly genesisHash: Hex,
    private readonly users: Person[],
    private readonly nodes: Node[],
    private readonly history: History,
    private readonly random: Random,
  ) {
    this.hashes = [genesisHash];
  }

  arrive(): void {
    for (const node of this.nodes) {
      void node.attend(this.gone.signal, (connection) => this.follow(connection));
      void this.repeat(this.gone.signal, READ_GAP_MILLIS, async () => {
        if (node.connection) await this.read(node.connection);
      });
    }
    for (const user of this.users) {
      void this.repeat(this.quiet.signal, SPEND_GAP_MILLIS, () => this.spend(user));
    }
  }

  stopSpending(): void {
    this.quiet.abort();
  }

  leave(): void {
    this.quiet.abort();
    this.gone.abort();
  }

  sign(sender: Person, order: Order): Hex {
    return this.history.add(signed(this.genesisHash, sender, order)).hex;
  }

  /** Fetches a block and its ancestors while this node still has them, for they may be orphaned. */
  async fetch(connection: Connection, hash: Hex): Promise<void> {
    while (!this.fetched.has(hash)) {
      const header = (await connection.call("chain_getBlock", hash))?.result?.block.header;
      if (!header) return;
      this.fetched.add(hash);
      this.hashes.push(hash);
      if (Number(header.number) === 0) return;
      hash = header.parentHash;
    }
  }

  async askForEveryJustification(node: Node): Promise<void> {
    for (const hash of [...this.hashes]) await node.ask("tessera_justification", hash);
  }

  private async repeat(stop: AbortSignal, gapMillis: number, act: () => Promise<void>) {
    while (!stop.aborted) {
      await act();
      await sleep(this.random.below(2 * gapMillis));
    }
  }

  private follow(connection: Connection): void {
    void connection.call("chain_getFinalizedHead");
    void connection.call("tessera_status");
    void connection.subscribe("chain_subscribeNewHeads", [], (header: Header) => {
      void this.fetch(connection, hashOf(header));
    });
    void connection.subscribe("chain_subscribeFinalizedHeads", [], (header: Header) => {
      this.finalized = Math.max(this.finalized, Number(header.number));
      void connection.call("chain_getBlockHash", header.number);
      void connection.call("system_accountNextIndex", this.user().id);
    });
    void connection.subscribe("grandpa_subscribeJustifications", []);
    void connection.subscribe("state_subscribeRuntimeVersion", []);
    void connection.subscribe("state_subscribeStorage", [this.keys()]);
  }

  private async read(connection: Connection): Promise<void> {
    const { random } = this;
    const prefix = join(ITEMS, this.user().id);
    const after = random.pick([null, ITEMS, join(prefix, random.pick(ITEM_KEYS))] as const);
    const questions: [string, ...unknown[]][] = [
      ["chain_getFinalizedHead"],
      ["chain_getBlockHash", random.below(this.finalized + 10)],
      ["chain_getBlockHash"],
      ["chain_getHeader", this.block()],
      ["chain_getBlock", this.block()],
      ["state_getStorage", random.pick(this.keys()), this.block()],
      ["state_queryStorageAt", this.keys(), this.block()],
      ["state_getReadProof", this.keys(), this.block()],
      ["state_getKeysPaged", random.pick([ITEMS, prefix]), random.below(6), after, this.block()],
      ["state_getRuntimeVersion", this.block()],
      ["system_accountNextIndex", encodeAddress(this.user().id, 42)],
      ["tessera_justification", random.pick(this.hashes)],
      ["tessera_status"],
      ["tessera_signingHistory"],
      ["system_health"],
    ];
    await connection.call(...random.pick(questions));
  }

  private async spend(user: Person): Promise<void> {
    const { connection } = this.random.pick(this.nodes);
    const nonce = (await connection?.call("system_accountNextIndex", user.id))?.result;
    if (!connection || nonce === undefined) return;
    const watch = async (order: Omit<Order, "deed">) => {
      const transaction = this.sign(user, { ...order, deed: this.deed() });
      await connection.subscribe("author_submitAndWatchExtrinsic", [transaction], (status) => {
        if (status.finalized) void connection.call("system_accountNextIndex", user.id);
      });
      return transaction;
    };

    const habit = this.random.below(8);
    if (habit === 0) await watch({ nonce, tip: 0, forged: true });
    if (habit === 1) {
      for (const tip of [5, 9, 9, 1]) await watch({ nonce: nonce + 1, tip });
    }
    const transaction = await watch({ nonce, tip: this.random.below(3) });
    if (this.users.indexOf(user) < BUSIEST_USERS) {
      for (let ahead = 1; ahead < BURST_TRANSACTIONS; ahead++) {
        await watch({ nonce: nonce + ahead, tip: 0 });
      }
    }
    if (habit === 2) {
      await sleep(this.random.below(SPEND_GAP_MILLIS));
      const other = this.random.pick(this.nodes).connection;
      await other?.subscribe("author_submitAndWatchExtrinsic", [transaction]);
      await connection.call("author_submitExtrinsic", transaction);
    }
  }

  private deed(): Deed {
    if (this.random.below(4) > 0) return this.call();
    const length = this.random.below(1 + this.random.below(LONGEST_BATCH + 1));
    return { op: "batch", deeds: Array.from({ length }, () => this.call()) };
  }

  /** What a clear or a fortune does depends on the calls just before it, which no pool can foresee. */
  private call(): Deed {
    const { random } = this;
    const key = random.pick(ITEM_KEYS);
    const amount = 1 + random.below(10 ** 9);
    const put = (): Deed => ({ op: "put", key, value: random.bytes(random.pick(VALUE_SIZES)) });
    const busy = random.pick(this.users.slice(0, 2 * BUSIEST_USERS)).id;
    return random.pick<() => Deed>([
      () => ({ op: "transfer", to: this.user().id, amount }),
      () => ({
        op: "transfer",
        to: random.pick([busy, random.pick(this.users).id]),
        amount: FORTUNE,
      }),
      () => ({ op: "transfer", to: this.nextToBePaid(), amount }),
      put,
      put,
      put,
      () => ({ op: "delete", key }),
      () => ({ op: "clear", prefix: key, count: random.pick([0, 1, 2, 64]) }),
    ])();
  }

  private nextToBePaid(): Hex {
    this.paid.push(bystander(this.random.below(BYSTANDERS)));
    return this.paid.at(-1)!;
  }

  /** A few users are far busier than the rest. */
  private user(): Person {
    return this.users[this.random.below(1 + this.random.below(this.users.length))];
  }

  private keys(): Hex[] {
    const item = () => join(ITEMS, this.user().id, this.random.pick(ITEM_KEYS));
    const accounts = [this.user().id, this.random.pick(this.paid)].map(accountKey);
    return [...new Set([...accounts, item(), item(), item()])];
  }

  /** The head, a recent block, any block ever seen, one about to be pruned, or one never made. */
  private block(): Hex | null {
    const back = (depth: number) => this.hashes.at(-1 - depth) ?? this.genesisHash;
    const recent = back(this.random.below(8));
    const any = this.random.pick(this.hashes);
    const edge = back(240 + this.random.below(80));
    return this.random.pick([null, null, recent, recent, any, any, edge, this.random.bytes(32)]);
  }
}
