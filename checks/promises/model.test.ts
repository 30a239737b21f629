// The checker's model of fees just after the upgrade from version 1 (runtime/README.md).

import assert from "node:assert/strict";
import { test } from "node:test";
import { accountKey } from "../attacks/protocol/transactions.js";
import { Key } from "../history/ledger/state.js";
import { concat, hex, type Hex, toUint, uint, unhex } from "../history/scale.js";
import { State } from "./checker/model.js";
import { Call, type Transaction } from "./common/program.js";

const [PAYER, APPROVER, SCHEDULER, PROGRAM] = [1, 2, 3, 4].map((id) => hex(uint(32, id)));
const FUNDS = 10n ** 15n;
const UPGRADE_AT = 3;
const [OLD_FEE, NEW_FEE] = [100_000_100n, 150_000_120n];

/** What a transfer of one fuel to oneself costs, if it is born and runs in that block. */
function feeAt(number: number, pace: number): bigint {
  const values = new Map<Hex, Hex>([
    [Key.Pace, hex(uint(4, pace))],
    [accountKey(PAYER), hex(concat(uint(16, 0), uint(16, FUNDS), uint(48, 0)))],
  ]);
  const run = (state: State, at: number, ...body: Partial<Transaction>[]) =>
    state.execute(
      at,
      body.map((it) => ({ hash: "0x", length: 0, nonce: 0, ...it })),
      assert.fail,
    );
  const scheduled = run(
    new State(values, { [PROGRAM]: 2 }),
    1,
    { sender: APPROVER, call: Call.Approve, proposal: PROGRAM },
    { sender: SCHEDULER, call: Call.Schedule, proposal: PROGRAM, enactedAt: UPGRADE_AT },
  );
  const era = { period: 8, phase: number % 8 };
  const payment = { sender: PAYER, to: PAYER, era, tip: 0n, weight: 1 };
  const paid = run(run(scheduled, UPGRADE_AT), number, payment);
  return FUNDS - toUint(unhex(paid.values.get(accountKey(PAYER))!).subarray(16, 32));
}

for (const pace of [1, 12]) {
  test(`version 1's fees hold for eight paces of ${pace} blocks`, () => {
    const end = UPGRADE_AT + 8 * pace;
    assert.deepEqual([feeAt(end - 1, pace), feeAt(end, pace)], [OLD_FEE, NEW_FEE]);
  });
}
