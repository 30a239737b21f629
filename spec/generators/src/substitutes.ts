/** Programs that run in place of the stored one (X2.2). Each puppet writes under letters of its own. */

import { builds, imports, ModelChain } from "./model-chain.js";
import { CODE, puppetOf, PUPPETS, upgradingTo } from "./puppet.js";
import { ERROR, H, hex, join, type Vector } from "./vector.js";

const given = (substitutes: object[], { request, ...rest }: Vector): Vector => {
  return { name: rest.name, request: { ...request, substitutes }, expect: rest.expect };
};

export function* substitutes(): Iterable<Vector> {
  const [early, late] = ["pqv", "PQv"].map((letters) => puppetOf({ letters }));
  const replaces = H(PUPPETS[0]);
  const list = [
    { from: 2, replaces, code: late },
    { from: 1, replaces, code: early },
    { from: 0, replaces: H(early), code: late },
  ];
  const model = new ModelChain();
  const first = model.child(model.genesis, [{}]);
  const second = model.child(first, [{ gets: hex(CODE) }], { program: early });
  const third = model.child(second, [upgradingTo(2)], { program: late });
  const fourth = model.child(third, [upgradingTo(1)]);
  const rejected = { verdict: "rejected", rule: "state_root" };

  yield model.init("a chain without substitutes");
  yield imports("X2.2 a block of the stored program", first);
  yield imports("X2.2 a node without the substitute rejects its block", second, rejected);

  yield given(list, model.init("a chain with substitutes"));
  yield imports("X2.2 none applies to a parent below its from", first);
  yield imports("X2.2 the stored program's block is then rejected", model.child(first), rejected);
  yield imports("X2.2 one applies to the children of its from, and reads the stored code", second);
  yield { name: "X2.2 a reopening", request: { op: "reopen" }, expect: {} };
  yield builds("X2.2 the greatest from wins, and can upgrade", third, [upgradingTo(2)]);
  yield imports("X2.2 none applies once the stored code has changed", fourth);
  yield imports(
    "X2.2 it applies again if that code returns",
    model.child(fourth, [], { program: late }),
  );

  const request = { op: "execute_witness", witness: model.witness(second) };
  yield given(list, { name: "X2.2 a witness, with substitutes", request, expect: second.result });

  const faults = {
    "an invalid program": [{ ...list[0], code: join(0) }],
    "the same from and replaces twice": [list[0], { ...list[0], code: early }],
  };
  for (const [name, bad] of Object.entries(faults)) {
    yield given(bad, { ...model.init(`X2.2 ${name}`), expect: ERROR });
  }
}
