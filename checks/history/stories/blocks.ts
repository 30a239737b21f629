// Real blocks from a conformance target, and the forgeries and votes that a story needs.

import type { Genesis } from "../../clients/genesis.js";
import type { Client } from "../../clients/repository.js";
import { Target } from "../../clients/target.js";
import type { Person, Signatory } from "../../clients/wallet.js";
import { blake256 } from "../crypto.js";
import { type Header, readBlock, sealMessage } from "../formats.js";
import { Key, keyOf } from "../ledger/state.js";
import type { LineTypes, Result } from "../record.js";
import { compact, concat, Cursor, hex, type Hex, uint, unhex, vec } from "../scale.js";

export interface StoryBlock extends Header {
  line: LineTypes["block"];
  header: Hex;
  transactions: Hex[];
  author: Signatory;
  result: Result;
  echo?: Hex[];
  /** The values of the story's watched keys. */
  values: (Hex | null)[];
}

export class Builder {
  readonly target: Target;

  constructor(
    private readonly validators: Person[],
    private readonly watched: Hex[],
    client: Client = "ordo",
  ) {
    this.target = new Target(client);
  }

  async init(genesis: Genesis): Promise<void> {
    await this.target.ask("init", {
      genesis: genesis.file,
      seeds: this.validators.map(({ seed }) => seed),
    });
  }

  async build(parent: Hex, slot: number, transactions: Hex[]): Promise<StoryBlock> {
    const block = await this.offer(parent, slot, transactions);
    if (block.transactions.length < transactions.length)
      throw new Error("a transaction was left out");
    return block;
  }

  /** A block of those of the candidates that are admitted. */
  async offer(parent: Hex, slot: number, candidates: Hex[]): Promise<StoryBlock> {
    const built = await this.target.build(parent, slot, candidates);
    const read = async (keys: Hex[]) =>
      (await this.target.ask("read", { at: built.hash, keys })).values;
    const [events, last_block, pages, ...values] = await read([
      Key.Events,
      Key.LastBlock,
      Key.EventPages,
      ...this.watched,
    ]);
    const later = Array.from({ length: pages ? unhex(pages).readUInt32LE() : 0 }, (_, index) =>
      keyOf(Key.MoreEvents, uint(4, index + 1)),
    );
    return {
      ...decode(built.block),
      line: { block: built.block, events, more_events: await read(later), last_block },
      author: this.validators.find(({ id }) => last_block.includes(id.slice(2)))!,
      result: { ...built, verdict: "valid" },
      values,
    };
  }
}

function decode(block: Hex): Header & { header: Hex; transactions: Hex[] } {
  const { header, body } = Cursor.decode(unhex(block), readBlock)!;
  const bodySize = vec(body!.map(({ bytes }) => bytes)).length;
  const transactions = body!.map(({ bytes }) => hex(bytes));
  return { ...header, transactions, header: hex(unhex(block).subarray(0, -bodySize)) };
}

export function transactionHash(transaction: Hex): Hex {
  return hex(blake256(unhex(transaction)));
}

function sign(key: Signatory, message: Buffer): Buffer {
  return Buffer.from(key.sign(message));
}

/** A block that no honest node would build: this one with changes, sealed by its author. */
export function reseal(original: StoryBlock, changes: Partial<StoryBlock>): StoryBlock {
  const block = { ...original, ...changes };
  const item = (tag: Hex, contents: Buffer, engine = "TSRA") =>
    concat(tag, Buffer.from(engine), compact(contents.length), contents);
  const bodyRoot = blake256(concat(...block.transactions.map(transactionHash)));
  const roots = concat(block.parentHash, compact(block.number), block.stateRoot, bodyRoot);
  const claim = item("0x06", concat(uint(8, block.slot), uint(1, block.rank)));
  const { echo, draw, seed, announced } = block;
  const members = announced?.map((key) => concat(key, uint(8, 1)));
  const items = [
    claim,
    echo && item("0x06", vec(echo.map(unhex)), "TSRC"),
    draw && item("0x06", concat(draw.secret, draw.commitment), "TSRD"),
    seed && item("0x04", concat(seed.genesisHash, seed.value), "TSRS"),
    members && item("0x04", concat("0x01", vec(members), uint(4, 0)), "FRNK"),
    block.upgrades ? unhex("0x08") : undefined,
  ].filter((one) => one !== undefined);
  const message = sealMessage(concat(roots, vec(items)));
  const digest = vec([...items, item("0x05", sign(block.author, message))]);
  const encoded = hex(concat(roots, digest, vec(block.transactions.map(unhex))));
  return { ...block, ...decode(encoded), line: { ...block.line, block: encoded } };
}

export interface Position {
  set: number;
  round: number;
}

export function vote(voter: Signatory, kind: number, block: Header, { set, round }: Position): Hex {
  const message = concat(
    uint(1, kind),
    block.hash,
    uint(4, block.number),
    uint(8, round),
    uint(8, set),
  );
  return hex(concat(message, voter.id, sign(voter, message)));
}

export function justify(voters: Person[], block: Header, position: Position): Hex {
  const named = concat(block.hash, uint(4, block.number));
  const precommits = voters.map((voter) =>
    concat(named, unhex(vote(voter, 1, block, position)).subarray(-64), voter.id),
  );
  return hex(concat(uint(8, position.round), named, vec(precommits), vec([])));
}
