// The questions that nodes were asked about a block's state, and how the model answers them.

import type { Chain } from "./chain.js";
import { programVersion } from "./ledger/model.js";
import { proven } from "./ledger/proof.js";
import { Key } from "./ledger/state.js";
import type { Trie } from "./ledger/trie.js";
import { type Answer, Code, type Lines } from "./record.js";
import { hex, type Hex } from "./scale.js";
import { subscriptions } from "./subscriptions.js";

const SHOWN_CHARACTERS = 80;

/** What the model must find in a state, to answer a question. */
export type Lookup =
  | { of: "value"; key: Hex }
  | { of: "keys"; prefix: Hex; count: number; after?: Hex }
  | { of: "version" }
  | { of: "nothing"; answer?: string };

/** A question about the state of one block, with a node's answer. */
export interface Query extends Answer {
  at: Hex;
  question: string;
  answer?: string;
  /** The RPC error that came in place of an answer. */
  error?: number;
  isAboutCode: boolean;
  /** Whether it asks for the block itself, which outlives its state. */
  isAboutBody?: boolean;
  lookup: Lookup;
  /** The model's answer, if it has one. */
  expected?: string;
}

/** The place of the block among the parameters of each method that names one. */
export const PLACE_OF_BLOCK: Record<string, number> = {
  chain_getBlock: 0,
  state_getRuntimeVersion: 0,
  state_getReadProof: 1,
  state_getKeysPaged: 3,
};

export function lookUp(lookup: Lookup, state: Trie, exact: boolean): string | undefined {
  switch (lookup.of) {
    case "value": {
      const needsFuel = [Key.Events, Key.MoreEvents, Key.LastBlock];
      if (!exact && needsFuel.some((one) => lookup.key.startsWith(one))) return undefined;
      const found = state.get(lookup.key);
      return found ? hex(found) : "null";
    }
    case "keys":
      return String(state.keys(lookup.prefix, lookup.count, lookup.after));
    case "version":
      return String(programVersion(state));
    case "nothing":
      return lookup.answer;
  }
}

function valueQuery({ node, sent, t }: Answer, at: Hex, key: Hex, answer?: string): Query {
  return {
    ...{ node, sent, t, at, question: key, answer },
    isAboutCode: [Key.Code, Key.NextCode, Key.At, Key.LastBlock].includes(key),
    lookup: { of: "value", key },
  };
}

/** After each notice, all that a subscription has been told must be the state of the block named. */
function storageNotices(lines: Lines): Query[] {
  return subscriptions(lines.notice, "storage").flatMap((notices) => {
    const told = new Map<Hex, Hex | null>();
    return notices.flatMap((notice) => {
      notice.changes.forEach(([key, value]) => told.set(key, value));
      // It is no answer to a question asked at the time of subscribing.
      const asked = { ...notice, sent: notice.t };
      return notice.keys.map((key) =>
        valueQuery(asked, notice.at, key, told.has(key) ? String(told.get(key)) : "nothing"),
      );
    });
  });
}

export function queriesIn(lines: Lines, chain: Chain): Query[] {
  const reads = lines.read.map((line): Query => {
    const { at, key, value, error } = line;
    return error == null
      ? valueQuery(line, at, key, value ?? "null")
      : { ...valueQuery(line, at, key), error };
  });
  const proofs = lines.proof.flatMap((line) => {
    const root = chain.get(line.at)?.stateRoot;
    if (!root) return [];
    const shown = proven(line.proof, root, line.key);
    return valueQuery(
      line,
      line.at,
      line.key,
      shown === undefined ? "a broken proof" : String(shown),
    );
  });
  const bodies = lines.body.map(({ node, sent, t, at, hash, body_root }): Query => ({
    ...{ node, sent, t, at, question: "the block", isAboutCode: false, isAboutBody: true },
    ...(hash ? { answer: `${hash} ${body_root}` } : { error: Code.UnknownBlock }),
    lookup: { of: "nothing", answer: `${at} ${chain.get(at)?.bodyRoot}` },
  }));
  const refusals = lines.error.flatMap(({ node, sent, t, method, code, params }): Query[] => {
    const at = params?.[PLACE_OF_BLOCK[method]] as Hex | undefined;
    if (!at) return [];
    const about = {
      question: method,
      isAboutCode: false,
      isAboutBody: method === "chain_getBlock",
    };
    return [{ node, sent, t, at, error: code, ...about, lookup: { of: "nothing" } }];
  });
  const pages = lines.keys.map(({ node, sent, t, at, prefix, count, after, keys }): Query => ({
    ...{ node, sent, t, at, answer: String(keys), isAboutCode: false },
    question: `${count} keys under ${prefix} after ${after}`,
    lookup: { of: "keys", prefix, count, after: after ?? undefined },
  }));
  const versions = lines.version.map(({ node, sent, t, at, spec_version }): Query => ({
    ...{ node, sent, t, at, answer: String(spec_version), isAboutCode: true },
    question: "the program's version",
    lookup: { of: "version" },
  }));
  return [reads, proofs, bodies, refusals, pages, versions, storageNotices(lines)].flat();
}

export function describeQuery({ node, t, at, question, answer, error }: Query): string {
  const said = answer?.slice(0, SHOWN_CHARACTERS) ?? `error ${error}`;
  return `${node} at ${t} answered ${said} for ${question} at ${at}`;
}
