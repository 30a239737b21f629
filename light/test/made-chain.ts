// A chain of change blocks, signed here, and a node that serves it. Its state holds only `:stake`.

import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { Bytes, type CodecType, Tuple, u32, u64, u8, Vector } from "scale-ts";
import { fromHex, hashOf, toHex } from "../src/bytes.js";
import { Ballot, Justification } from "../src/finality.js";
import { Header, HeaderFields, Hex32 } from "../src/header.js";
import type { Rpc } from "../src/rpc.js";

export const SLOT_MILLIS = 6000;
export const LOCK_SLOTS = 100_000;
export const STAKE_KEY = toHex(utf8ToBytes(":stake"));
export const STAKE = Tuple(u32, u64).enc([600, BigInt(LOCK_SLOTS)]);
const ONLY_NODE = concatBytes(Uint8Array.of(0x40 + 12), fromHex(STAKE_KEY), Bytes().enc(STAKE));
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const PAGE = 32;

export type Votes = CodecType<typeof Justification>;
type Item = CodecType<typeof HeaderFields>["digest"][number];
const item = (tag: "consensus" | "early", name: string, data: Uint8Array): Item => ({
  tag,
  value: [utf8ToBytes(name), data],
});

export function member(number: number) {
  const seed = hashOf(u32.enc(number)).slice(2);
  const secret = createPrivateKey({
    key: Buffer.from(PKCS8_PREFIX + seed, "hex"),
    format: "der",
    type: "pkcs8",
  });
  const key = toHex(createPublicKey(secret).export({ format: "der", type: "spki" }).subarray(-32));
  const precommit = ({ hash, number }: Header, setId: number) => ({
    target: { hash, number },
    signature: sign(null, Ballot.enc([1, { hash, number }, 1n, BigInt(setId)]), secret),
    key,
  });
  return { key, precommit };
}

/** Set n is the members from n on, so each change replaces one. */
export class MadeChain {
  readonly genesis: Header;
  readonly blocks: { header: Header; votes: Votes }[] = [];
  private readonly members: ReturnType<typeof member>[];

  /** Each set serves 600 slots. After the last change comes one block, of the present slot. */
  constructor(
    private readonly size: number,
    changes: number,
  ) {
    this.members = Array.from({ length: size + changes }, (_, number) => member(number));
    const params = Tuple(u64, u32).enc([
      BigInt(Date.now() - 600 * (changes + 1) * SLOT_MILLIS),
      SLOT_MILLIS,
    ]);
    this.genesis = MadeChain.header(toHex(new Uint8Array(32)), 0, [
      item("consensus", "TSRA", params),
      this.announcement(0),
    ]);
    for (let setId = 0; setId <= changes; setId++) {
      const header = this.block(
        600 * (setId + 1),
        this.genesis.hash,
        setId < changes ? [this.announcement(setId + 1)] : [],
      );
      this.blocks.push({ header, votes: this.justify(header, setId) });
    }
  }

  /** Its slot is its number. */
  block(number: number, parent: string, more: Item[] = [], chain = this.genesis.hash): Header {
    const seed = item("consensus", "TSRS", concatBytes(fromHex(chain), new Uint8Array(32)));
    return MadeChain.header(parent, number, [
      item("early", "TSRA", Tuple(u64, u8).enc([BigInt(number), 0])),
      seed,
      ...more,
    ]);
  }

  justify(header: Header, setId: number): Votes {
    const quorum = this.members.slice(setId, setId + this.size - Math.floor((this.size - 1) / 3));
    const precommits = quorum.map((each) => each.precommit(header, setId));
    return { round: 1n, target: precommits[0].target, precommits, ancestry: [] };
  }

  readonly rpc: Rpc = async (method, setId) => {
    if (method === "state_getReadProof") return { proof: [toHex(ONLY_NODE)] };
    const from = Number(setId);
    const text = (header: Header) => base64.encode(HeaderFields.enc(header.fields));
    return {
      genesis: text(this.genesis),
      start: text(this.blocks[from - 1]?.header ?? this.genesis),
      proofs: this.blocks
        .slice(from, from + PAGE)
        .map(({ header, votes }) => [text(header), base64.encode(Justification.enc(votes))]),
      more: from + PAGE < this.blocks.length,
    };
  };

  private announcement(setId: number): Item {
    const set = this.members
      .slice(setId, setId + this.size)
      .map(({ key }): [string, bigint] => [key, 1n]);
    return item("consensus", "FRNK", Tuple(u8, Vector(Tuple(Hex32, u64)), u32).enc([1, set, 0]));
  }

  private static header(parent: string, number: number, digest: Item[]): Header {
    return new Header({
      parent,
      number,
      stateRoot: hashOf(ONLY_NODE),
      bodyRoot: hashOf(new Uint8Array()),
      digest,
    });
  }
}
