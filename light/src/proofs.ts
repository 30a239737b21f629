// What a node can prove of a block that is known to be final (L4).

import { concatBytes } from "@noble/hashes/utils.js";
import { compact } from "scale-ts";
import { demand, fromHex, toHex } from "./bytes.js";
import { Header } from "./header.js";
import type { Rpc } from "./rpc.js";
import { provenValue } from "./trie.js";

export async function proofOf(rpc: Rpc, block: Header, key: Uint8Array): Promise<Uint8Array[]> {
  const { proof } = await rpc("state_getReadProof", [toHex(key)], block.hash);
  return proof.map(fromHex);
}

/** Null if the key is absent from that block's state. */
export async function read(rpc: Rpc, block: Header, key: Uint8Array): Promise<Uint8Array | null> {
  return provenValue(block.fields.stateRoot, await proofOf(rpc, block, key), key);
}

export async function headerOf(rpc: Rpc, hash: string): Promise<Header> {
  const said = await rpc("chain_getHeader", hash);
  const items: string[] = said.digest.logs;
  const header = Header.decode(
    concatBytes(
      fromHex(said.parentHash),
      compact.enc(Number(said.number)),
      fromHex(said.stateRoot),
      fromHex(said.extrinsicsRoot),
      compact.enc(items.length),
      ...items.map(fromHex),
    ),
  );
  demand(header.hash === hash, "a header is not the one that was asked for");
  return header;
}
