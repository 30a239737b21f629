/** X8. The witnesses hold only what it lists, so an executor that needs more fails. */

import { awkwardChain } from "./chains.js";
import { ModelChain, type Child } from "./model-chain.js";
import { PUPPETS, seeding, type Orders } from "./puppet.js";
import { ERROR, filled, hex, join, range, vec, type Vector } from "./vector.js";

function executes(name: string, witness: Buffer, expect: object): Vector {
  return { name: `X8 ${name}`, request: { op: "execute_witness", witness }, expect };
}

/** A block whose one `get` gets past its first charge, and runs out of fuel in its toll (H5). */
export function starvedGet() {
  const key = "a".repeat(24);
  const value = filled(40, 23);
  const model = new ModelChain(
    {},
    range(24).map((i) => ["61".repeat(i + 1), filled(40, i)]),
  );
  const [{ dispatch_fuel: whole }] = model.child(model.genesis, [{ gets: key }]).result.receipts!;
  // Short of the 50,000 of next_key, which follows, and of about half of the toll.
  const block = model.child(model.genesis, [{ gets: key, limit: whole - 50_000 - 80_000 }]);
  return { model, block, value };
}

export function* witnesses(): Iterable<Vector> {
  const awkward = awkwardChain("witnesses", 25);
  for (const [i, block] of awkward.blocks.entries()) {
    yield executes(`awkward block ${i}`, awkward.model.witness(block), block.result);
  }

  const deep = new ModelChain(
    {},
    range(20).map((i) => ["61".repeat(i + 1), filled(40, i)]),
  );
  const a = (length: number) => "a".repeat(length);
  const tolled = { sets: [a(17) + "!", "v"], clears: a(18), nextAfter: a(17) } satisfies Orders;
  const seeded = deep.child(deep.genesis, [tolled, seeding(filled(32, 1))], {
    draw: filled(64, 2),
  });
  const heir = deep.child(seeded, [{ gets: a(20), clears: a(19), nextAfter: a(18) }]);
  const foreign = deep.child(seeded, [], { seedGenesis: filled(32) });
  yield executes("tolls, a draw and a seed", deep.witness(seeded), seeded.result);
  yield executes("the parent's seed", deep.witness(heir), heir.result);
  yield executes("B3 is not checked of a seed", deep.witness(foreign), foreign.result);

  const starved = starvedGet();
  const witness = starved.model.witness(starved.block);
  yield executes("a get that runs out of fuel in its toll", witness, starved.block.result);

  const model = new ModelChain(
    {},
    ["1100", "1110", "2200", "2210", "2220"].map((key, i) => [key, filled(40, i)]),
  );
  const { genesis } = model;
  const block = model.child(genesis, [{ clears: hex("1100"), gets: hex("2200") }]);
  const replacing = model.child(genesis, [
    { clears: hex("2200") },
    { clears: hex("2210"), nextAfter: hex("2220") },
  ]);
  const wrong = model.child(genesis, [], { root: filled(32) });
  const refused = model.child(genesis, [{ admitReturns: 1 }]);
  yield executes("a merge with a sibling that was never read", model.witness(block), block.result);
  yield executes("a merge after two clears", model.witness(replacing), replacing.result);
  yield executes("another root", model.witness(wrong), {
    verdict: "rejected",
    rule: "state_root",
    root: wrong.trie.root,
  });
  yield executes("a refusal", model.witness(refused), refused.result);
  const traced = { op: "execute_witness", witness: model.witness(block), trace: true };
  yield { name: "X8 a trace", request: traced, expect: { calls: block.puppet.calls } };

  const needed = {
    "the top node": genesis.trie.top!.encoding,
    "the code": PUPPETS[0],
    "a value that is read": genesis.trie.state.get("2200")!,
    "the sibling to merge with": genesis.trie.path("1110").at(-1)!.encoding,
  };
  for (const [name, entry] of Object.entries(needed)) {
    yield executes(
      `without ${name}`,
      model.witness(block, (it) => !it.equals(entry)),
      ERROR,
    );
  }
  const faults: Record<string, Child> = {
    "another parent": { ...block, block: model.child(block).block },
    "another number": model.child(genesis, [], { number: 2 }),
    "another body": { ...block, block: join(block.header, vec([])) },
  };
  for (const [name, child] of Object.entries(faults))
    yield executes(name, model.witness(child), ERROR);
  yield executes("a byte left over", join(model.witness(block), 0), ERROR);
}
