// Lies about a busy network, and about calls that hold calls.

import { Code } from "../common/answers.js";
import type { Line } from "../common/record.js";
import { answerTo, flipped, type Lie, saying } from "./lies.js";
import type { Runs } from "./runs.js";

function receiptWith(name: string): Lie["fits"] {
  return answerTo("tessera_receiptByNonce", ({ result: { receipt } }) =>
    receipt?.events.some((event: any) => event.name === name),
  );
}

function withEvents(change: (events: any[]) => any[]): Lie["tell"] {
  return saying((result) => {
    return { ...result, receipt: { ...result.receipt, events: change(result.receipt.events) } };
  });
}

function failingWith(error: object | undefined): Lie["tell"] {
  return (line) => [{ ...line, error }];
}

export function paymentLies(runs: Runs): Lie[] {
  const act = (line: Line) => runs.linesOf("act").findLast(({ time }) => time <= line.time)?.name;
  const isAccepted = (line: Line) => line.type === "submit" && !line.error && !line.lastBlock;
  const busy = (millis: number) => ({ code: Code.NoRoom, data: { retry_after_millis: millis } });
  const crowd = runs
    .linesOf("submit")
    .filter((it) => isAccepted(it) && act(it) === "crowd-in-a-stall");
  return [
    {
      promise: 320,
      name: "busy, with no time to try again",
      fits: ({ type, isForged }) => type === "submit" && isForged,
      tell: failingWith(busy(0)),
    },
    {
      promise: 321,
      name: "busy, for a nonce that a pooled one waits for",
      fits: (line) => line === crowd[crowd.length >> 2],
      tell: (line) => {
        const later = { sent: line.time + 1, time: line.time + 2, nonce: line.nonce - 1 };
        return [line, { ...line, ...later, hash: flipped(line.hash), error: busy(1) }];
      },
    },
    {
      promise: 321,
      name: "busy, for a payment that it has accepted",
      fits: ({ type, hash }) =>
        type === "resend" &&
        runs.linesOf("submit").some((it) => it.hash === hash && isAccepted(it)),
      tell: failingWith(busy(1)),
    },
    {
      promise: 391,
      name: "invalid, for a payment that is final",
      fits: answerTo("tessera_submitAndWait"),
      tell: (line) => [{ ...line, result: undefined, error: { code: Code.Invalid } }],
    },
    {
      promise: 27,
      name: "no receipt, from a search of its block",
      fits: answerTo("tessera_receipt", ({ result }) => result.receipt),
      tell: saying((result) => ({ ...result, receipt: null })),
    },
    {
      promise: 400,
      name: "a batch that is silent about a call that failed",
      fits: receiptWith("ItemFailed"),
      tell: withEvents((events) => events.filter(({ name }) => name !== "ItemFailed")),
    },
    {
      promise: 401,
      name: "a feed with another reference",
      fits: answerTo(
        "tessera_events",
        ({ result: { events, next } }) =>
          next.endsWith("-0") && events.some(({ name }: any) => name === "Referenced"),
      ),
      tell: saying((result) => {
        const alter = (it: any) => ({ ...it, fields: { ...it.fields, reference: "0x00" } });
        const events = result.events.map((it: any) => (it.name === "Referenced" ? alter(it) : it));
        return { ...result, events };
      }),
    },
    {
      promise: 402,
      name: "success, for a sponsored call that had run before",
      fits: answerTo("tessera_receiptByNonce", (it) => it.result.receipt?.error === "MetaTx.Stale"),
      tell: saying((result) => {
        return { ...result, receipt: { ...result.receipt, outcome: "succeeded", error: null } };
      }),
    },
    {
      promise: 402,
      name: "accepted, for a call that was signed for another sponsor or chain",
      fits: ({ type, isSponsored, isForged }) => type === "submit" && isSponsored && isForged,
      tell: failingWith(undefined),
    },
    {
      promise: 403,
      name: "invalid, for a sponsor's transaction",
      fits: (line) => isAccepted(line) && line.isSponsored && line.tip === 0,
      tell: failingWith({ code: Code.Invalid }),
    },
    {
      promise: 404,
      name: "an operation that runs with one approval",
      fits: receiptWith("NewMultisig"),
      tell: withEvents((events) => [...events, { name: "MultisigExecuted" }]),
    },
    {
      promise: 405,
      name: "a total that is one too high",
      fits: ({ type, total }) => type === "issuance" && total,
      tell: (line) => [{ ...line, total: `${BigInt(line.total) + 1n}` }],
    },
  ];
}
