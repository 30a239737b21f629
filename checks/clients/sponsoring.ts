// Signing a call for a sponsor, as runtime/README.md describes it.

import type { Call } from "@polkadot/types/interfaces";
import { stringToHex, u8aConcat } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import type { Hex } from "./repository.js";
import { u32 } from "./scale.js";
import { type Person, tx } from "./wallet.js";

export interface Terms {
  genesisHash: Hex;
  sponsor: Hex;
  nonce: number;
  lastBlock: number;
}

export function messageFor(signer: Hex, call: Uint8Array, terms: Terms): Uint8Array {
  const covered = blake2AsU8a(u8aConcat(signer, u32(terms.nonce), u32(terms.lastBlock), call));
  return u8aConcat(stringToHex("tessera/sponsored"), terms.genesisHash, terms.sponsor, covered);
}

export function sponsoredCall({ id, pair }: Person, call: Call, terms: Terms): Call {
  const signature = pair.sign(messageFor(id, call.toU8a(), terms), { withType: true });
  const { nonce, lastBlock } = terms;
  return tx.metaTx.dispatch({ signature, signer: id, nonce, lastBlock, call });
}
