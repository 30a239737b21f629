import { blake256 } from "../../history/crypto.js";
import { concat, hex, type Hex, unhex } from "../../history/scale.js";
import { decodeHeader, encodeHeader, type Header, transactionsOf } from "../common/headers.js";
import { getOrAdd } from "../common/maps.js";
import { hashOf, readTransaction, type Transaction } from "../common/program.js";
import type { Line } from "../common/record.js";
import { State } from "./model.js";
import type { Runs } from "./runs.js";
import type { Verdicts } from "./verdicts.js";

export interface Block extends Header {
  /** When the record first shows it. */
  seen: number;
  body?: Transaction[];
  /** Known if the record has its body, and those of all its ancestors. */
  state?: State;
  /** The set that votes on it. */
  members?: Hex[];
  setId?: number;
}

/** Every block of a record, from whatever source. Each is named by its own hash. */
export class Blocks {
  readonly genesis: Block;
  readonly byNumber: Block[][] = [];
  private readonly byHash = new Map<Hex, Block>();
  private readonly byLine = new Map<Line, Block>();

  constructor(
    { lines, setup }: Runs,
    private readonly verdicts: Verdicts,
  ) {
    this.genesis = this.learn(unhex(setup.header), 0);
    this.genesis.body = [];
    this.genesis.state = new State(new Map(setup.values), setup.programs);
    this.genesis.setId = unhex(this.genesis.hash).readUIntLE(0, 6) - 1;
    lines.forEach((line) => this.read(line));
    for (const block of this.all) (this.byNumber[block.number] ??= []).push(block);
    this.byNumber.flat().forEach((block) => this.derive(block));
  }

  get all(): Block[] {
    return [...this.byHash.values()];
  }

  get(hash: Hex): Block | undefined {
    return this.byHash.get(hash);
  }

  /** The block whose header this line holds. */
  shownIn(line: Line): Block | undefined {
    return this.byLine.get(line);
  }

  learn(encoded: Buffer, time: number): Block {
    const decode = () => ({ ...decodeHeader(encoded), seen: time });
    const block = getOrAdd(this.byHash, hex(blake256(encoded)), decode);
    block.seen = Math.min(block.seen, time);
    return block;
  }

  /** The block itself if it is no higher, and nothing if the record lacks a link. */
  ancestor(block: Block | undefined, number: number): Block | undefined {
    while (block && block.number > number) block = this.get(block.parent);
    return block;
  }

  private read(line: Line): void {
    const { type, result, time } = line;
    const json = result?.block?.header ?? (result?.parentHash && result);
    if (type !== "header" && !json) return;
    const block = this.learn(json ? encodeHeader(json) : unhex(line.header), time);
    this.byLine.set(line, block);
    const body: Hex[] | undefined = result?.block?.extrinsics;
    if (!body) return;
    const root = hex(blake256(concat(...body.map(hashOf))));
    if (this.verdicts.hold(6, root === block.bodyRoot, "body-is-not-the-header's", line)) {
      block.body ??= transactionsOf(result.block).map(readTransaction);
    }
  }

  private derive(block: Block): void {
    const parent = this.get(block.parent);
    if (!parent) return;
    const onWrongNonce = (why: string) =>
      this.verdicts.hold(48, false, "nonce-out-of-turn", undefined, () => why);
    block.state = block.body && parent.state?.execute(block.number, block.body, onWrongNonce);
    block.members = parent.set ?? parent.members;
    block.setId = parent.setId! + (parent.set ? 1 : 0);
  }
}
