/** A dry run of a transaction fails where a block's `dispatch` would run out of fuel (R1). */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/core/codec/block.js";
import { EMPTY, encode, u64 } from "../src/core/codec/scale.js";
import { wouldAbort } from "../src/core/execution/dry-run.js";
import type { Asked } from "../src/core/execution/validation.js";
import type { Call } from "../src/core/sandbox/machine.js";
import type { Node } from "../src/node/node.js";
import { query } from "../src/rpc/queries.js";

/** With no limit, `admit` refuses. A query has 1,000 of fuel, and the program's own dry run always succeeds. */
function dryRun(needs: { admit: number; dispatch: number }, limit?: number) {
  const call = ({ entry, fuel }: Call) => {
    const aborted = fuel < (entry === "Tessera_admit" ? needs.admit : needs.dispatch);
    const admission = limit && Buffer.concat([Buffer.of(0), encode(u64, limit), Buffer.of(0)]);
    return { aborted, fuel, output: (!aborted && admission) || EMPTY };
  };
  const asked = { program: { call }, context: EMPTY, fuel: 1000 } as unknown as Asked;
  const at = { hash: `0x${"00".repeat(32)}`, number: 0 } as Header;
  const chain = {
    exports: () => true,
    ask: () => ({ output: Buffer.of(0, 0) }),
    wouldAbort: (_: Header, transaction: Buffer) => wouldAbort(asked, transaction),
  };
  const node = { chain, store: { genesis: at } } as unknown as Node;
  return query(node, "BlockBuilder_apply_extrinsic", EMPTY, at, true).next().value;
}

test("it is the program's answer, if dispatch keeps to its limit or admit refuses", () => {
  assert.equal(dryRun({ admit: 1000, dispatch: 500 }, 500), "0x0000");
  assert.equal(dryRun({ admit: 1000, dispatch: Infinity }), "0x0000");
});

test("it is an error if admit aborts, or dispatch needs more than its limit or a query's fuel", () => {
  const error = { kind: "params" };
  assert.throws(() => dryRun({ admit: 1001, dispatch: 1 }, 500), error);
  assert.throws(() => dryRun({ admit: 1, dispatch: 501 }, 500), error);
  assert.throws(() => dryRun({ admit: 1, dispatch: 1001 }, 2000), error);
});
