// Receipts and feeds, which only Kestrel serves: P390 to P393, P400 to P402 and P404.

import { isDeepStrictEqual } from "node:util";
import { decodeAddress } from "@polkadot/util-crypto";
import { hex } from "../../history/scale.js";
import { Code } from "../common/answers.js";
import { hashOf } from "../common/program.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import type { Event } from "./model.js";
import type { Rivals } from "./rivals.js";
import { promisesOf } from "./wrapped.js";

const BY_TRANSACTION = ["tessera_receipt", "tessera_submitAndWait"];
export const RECEIPT_METHODS = ["tessera_receiptByNonce", "tessera_events", ...BY_TRANSACTION];
const TRY_AGAIN: number[] = [Code.NoAnswer, Code.CatchingUp, Code.Behind];
const SEND_AGAIN = [...TRY_AGAIN, Code.NoRoom, Code.Halted, Code.Unconfirmed];
/** Events are kept as long as bodies (spec N11, R6.1). */
const KEPT_BLOCKS = 4095;
const FED_EVENTS = ["Transfer", "Referenced", "TransactionFeePaid"];
const UNMODELLED_EVENTS = /^(Extrinsic|TransactionFeePaid|NewAccount|Reserved|Unreserved)/;

const idOf = (address: string) => hex(Buffer.from(decodeAddress(address)));

export class Receipts {
  private readonly places = new Map<string, { block: Block; index: number }>();

  constructor(
    private readonly evidence: Evidence,
    private readonly rivals: Rivals,
  ) {
    for (const block of evidence.finality.chain) {
      block.body?.forEach(({ hash }, index) => this.places.set(hash, { block, index }));
    }
  }

  /** `joinedAt` is the block at which the node joined, or negative. */
  check(line: Line, joinedAt: number, show: () => string): void {
    const { verdicts, finality } = this.evidence;
    const { method, params, result, error } = line;
    if (BY_TRANSACTION.includes(method)) return this.checkFinalOne(line, joinedAt, show);
    const isFeed = method === "tessera_events";
    const winner = isFeed
      ? undefined
      : this.rivals.winnerOf({ sender: params[0], nonce: params[1] });
    if (error?.code === Code.Pruned) {
      const number = isFeed ? params[1] : winner?.block.number;
      const mayLack = number <= joinedAt || number < finality.chain.length - KEPT_BLOCKS;
      verdicts.hold(392, mayLack, "forgot-events", line, show);
    } else if (error) {
      verdicts.hold(28, TRY_AGAIN.includes(error.code), "wrong-error", line, show);
    } else if ((result.finalized.number ?? result.finalized) >= finality.chain.length) {
      // The record can end before the recorder hears of the last blocks.
    } else if (isFeed) {
      const isRight = this.isWholePage(params[0][0], params[1], result);
      const hasReferences = result.events.some(({ name }: any) => name === "Referenced");
      verdicts.hold(hasReferences ? [393, 401] : 393, isRight, "wrong-page-of-a-feed", line, show);
    } else {
      const isUsed = winner && winner.block.number <= result.finalized.number;
      const isRight = isUsed
        ? isReceiptOf(winner.block, winner.index, result.receipt)
        : !result.receipt;
      const wrapped = isUsed && winner.block.body![winner.index].wrapped;
      if (wrapped)
        verdicts.note(`receipts of a ${wrapped.name} call: ${result.receipt?.error ?? "success"}`);
      verdicts.hold(
        [390, ...(wrapped ? promisesOf(wrapped) : [])],
        isRight,
        "wrong-receipt",
        line,
        show,
      );
      if (result.receipt) verdicts.hold(392, true, "forgot-events");
    }
  }

  /** The recorder names only a transaction that this node has finalized. */
  private checkFinalOne(line: Line, joinedAt: number, show: () => string): void {
    const { verdicts, finality } = this.evidence;
    const { method, params, result, error } = line;
    const isSent = method === "tessera_submitAndWait";
    const place = this.places.get(isSent ? hashOf(params[0]) : params[0]);
    if (!place) return;
    const { block, index } = place;
    const receipt = isSent ? result : result?.receipt;
    const promises = isSent ? [390, 391] : [390];
    if (receipt) {
      verdicts.hold(promises, isReceiptOf(block, index, receipt), "wrong-receipt", line, show);
    } else if (error?.code === Code.Pruned || result?.searchedFrom > block.number) {
      const mayLack =
        block.number <= joinedAt || block.number < finality.chain.length - KEPT_BLOCKS;
      verdicts.hold(392, mayLack, "forgot-events", line, show);
    } else {
      const isAllowed = (isSent ? SEND_AGAIN : TRY_AGAIN).includes(error?.code);
      verdicts.hold(isSent ? 391 : 27, isAllowed, "denied-a-final-transaction", line, show);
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
      .filter(({ name }: any) => FED_EVENTS.includes(name))
      .map((event: any) => [event.block.hash, event.transaction, eventOf(event)]);
    const expected = blocks.flatMap(({ hash: block, body, state }) =>
      (body ?? []).flatMap(({ hash, sender }) => {
        const result = state?.results.get(hash);
        if (!result) return [];
        const own = result.events.filter(({ from, to }) => from === account || to === account);
        if (sender === account) own.push({ name: "TransactionFeePaid", amount: result.fee });
        return own.map((event) => [block, hash, event]);
      }),
    );
    return isDeepStrictEqual(told, expected);
  }
}

/** As much of it as the model has. */
function eventOf({ name, fields }: any): Event {
  if (name === "TransactionFeePaid") return { name, amount: BigInt(fields.actual_fee) };
  if (!FED_EVENTS.includes(name)) return { name };
  const { from, to, amount, reference } = fields;
  const payment = { name, from: idOf(from), to: idOf(to), amount: BigInt(amount) };
  return reference ? { ...payment, reference } : payment;
}

function isReceiptOf({ hash, number, body, state }: Block, index: number, receipt: any): boolean {
  const { hash: transaction } = body![index];
  const place = { transaction, block: { hash, number }, index };
  if (!isDeepStrictEqual({ ...receipt, ...place }, receipt)) return false;
  const result = state?.results.get(transaction);
  if (!result) return true;
  const events = receipt.events.filter(({ name }: any) => !UNMODELLED_EVENTS.test(name));
  return (
    BigInt(receipt.fee) === result.fee &&
    receipt.outcome === (result.error ? "failed" : "succeeded") &&
    receipt.error === (result.error ?? null) &&
    isDeepStrictEqual(events.map(eventOf), result.events)
  );
}
