// Receipts and feeds, which only Kestrel serves: P390, P392 and P393.

import { isDeepStrictEqual } from "node:util";
import { decodeAddress } from "@polkadot/util-crypto";
import { hex } from "../../history/scale.js";
import { Code } from "../common/answers.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import type { Rivals } from "./rivals.js";

export const RECEIPT_METHODS = ["tessera_receiptByNonce", "tessera_events"];
/** Events are kept as long as bodies (spec N11, R6.1). */
const KEPT_BLOCKS = 4095;

const idOf = (address: string) => hex(Buffer.from(decodeAddress(address)));

export class Receipts {
  constructor(
    private readonly evidence: Evidence,
    private readonly rivals: Rivals,
  ) {}

  /** `joinedAt` is the block at which the node joined, or negative. */
  check(line: Line, joinedAt: number, show: () => string): void {
    const { verdicts, finality } = this.evidence;
    const { method, params, result, error } = line;
    const isFeed = method === "tessera_events";
    const winner = isFeed
      ? undefined
      : this.rivals.winnerOf({ sender: params[0], nonce: params[1] });
    if (error?.code === Code.Pruned) {
      const number = isFeed ? params[1] : winner?.block.number;
      const mayLack = number <= joinedAt || number < finality.chain.length - KEPT_BLOCKS;
      verdicts.hold(392, mayLack, "forgot-events", line, show);
    } else if (error) {
      const isAllowed = [Code.NoAnswer, Code.CatchingUp, Code.Behind].includes(error.code);
      verdicts.hold(28, isAllowed, "wrong-error", line, show);
    } else if ((result.finalized.number ?? result.finalized) >= finality.chain.length) {
      // The record can end before the recorder hears of the last blocks.
    } else if (isFeed) {
      verdicts.hold(
        393,
        this.isWholePage(params[0][0], params[1], result),
        "wrong-page-of-a-feed",
        line,
        show,
      );
    } else {
      const isUsed = winner && winner.block.number <= result.finalized.number;
      const isRight = isUsed
        ? isReceiptOf(winner.block, winner.index, result.receipt)
        : !result.receipt;
      verdicts.hold(390, isRight, "wrong-receipt", line, show);
      if (result.receipt) verdicts.hold(392, true, "forgot-events");
    }
  }

  /** Its whole blocks have just the account's fees and transfers that the model has, in order. */
  private isWholePage(account: string, from: number, { events, next, finalized }: any): boolean {
    const end = parseInt(next);
    if (end > Math.max(from, finalized + 1)) return false;
    const blocks = this.evidence.finality.chain.slice(from, end);
    const modelled = new Set(blocks.flatMap(({ state }) => [...(state?.results.keys() ?? [])]));
    const told = events
      .filter(({ transaction }: any) => modelled.has(transaction))
      .filter(({ name }: any) => name === "Transfer" || name === "TransactionFeePaid")
      .map(({ block, transaction, name, fields }: any) => [
        block.hash,
        transaction,
        name,
        BigInt(fields.amount ?? fields.actual_fee),
      ]);
    const expected = blocks.flatMap(({ hash: block, body, state }) =>
      (body ?? []).flatMap(({ hash, sender, to, value }) => {
        const result = state?.results.get(hash);
        const isParty = sender === account || to === account;
        return [
          ...(result?.hasMoved && isParty ? [[block, hash, "Transfer", value]] : []),
          ...(result && sender === account
            ? [[block, hash, "TransactionFeePaid", result.fee]]
            : []),
        ];
      }),
    );
    return isDeepStrictEqual(told, expected);
  }
}

function isReceiptOf({ hash, number, body, state }: Block, index: number, receipt: any): boolean {
  const { hash: transaction, sender, to, value } = body![index];
  const place = { transaction, block: { hash, number }, index };
  if (!isDeepStrictEqual({ ...receipt, ...place }, receipt)) return false;
  const result = state?.results.get(transaction);
  if (!result) return true;
  const transfers = receipt.events
    .filter(({ name }: any) => name === "Transfer")
    .map(({ fields }: any) => [idOf(fields.from), idOf(fields.to), BigInt(fields.amount)]);
  return (
    BigInt(receipt.fee) === result.fee &&
    receipt.outcome === (result.hasFailed ? "failed" : "succeeded") &&
    isDeepStrictEqual(transfers, result.hasMoved ? [[sender, to, value]] : [])
  );
}
