// What clients sent and got back. Times are Unix milliseconds, and a life is one process of a node.

import { readFileSync, writeFileSync } from "node:fs";
import type { Hex } from "../clients/repository.js";

export interface Source {
  node: string;
  life: number;
}

export interface Call extends Source {
  kind: "call";
  method: string;
  params: any[];
  sent: number;
  got: number;
  result?: any;
  error?: { code: number; message: string; data?: string };
}

/** One subscription, with all that it was told. */
export interface Stream extends Source {
  kind: "stream";
  method: string;
  params: any[];
  sent: number;
  notices: { at: number; result: any }[];
}

export interface Start extends Source {
  kind: "start";
  at: number;
  /** False if its chain was wiped or rolled back. */
  intact: boolean;
  /** How many times that was done. */
  disk: number;
  /** The block below which it holds no history, if it joined (spec N11). */
  joinedAt: number;
}

export type Deed =
  | { op: "transfer"; to: Hex; amount: number }
  | { op: "put"; key: Hex; value: Hex }
  | { op: "delete"; key: Hex }
  | { op: "clear"; prefix: Hex; count: number }
  | { op: "batch"; deeds: Deed[] }
  | { op: "bond" | "unbond"; amount: number }
  | { op: "upgrade"; at: number };

export interface Signed {
  kind: "signed";
  hex: Hex;
  sender: Hex;
  nonce: number;
  tip: number;
  deed: Deed;
  forged: boolean;
}

export interface Setup {
  kind: "setup";
  genesisHash: Hex;
  genesisMillis: number;
  slotMillis: number;
  users: Hex[];
}

/** Something that was judged on the spot, such as a command's exit or a deadline. */
export interface Probe {
  kind: "probe";
  check: string;
  what: string;
  passed: boolean;
}

export type Entry = Call | Stream | Start | Signed | Setup | Probe;

export class History {
  constructor(readonly entries: Entry[] = []) {}

  static read(file: string): History {
    const lines = readFileSync(file, "utf8").split("\n");
    return new History(lines.map((line) => JSON.parse(line)));
  }

  write(file: string): void {
    writeFileSync(file, this.entries.map((entry) => JSON.stringify(entry)).join("\n"));
  }

  add<T extends Entry>(entry: T): T {
    this.entries.push(entry);
    return entry;
  }

  probe(check: string, passed: boolean, what: string): void {
    this.add({ kind: "probe", check, what, passed });
  }

  all<K extends Entry["kind"]>(kind: K): Extract<Entry, { kind: K }>[] {
    return this.entries.filter((entry) => entry.kind === kind) as Extract<Entry, { kind: K }>[];
  }

  calls(...methods: string[]): Call[] {
    return this.all("call").filter((call) => methods.includes(call.method));
  }

  /** The calls that got a result other than null. */
  answers(...methods: string[]): Call[] {
    return this.calls(...methods).filter((call) => call.result != null);
  }

  streams(method: string): Stream[] {
    return this.all("stream").filter((stream) => stream.method === method);
  }
}
