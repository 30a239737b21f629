/** T1 to T5. */

import { awkwardKey, awkwardValue, dice, ModelTrie, pairsOf, type State } from "./model-trie.js";
import { bytes, ERROR, filled, H, hex, join, noise, range, type Vector } from "./vector.js";

function root(name: string, ...pairs: [string, Buffer][]): Vector {
  const state = new Map(pairs);
  return {
    name,
    request: { op: "trie_root", pairs: pairsOf(state) },
    expect: { root: new ModelTrie(state).root },
  };
}

function awkwardState(label: string, size: number): State {
  const roll = dice(label);
  return new Map(range(size).map(() => [awkwardKey(roll).toString("hex"), awkwardValue(roll)]));
}

function* partialKeys() {
  const kinds = [
    { kind: "leaf", m: 63, value: filled(1), children: [] },
    { kind: "hashed leaf", m: 31, value: filled(33), children: [] },
    { kind: "bare branch", m: 63, value: undefined, children: ["00", "10"] },
    { kind: "branch", m: 63, value: filled(1), children: ["00"] },
    { kind: "hashed branch", m: 15, value: filled(33), children: ["00"] },
  ];
  for (const { kind, m, value, children } of kinds) {
    for (const length of [-1, 0, 1, 254, 255, 256, 510].map((more) => m + more)) {
      // A sibling that differs in the first nibble makes the partial key's length odd.
      const key = "c".repeat(length % 2) + noise(kind, 300).toString("hex").slice(0, length);
      const pairs = children.map((child): [string, Buffer] => [key + child, filled(2)]);
      if (value) pairs.push([key, value]);
      if (length % 2) pairs.push(["d0", filled(0)]);
      yield root(`T2 ${kind} with a partial key of ${length}`, ...pairs);
    }
  }
}

export function* tries(): Iterable<Vector> {
  yield root("T4 the empty state");
  yield root("T4 an empty key and value", ["", filled(0)]);
  yield root(
    "T1 an empty key above others",
    ["", filled(1)],
    ["00", filled(0)],
    ["0000", filled(0)],
  );
  yield root(
    "T1 sixteen children",
    ...range(16).map((i): [string, Buffer] => [i.toString(16) + "7", filled(i)]),
  );
  yield root(
    "T1 sixty keys, each a prefix of the next",
    ...range(60).map((i): [string, Buffer] => ["ab".repeat(i), filled(1, i)]),
  );
  for (const length of [31, 32, 33, 64]) {
    yield root(`T2 a leaf's value of ${length}`, ["12", filled(length, 1)]);
    yield root(`T2 a branch's value of ${length}`, ["12", filled(length, 1)], ["1234", filled(0)]);
  }
  for (const length of [30, 31, 32, 33]) {
    yield root(
      `T3 a leaf child of ${length} bytes`,
      ["10", filled(length - 3, 1)],
      ["20", filled(0)],
    );
    yield root(
      `T3 a branch child of ${length} bytes`,
      ["10", filled(length - 9, 1)],
      ["11", filled(0)],
      ["20", filled(0)],
    );
  }
  yield* partialKeys();
  for (const i of range(30))
    yield root(`T1 awkward state ${i}`, ...awkwardState(`state ${i}`, 2 + i));
  const twice = [
    ["0x01", "0x"],
    ["0x01", "0x"],
  ];
  yield { name: "C1 a key twice", request: { op: "trie_root", pairs: twice }, expect: ERROR };
}

function reads(name: string, root: Buffer, proof: Buffer[], key: string, expect: object): Vector {
  return { name: `T5 ${name}`, request: { op: "read_proof", root, proof, key: hex(key) }, expect };
}

function* malformedNodes() {
  const leaf = hex("4000");
  const nodes = {
    "a branch with no children": hex("800000"),
    "a branch with a value and no children": hex("c0000000"),
    "a branch with one child and no value": join(hex("800100"), bytes(leaf)),
    "a nonzero padding nibble": hex("411100"),
    "a reference of 33 bytes": join(hex("800300"), bytes(leaf), bytes(filled(33))),
    "an unhashed value of 33 bytes": join(0x40, bytes(filled(33))),
    "a padded length": hex("400500aa"),
    "a byte left over": hex("400000"),
    "a value cut short": hex("4008aa"),
    "a hash cut short": join(0x20, filled(31)),
    "a partial key cut short": hex("4412"),
    "a length cut short": hex("7fff"),
    "a child too few": join(hex("800700"), bytes(leaf), bytes(leaf)),
    "an unknown kind": hex("0100"),
    "the empty node with more": hex("0000"),
    "no bytes": filled(0),
  };
  for (const [name, node] of Object.entries(nodes)) yield reads(name, H(node), [node], "", ERROR);
  const short = join(hex("4100"), 0);
  const hashedShort = join(hex("800300"), bytes(H(short)), bytes(leaf));
  yield reads("a short child given by its hash", H(hashedShort), [hashedShort, short], "00", ERROR);
  const hashedValue = join(0x20, H(filled(32)));
  yield reads(
    "a value of 32 bytes given by its hash",
    H(hashedValue),
    [hashedValue, filled(32)],
    "",
    ERROR,
  );
  const parent = join(hex("800300"), bytes(hex("411100")), bytes(leaf));
  yield reads(
    "a visited inline child with a nonzero padding nibble",
    H(parent),
    [parent],
    "01",
    ERROR,
  );
}

export function* proofs(): Iterable<Vector> {
  yield reads("the empty state needs no entry", H(0), [], "12", { value: null });
  yield reads("the empty state with its entry", H(0), [join(0)], "", { value: null });
  yield* malformedNodes();
  for (const i of range(4)) {
    const trie = new ModelTrie(awkwardState(`proof ${i}`, 3 + 6 * i));
    const roll = dice(`keys ${i}`);
    const others = range(4).map(() => awkwardKey(roll).toString("hex"));
    for (const key of new Set([
      ...[...trie.state.keys()].slice(0, 5),
      ...others,
      "0002",
      "ffffffff",
    ])) {
      const proof = trie.proof(key);
      const expect = { value: trie.state.get(key) ?? null };
      const name = `state ${i}, key 0x${key}`;
      const lacking = roll(proof.length);
      yield reads(name, trie.root, proof, key, expect);
      yield reads(
        `${name}, without entry ${lacking}`,
        trie.root,
        proof.toSpliced(lacking, 1),
        key,
        ERROR,
      );
      if (key.length === 2)
        yield reads(
          `${name}, with junk and repeats`,
          trie.root,
          [join("junk"), ...proof, proof[0]],
          key,
          expect,
        );
    }
  }
}
