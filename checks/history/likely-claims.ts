import type { Chain } from "./chain.js";
import { messageOf, readJustification } from "./formats.js";
import { precommitsOf } from "./justifications.js";
import { messageFor, readSigned } from "./ledger/transactions.js";
import type { Lines } from "./record.js";
import { Cursor, unhex } from "./scale.js";
import type { Claim } from "./verify-ahead.js";

/** The bulk of a record's signatures, in the order in which they are needed. */
export function* likelyClaims(chain: Chain, lines: Lines): Generator<Claim> {
  for (const bytes of new Set(lines.justification.map((line) => line.justification))) {
    const justification = Cursor.decode(unhex(bytes), readJustification);
    const set = justification && chain.get(justification.hash)?.parent?.nextSet;
    for (const vote of set ? precommitsOf(justification, set) : []) {
      yield { key: unhex(vote.key), message: messageOf(vote), signature: vote.signature };
    }
  }
  for (const block of chain.blocks.values()) {
    for (const { bytes } of block.body ?? []) {
      const signed = Cursor.decode(bytes, readSigned);
      if (!signed || signed.era || signed.scheme !== 0) continue;
      const message = messageFor(signed, chain.root.hash, chain.root.hash);
      yield { key: unhex(signed.sender), message, signature: signed.signature };
    }
  }
}
