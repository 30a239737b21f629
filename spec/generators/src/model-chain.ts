/** B2 and X1 to X10 for chains of the puppet program, and the requests of C4 that go with them. */

import { KeyPair } from "./crypto.js";
import { ModelTrie, type State } from "./model-trie.js";
import { CODE, Puppet, PUPPETS, transactionFor, type Orders } from "./puppet.js";
import { announcement, bytes, filled, FULL_PRESET, H, header, hex, join, noise } from "./vector.js";
import {
  drawItem,
  inherentItem,
  seedItem,
  UPGRADE_MARK,
  paramsItem,
  preDigest,
  range,
  seal,
  uint,
  vec,
  type Params,
  type Part,
  type Vector,
} from "./vector.js";

export const SEEDS = range(5).map((i) => noise(`validator ${i}`, 32));
const PAIRS = SEEDS.map((seed) => new KeyPair(seed));
export const KEYS = PAIRS.map(({ key }) => key);

export interface ModelBlock {
  number: number;
  slot: number;
  header: Buffer;
  hash: Buffer;
  trie: ModelTrie;
  /** The set that authors its children. */
  set: Buffer[];
  seed?: Buffer;
}

export interface Child extends ModelBlock {
  parent: ModelBlock;
  rank: number;
  author: Buffer;
  block: Buffer;
  puppet: Puppet;
  /** What importing it gives, if its header is not forged. */
  result: {
    verdict: string;
    rule?: string;
    receipts?: { admit_fuel: number; dispatch_fuel: number }[];
    begin_fuel?: number;
    end_fuel?: number;
  };
}

/** The slot and rank of a block, and anything in it that is not as an honest author would have it. */
export interface Choices {
  slot?: number;
  rank?: number;
  number?: number;
  root?: Buffer;
  announced?: Buffer[];
  signer?: Buffer;
  /** Null for none. */
  draw?: Buffer | null;
  seed?: Buffer | null;
  seedGenesis?: Buffer;
  inherent?: Buffer | null;
  isMarked?: boolean;
  /** What `body_root` is made from. */
  extrinsics?: Buffer[];
  /** Whether new code that is no puppet passes its probation. */
  passes?: boolean;
  /** What runs in place of the stored code (X2.2). */
  program?: Buffer;
}

const isSet = (keys: Buffer[]) =>
  keys.length > 0 &&
  keys.length <= 1000 &&
  new Set(keys.map((key) => key.join())).size === keys.length;

export function signedBy(key: Buffer, ...message: Part[]): Buffer {
  return PAIRS[KEYS.findIndex((it) => it.equals(key))].sign(join(message));
}

export const secretOf = (key: Buffer, genesisHash: Buffer, slot: Buffer) =>
  H(signedBy(key, "tessera/draw", genesisHash, slot));

/** X12 */
function drawBy(author: Buffer, genesisHash: Buffer, state: State, slot: number) {
  if (state.get(join(":stake").toString("hex"))?.length !== 12) return null;
  const last = state.get(join(":draw:", author).toString("hex")) ?? join();
  const revealed =
    last.length >= 8 ? secretOf(author, genesisHash, last.subarray(0, 8)) : filled(32);
  return join(revealed, H(secretOf(author, genesisHash, uint(slot, 8))));
}

export function genesisFile(genesisHeader: Buffer, pairs: [string, Buffer][]): Buffer {
  return join(
    "TSRG",
    bytes(genesisHeader),
    pairs.map(([key, value]) => [bytes(hex(key)), bytes(value)]),
  );
}

export const sorted = (state: State) => [...state].sort(([a], [b]) => (a < b ? -1 : 1));

export class ModelChain {
  readonly params: Params;
  readonly genesis: ModelBlock;

  constructor(
    params: Partial<Params> = {},
    pairs: Iterable<[string, Buffer]> = [],
    set = KEYS.slice(0, 4),
  ) {
    this.params = { ...FULL_PRESET, ...params };
    const trie = new ModelTrie(new Map([[CODE, PUPPETS[0]], ...pairs]));
    const encoded = header(
      filled(32),
      0,
      trie.root,
      [],
      [paramsItem(this.params), announcement(set)],
    );
    this.genesis = { number: 0, slot: 0, header: encoded, hash: H(encoded), trie, set };
  }

  init(name: string, seeds = SEEDS): Vector {
    const { header, hash, trie } = this.genesis;
    const request = { op: "init", genesis: genesisFile(header, sorted(trie.state)), seeds };
    return { name, request, expect: { hash, root: trie.root, finalized: hash } };
  }

  author(parent: ModelBlock, slot: number, rank: number): Buffer {
    const members = [...parent.set];
    const drawn = range(Math.min(rank + 1, members.length)).map((r) => {
      const x = H(parent.seed ?? this.genesis.hash, uint(slot, 8), r).readBigUInt64LE();
      return members.splice(Number(x % BigInt(members.length)), 1)[0];
    });
    return drawn.at(-1)!;
  }

  child(parent: ModelBlock, orders: Orders[] = [], choices: Choices = {}): Child {
    const { slot = parent.slot + 1, rank = 0, number = parent.number + 1 } = choices;
    const author = this.author(parent, slot, rank);
    const puppet = new Puppet(parent.trie.state, choices.program);
    const context = join(this.genesis.hash, parent.hash, uint(parent.number + 1, 4));
    const { draw = drawBy(author, this.genesis.hash, parent.trie.state, slot) } = choices;
    const {
      elected = [],
      stated = parent.seed,
      begun = null,
      ...result
    } = this.execute(
      puppet,
      context,
      join(uint(slot, 8), author),
      draw ?? join(),
      orders,
      choices.passes,
    );

    const trie = new ModelTrie(puppet.state);
    const { root = trie.root, announced = elected, signer = author } = choices;
    const { seed = stated, seedGenesis = this.genesis.hash } = choices;
    const { inherent = begun, isMarked = puppet.upgrades } = choices;
    const body = orders.map(transactionFor);
    const { extrinsics = inherent ? [...body, inherent] : body } = choices;
    const items = [
      preDigest(slot, rank),
      ...(draw ? [drawItem(draw)] : []),
      ...(seed ? [seedItem(seedGenesis, seed)] : []),
      ...(inherent ? [inherentItem(inherent)] : []),
      ...(announced.length > 0 ? [announcement(announced)] : []),
      ...(isMarked ? [UPGRADE_MARK] : []),
    ];
    const message = join("tessera/seal", H(header(parent.hash, number, root, extrinsics, items)));
    const signature = signedBy(signer, message);
    const sealed = header(parent.hash, number, root, extrinsics, [...items, seal(signature)]);
    const hash = H(sealed);
    if (result.verdict === "valid") Object.assign(result, { hash, root });
    const set = announced.length > 0 ? announced : parent.set;
    return {
      parent,
      number,
      slot,
      rank,
      author,
      header: sealed,
      hash,
      block: join(sealed, vec(body)),
      trie,
      set,
      seed: seed ?? undefined,
      puppet,
      result,
    };
  }

  /** X3, up to step 4. */
  private execute(
    puppet: Puppet,
    context: Buffer,
    authorship: Buffer,
    draw: Buffer,
    orders: Orders[],
    passes?: boolean,
  ): Child["result"] & { elected?: Buffer[]; stated?: Buffer; begun?: Buffer } {
    const { params } = this;
    const rejected = (rule: string) => ({ verdict: "rejected", rule });
    const body = orders.map(transactionFor);
    const tooLarge =
      body.some(({ length }) => length > 278_528) || vec(body).length > params.max_body_bytes;
    if (tooLarge || body.length > params.max_transactions) return rejected("limits");
    const begin = puppet.begin(join(context, authorship, draw), params.begin_fuel);
    if (!begin.output) return rejected("begin");

    const receipts = [];
    const encoded = [];
    let used = 0;
    for (const [index, it] of orders.entries()) {
      const input = join(context, body[index]);
      const admit = puppet.admit(index, input, it, params.admit_fuel);
      if (!admit.output || admit.output.length > 256 || it.admitReturns !== undefined)
        return rejected("admit");
      const limit = Number(admit.output.readBigUInt64LE(1));
      if (used + admit.fuel + limit > params.block_fuel) return rejected("block_fuel");
      const admitted = puppet.snapshot();
      const { output, fuel } = puppet.dispatch(index, input, it, limit);
      const outcome = !output ? 2 : output[0] === 0 ? 0 : 1;
      if (outcome !== 0) puppet.state = admitted;
      used += admit.fuel + fuel;
      receipts.push({
        outcome,
        admit_fuel: admit.fuel,
        dispatch_fuel: fuel,
        output: output ?? join(),
      });
      encoded.push(
        join(
          admit.output.subarray(9),
          outcome,
          bytes(output ?? []),
          uint(admit.fuel, 8),
          uint(fuel, 8),
        ),
      );
    }

    const input = join(context, authorship, uint(begin.fuel, 8), vec(encoded));
    const beforeEnd = puppet.snapshot();
    let ending = this.end(puppet, input);
    if (ending && puppet.upgrades && !(passes ?? this.passes(puppet, context, authorship))) {
      puppet.state = beforeEnd;
      puppet.calls.pop();
      ending = this.end(puppet, join(input, 1));
    }
    if (!ending) return rejected("end");
    const content = begin.output.subarray(5);
    const hasInherent = content.length < 32 && begin.output.equals(join("TSRT", bytes(content)));
    const begun = hasInherent ? bytes(content) : undefined;
    return {
      verdict: "valid",
      begin_fuel: begin.fuel,
      end_fuel: ending.fuel,
      receipts,
      begun,
      ...ending.items,
    };
  }

  /** X2.1 */
  private passes(puppet: Puppet, context: Buffer, authorship: Buffer): boolean {
    const [number, slot] = [context.readUInt32LE(64) + 1, authorship.readBigUInt64LE() + 1n];
    const input = join(
      this.genesis.hash,
      filled(32),
      uint(number, 4),
      uint(slot, 8),
      authorship.subarray(8),
    );
    return puppet.onProbation(() => {
      const { output, fuel } = puppet.begin(input, this.params.begin_fuel);
      return !!output && !!this.end(puppet, join(input, uint(fuel, 8), vec([])));
    });
  }

  /** Gives nothing if step 4 of X3 fails. */
  private end(puppet: Puppet, input: Buffer) {
    const { end_fuel } = this.params;
    const { output, fuel } = puppet.end(input, end_fuel + Math.min(200 * input.length, end_fuel));
    if (!output) return undefined;
    const width = 1 + (output[1] & 1);
    const count = output[0] === 1 ? output.readUIntLE(1, width) >> 2 : 0;
    const keys = output.subarray(1 + width);
    const elected = range(count).map((i) => keys.subarray(32 * i, 32 * i + 32));
    const election = isSet(elected) ? join(1, vec(elected)) : join(0);
    const stated = output.length === election.length + 32 ? output.subarray(-32) : undefined;
    if (!output.equals(join(election, stated ?? []))) return undefined;
    return { fuel, items: { elected, stated } };
  }

  /** Holds exactly the entries that X8 lists, less any that `keep` drops. */
  witness({ parent, puppet, block, author }: Child, keep = (_: Buffer) => true): Buffer {
    const { trie } = parent;
    const cleared = [...puppet.cleared].flatMap((key) => trie.path(key));
    const siblings = cleared
      .map(({ children }) => [...children.values()].filter((child) => !cleared.includes(child)))
      .flatMap((others) => (others.length === 1 ? others : []));
    const nodes = [...[...puppet.paths].flatMap((key) => trie.path(key)), ...siblings];
    const entries = trie.entries(nodes, [...puppet.values]).filter(keep);
    return join(
      this.genesis.header,
      parent.header,
      block,
      author,
      vec(entries.map((it) => bytes(it))),
    );
  }
}

export function imports(name: string, child: Child, expect: object = child.result): Vector {
  return { name, request: { op: "import", block: child.block }, expect };
}

export function buildRequest({ parent, slot, rank }: Child, candidates: Orders[]) {
  return {
    op: "build",
    parent: parent.hash,
    slot,
    rank,
    transactions: candidates.map(transactionFor),
  };
}

export function builds(name: string, child: Child, candidates: Orders[]): Vector {
  const block = child.result.verdict === "valid" ? child.block : undefined;
  return { name, request: buildRequest(child, candidates), expect: { ...child.result, block } };
}
