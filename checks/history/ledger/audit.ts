// What an auditor can do with a block's recorded events. The model follows the program's page, and
// would share a flaw of its design, such as money that moves with no event. These sums would not.

import { Cursor, type Hex } from "../scale.js";
import type { EventName, RecordedEvent } from "./events.js";
import type { Bill } from "./fees.js";
import type { State } from "./state.js";

export interface Audit {
  /** What each signed transaction paid by its event, and the most that its signature allows. */
  payments: { transaction: number; paid: bigint; ceiling: bigint }[];
  /** How many accounts the block wrote, or named in an event that moves money. */
  accounts: number;
  /** Where the events do not explain the state. */
  discrepancies: string[];
}

type Balances = { free: bigint; reserved: bigint };

/** runtime/README.md, "A ledger from events": what the amount does to `free` and to `reserved`. */
const SIGNS: Partial<Record<EventName, [bigint, bigint]>> = {
  TransactionFeePaid: [-1n, 0n],
  Deposit: [1n, 0n],
  DustLost: [-1n, 0n],
  Reserved: [-1n, 1n],
  Bonded: [-1n, 1n],
  Unreserved: [1n, -1n],
  Unbonded: [1n, -1n],
  Slashed: [0n, -1n],
};

function differ(one: Balances, other: Balances): boolean {
  return one.free !== other.free || one.reserved !== other.reserved;
}

/** It starts from the parent's balances, so a ledger kept from genesis is right if every block's is. */
export function audit(events: RecordedEvent[], bills: Map<number, Bill>, state: State): Audit {
  const ledger = new Map<Hex, Balances>();
  const stored = (id: Hex, trie = state.trie) =>
    state.account(id, trie) ?? { free: 0n, reserved: 0n };
  const entryOf = (id: Hex) => ledger.get(id) ?? ledger.set(id, stored(id, state.parent)).get(id)!;
  const payments: Audit["payments"] = [];
  let unsettledFees = 0n;

  for (const { name, transaction = -1, fields } of events) {
    const cursor = new Cursor(fields);
    if (name === "FeesBurned") unsettledFees -= cursor.big(16);
    if (name === "Transfer") {
      const [from, to, amount] = [entryOf(cursor.hash()), entryOf(cursor.hash()), cursor.big(16)];
      from.free -= amount;
      to.free += amount;
    }
    const signs = SIGNS[name];
    if (!signs) continue;
    const [entry, amount] = [entryOf(cursor.hash()), cursor.big(16)];
    entry.free += signs[0] * amount;
    entry.reserved += signs[1] * amount;
    if (name === "Deposit") unsettledFees -= amount;
    if (name === "TransactionFeePaid") {
      unsettledFees += amount;
      payments.push({ transaction, paid: amount, ceiling: bills.get(transaction)?.ceiling ?? 0n });
    }
  }

  state.written.forEach(entryOf);
  const show = ({ free, reserved }: Balances) => `${free} free and ${reserved} reserved`;
  const discrepancies = [...ledger]
    .filter(([id, entry]) => differ(entry, stored(id)))
    .map(([id, entry]) => `${id} has ${show(stored(id))}, but by the events ${show(entry)}`);
  if (unsettledFees !== 0n) discrepancies.push(`${unsettledFees} of its fees went nowhere`);
  return { payments, accounts: ledger.size, discrepancies };
}
