/** Reading a request's fields (C1), and writing a result (C3). A bad field throws. */

import type { Header } from "../core/codec/block.js";
import { decode, fromHex, toHex, vec } from "../core/codec/scale.js";
import type { TracedCall, Verdict } from "../core/execution/execution.js";
import { Receipt } from "../core/execution/receipts.js";
import { readSubstitutes } from "../core/execution/substitutes.js";

export type Request = Record<string, unknown>;

export function listOf<T>(value: unknown, item: (value: unknown) => T): T[] {
  if (!Array.isArray(value)) throw new Error("expected an array");
  return value.map((each) => item(each));
}

export function text(value: unknown): string {
  if (typeof value !== "string") throw new Error("expected a string");
  return value;
}

export const substitutesIn = (request: Request) =>
  readSubstitutes(request.substitutes ?? [], fromHex);

/** Somewhere to collect a trace, if the request asks for one. */
export function traceFor<T>(request: Request): T[] | undefined {
  return request.trace === true ? [] : undefined;
}

export function result(header: Header, verdict: Verdict, calls?: TracedCall[]): object {
  if (verdict.verdict === "rejected") return { ...verdict, calls };
  return {
    verdict: "valid",
    hash: header.hash,
    root: verdict.root,
    begin_fuel: verdict.beginUsed,
    end_fuel: verdict.endUsed,
    receipts: decode(vec(Receipt), verdict.receipts).map((receipt) => ({
      outcome: receipt.outcome,
      admit_fuel: receipt.admitUsed,
      dispatch_fuel: receipt.dispatchUsed,
      output: toHex(receipt.output),
    })),
    calls,
  };
}
