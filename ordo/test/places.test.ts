/** How many of a block's places a transaction takes (R5.1), by the real program. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Chain, type Validation } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import { ZERO_HASH, type Params } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { placesOf } from "../src/core/execution/places.js";
import { FULL_PRESET, transfer } from "./program.js";
import { Testnet } from "./testnet.js";

test("a transaction takes places by its bytes or its weight, from one to a whole block", async (context) => {
  const net = new Testnet(1);
  const { folder } = net.add([]);
  const options = { durable: false, executedBy: ZERO_HASH };
  const store = await ChainStore.open(
    join(folder, "data"),
    join(folder, "../genesis.bin"),
    options,
  );
  context.after(() => store.database.close().then(() => net.close()));
  const [chain, { genesis }] = [new Chain(store), store];
  const payment = fromHex(transfer(genesis, net.users[0]!, ZERO_HASH, 0, 0));
  const placesWith = (limits: Partial<Params>, transaction = payment) =>
    placesOf(chain["asking"](genesis), { ...FULL_PRESET, ...limits }, transaction);
  assert.equal(placesWith({}), 1);
  assert.equal(placesWith({ maxBodyBytes: 200 * payment.length }), 10);
  assert.equal(placesWith({ blockFuel: 20e6 }), 40);
  assert.equal(placesWith({ blockFuel: 1 }), 2000);
  assert.equal(placesWith({ blockFuel: 1 }, Buffer.alloc(3000)), 2, "junk weighs nothing");
  const [result] = await chain.validateAll(genesis, [payment]);
  assert.equal(
    (result?.answer as Validation).places,
    1,
    "a peer's is weighed where it is validated",
  );
});
