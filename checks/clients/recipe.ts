// The recipe of docs/applications.md for paying exactly once, word for word.

import { setTimeout as sleep } from "node:timers/promises";
import { u8aToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import { Guide } from "./guide.js";
import type { Library } from "./libraries.js";
import { SLOT_MILLIS } from "./network.js";
import type { Hex } from "./repository.js";

type Sign = (nonce: number) => Promise<Hex | null>;

interface Recipe {
  payOnce(
    rpc: Library["rpc"],
    account: string,
    nonce: number,
    sign: Sign,
    hashes: Set<Hex>,
  ): Promise<{ block: { hash: Hex }; index: number } | null>;
  signers: Record<string, (transfer: unknown, signer: unknown) => Sign>;
}

const imports = { sleep, SLOT_MILLIS, blake2AsHex, u8aToHex };
const code = new Guide("docs/applications.md", "js").block("payOnce");
export const recipe: Recipe = new Function(
  ...Object.keys(imports),
  `${code} return { payOnce, signers }`,
)(...Object.values(imports));
