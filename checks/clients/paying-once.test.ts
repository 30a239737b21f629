// Runs the recipe of docs/applications.md, word for word, with each library and through each client.

import assert from "node:assert/strict";
import { test } from "node:test";
import { blake2AsHex } from "@polkadot/util-crypto";
import { LIBRARIES, type Library } from "./libraries.js";
import { Network, type Node } from "./network.js";
import { AMOUNT } from "./payments.js";
import { recipe } from "./recipe.js";
import { CLIENTS, type Hex } from "./repository.js";
import { account, type Person, person, sr25519Person } from "./wallet.js";

const NONCES = [0, 1, 2];

/** Ed25519 signs equal payments as equal bytes, and sr25519 never does. */
const sendersOf = (library: string, client: string) => [
  person(`${library} through ${client} by Ed25519`),
  sr25519Person(`${library} through ${client} by sr25519`),
];

/** Every submission's answer is lost, and so is the first submission itself. */
function unreliable(library: Library): Library["rpc"] {
  let submissions = 0;
  return async (method, params) => {
    if (method !== "author_submitExtrinsic") return library.rpc(method, params);
    if (submissions++ > 0) await library.rpc(method, params);
    throw new Error("the connection was lost");
  };
}

async function paysOnce(name: string, library: Library, node: Node, sender: Person) {
  const shop = person(`shop of ${sender.id}`);
  const signer = () => recipe.signers[name](...library.draft(sender, shop, AMOUNT));
  const saved = NONCES.map(() => new Set<Hex>());
  const pay = (nonce: number, hashes = saved[nonce]) =>
    recipe.payOnce(unreliable(library), sender.pair.address, nonce, signer(), hashes);

  const fates = await Promise.all(NONCES.map((nonce) => pay(nonce)));
  for (const [nonce, fate] of fates.entries()) {
    const { extrinsics } = (await node.rpc("chain_getBlock", fate!.block.hash)).block;
    assert.ok(saved[nonce].has(blake2AsHex(extrinsics[fate!.index])));
  }
  assert.deepEqual((await pay(0))?.block, fates[0]!.block, "after a crash, it is found paid");
  assert.equal(await pay(0, new Set()), null, "another payment with that nonce never ran");

  // A wallet may sign just as its first payment lands, which is when dedot takes another nonce.
  const late = await signer()(0);
  if (late) await library.rpc("author_submitExtrinsic", [late]).catch(() => {});
  await node.finalizedHash((await node.rpc("tessera_status")).head.number + 3);
  assert.equal(await library.balance(shop), AMOUNT * BigInt(NONCES.length));
}

test("the recipe for paying exactly once", { timeout: 600_000, concurrency: true }, async (t) => {
  const senders = Object.keys(LIBRARIES).flatMap((name) =>
    CLIENTS.flatMap((client) => sendersOf(name, client)),
  );
  const network = await Network.start(
    [...CLIENTS],
    senders.map(({ id }) => account(id, 10n ** 18n)),
  );
  try {
    await network.finalizedHashes(2);
    const trials = network.nodes.flatMap((node) =>
      Object.entries(LIBRARIES).map(([name, open]) =>
        t.test(`${name}, through ${node.client}`, async (t) => {
          const library = await open(t, node);
          const pay = (sender: Person) => paysOnce(name, library, node, sender);
          await Promise.all(sendersOf(name, node.client).map(pay));
        }),
      ),
    );
    await Promise.all(trials);
  } finally {
    await network.stop();
  }
});
