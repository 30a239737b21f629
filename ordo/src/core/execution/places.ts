/** How much of a block a transaction takes, which is what a busy node counts (R5.1). */

import type { Params, Transaction } from "../codec/block.js";
import { encode, joined, struct, tryDecode, u32, type Codec } from "../codec/scale.js";
import { WideCompact } from "./names.js";
import type { Asked } from "./validation.js";

const QUERY = "TransactionPaymentApi_query_info";
const Rest: Codec<Buffer> = { read: (reader) => reader.take(reader.remaining), write: (it) => it };
const Info = struct({ weight: WideCompact, rest: Rest });

/** Its writes are undone. */
function weigh({ program, state, context, fuel }: Asked, transaction: Transaction): number {
  if (!program.module.entries.has(QUERY)) return 0;
  const input = joined([context, transaction, encode(u32, transaction.length)]);
  const { output } = program.call({ entry: QUERY, input, fuel, state });
  state.undoTo(0);
  return Number(tryDecode(Info, output)?.weight ?? 0);
}

export function placesOf(asked: Asked, params: Params, transaction: Transaction): number {
  const { maxTransactions: m, maxBodyBytes, blockFuel } = params;
  const byBytes = (m * transaction.length) / maxBodyBytes;
  // A call seldom uses half of the fuel that it pays for.
  const byWeight = (m * weigh(asked, transaction)) / Math.max(2 * blockFuel, 1);
  return Math.min(Math.floor(Math.max(1, byBytes, byWeight)), m);
}
