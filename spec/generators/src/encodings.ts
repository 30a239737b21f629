/** E1 to E8, and the header of X9. */

import {
  announcement,
  bytes,
  compact,
  drawItem,
  echo,
  seedItem,
  ERROR,
  filled,
  FULL_PRESET,
  header,
  hex,
} from "./vector.js";
import { FAST, inherentItem, UPGRADE_MARK } from "./vector.js";
import { join, noise, paramsItem, preDigest, range, seal, uint, vec } from "./vector.js";
import type { Params, Part, Vector } from "./vector.js";

const HASH = noise("hash", 32);
const SIGNATURE = noise("signature", 64);
const SLOT = preDigest(7, 0);
const SEAL = seal(SIGNATURE);
const keys = (count: number) => range(count).map((i) => noise(`key ${i}`, 32));
const SET = announcement(keys(2));
const challenges = (count: number) =>
  range(count).map((i) => join(filled(14), uint(i, 2).reverse()));
const ECHO = echo(challenges(2));
const withItems = (...items: Buffer[]) => header(HASH, 5, HASH, [], items);
const HEADER = withItems(SLOT, SEAL);

function decodes(type: string, valid: boolean, name: string, ...parts: Part[]): Vector {
  return {
    name: `${type}: ${name}`,
    request: { op: "decode", type, bytes: join(parts) },
    expect: { valid },
  };
}

function* exactly(type: string, name: string, ...parts: Part[]) {
  yield decodes(type, true, name, parts);
  yield decodes(type, false, `E2 ${name}, a byte short`, join(parts).subarray(0, -1));
  yield decodes(type, false, `E2 ${name}, a byte over`, parts, 0);
}

function* compacts() {
  for (const value of [0, 63, 64, 2 ** 14 - 1, 2 ** 14, 2 ** 30 - 1, 2 ** 30, 2 ** 32 - 1]) {
    yield* exactly("compact", `${value}`, compact(value));
  }
  for (const padded of [
    "0100",
    "fd00",
    "02000000",
    "feff0000",
    "0300000000",
    "03ffffff3f",
    "07ffffffff00",
  ]) {
    yield decodes("compact", false, `E2 not shortest, ${padded}`, hex(padded));
  }
  yield decodes("compact", false, "E2 2^32", hex("070000000001"));
  yield decodes("compact", false, "E2 the longest form", 255, filled(67, 1));
}

function* headers() {
  const good = (name: string, ...items: Buffer[]) =>
    decodes("header", true, name, withItems(...items));
  const bad = (name: string, ...items: Buffer[]) =>
    decodes("header", false, `E4 ${name}`, withItems(...items));
  yield* exactly("header", "plain", HEADER);
  yield* exactly("header", "change block", withItems(SLOT, SET, SEAL));
  yield decodes(
    "header",
    true,
    "greatest number",
    header(HASH, 2 ** 32 - 1, HASH, [], [SLOT, SEAL]),
  );
  yield decodes("header", false, "E2 padded number", HASH, hex("1500"), HEADER.subarray(33));
  yield good("greatest slot and rank", preDigest(2 ** 48 - 1, 255), SEAL);
  yield good("slot 0", preDigest(0, 0), SEAL);
  yield good("1,000 keys", SLOT, announcement(keys(1000)), SEAL);
  yield* exactly("header", "an echo", withItems(SLOT, ECHO, SEAL));
  yield good("an echo and an announcement", SLOT, ECHO, SET, SEAL);
  yield good("an echo of the zero challenge", SLOT, echo(challenges(1)), SEAL);
  yield good("2,000 challenges", SLOT, echo(challenges(2000)), SEAL);
  yield bad("2,001 challenges", SLOT, echo(challenges(2001)), SEAL);
  yield bad("no challenges", SLOT, echo([]), SEAL);
  yield bad("challenges that descend", SLOT, echo(challenges(2).reverse()), SEAL);
  yield bad("challenges in signed order", SLOT, echo([filled(16, 128), filled(16, 127)]), SEAL);
  yield bad("a challenge twice", SLOT, echo([filled(16, 1), filled(16, 1)]), SEAL);
  yield bad("a challenge of 17 bytes", SLOT, echo([filled(17, 1)]), SEAL);
  yield bad("an echo first", ECHO, SLOT, SEAL);
  yield bad("an echo after the announcement", SLOT, SET, ECHO, SEAL);
  yield bad("two echoes", SLOT, ECHO, ECHO, SEAL);
  yield bad("an echo in place of the seal", SLOT, ECHO);
  const [DRAW, SEED] = [drawItem(HASH, HASH), seedItem(HASH, HASH)];
  const [TIME, MARK] = [inherentItem(bytes("time")), UPGRADE_MARK];
  const optional = {
    echo: ECHO,
    draw: DRAW,
    seed: SEED,
    inherent: TIME,
    announcement: SET,
    mark: MARK,
  };
  for (const chosen of range(64)) {
    const items = Object.entries(optional).filter((_, i) => (chosen >> i) & 1);
    const name = `the optional items [${items.map(([it]) => it)}]`;
    yield good(name, SLOT, ...items.map(([, it]) => it), SEAL);
  }
  yield good("an inherent of 1 byte", SLOT, inherentItem(bytes()), SEAL);
  yield good("an inherent of 32 bytes", SLOT, inherentItem(bytes(filled(31))), SEAL);
  yield bad("an inherent of 33 bytes", SLOT, inherentItem(bytes(filled(32))), SEAL);
  yield bad("an inherent with a padded prefix", SLOT, inherentItem(hex("050007")), SEAL);
  yield bad("an inherent before the seed", SLOT, TIME, SEED, SEAL);
  yield bad("an inherent after the announcement", SLOT, SET, TIME, SEAL);
  yield bad("two inherents", SLOT, TIME, TIME, SEAL);
  yield bad("an upgrade mark before the announcement", SLOT, MARK, SET, SEAL);
  yield bad("an upgrade mark before the inherent", SLOT, MARK, TIME, SEAL);
  yield bad("an upgrade mark with a length", SLOT, join(MARK, 0), SEAL);
  yield bad("an upgrade mark after the seal", SLOT, SEAL, MARK);
  yield bad("two upgrade marks", SLOT, MARK, MARK, SEAL);
  yield bad("a draw before the echo", SLOT, DRAW, ECHO, SEAL);
  yield bad("a seed before the draw", SLOT, SEED, DRAW, SEAL);
  yield bad("a seed after the announcement", SLOT, SET, SEED, SEAL);
  yield bad("two draws", SLOT, DRAW, DRAW, SEAL);
  yield bad("two seeds", SLOT, SEED, SEED, SEAL);
  yield bad("a seed in place of the seal", SLOT, SEED);
  yield bad("a draw of 65 bytes", SLOT, drawItem(filled(65)), SEAL);
  yield bad("a seed without its genesis", SLOT, seedItem(HASH), SEAL);
  yield bad("a seed under the draw's tag", SLOT, join(6, SEED.subarray(1)), SEAL);
  yield bad("slot 2^48", preDigest(2 ** 48, 0), SEAL);
  yield bad("no items");
  yield bad("no seal", SLOT);
  yield bad("an announcement in place of the seal", SLOT, SET);
  yield bad("no slot", SET, SEAL);
  yield bad("seal first", SEAL, SLOT);
  yield bad("announcement last", SLOT, SEAL, SET);
  yield bad("two seals", SLOT, SEAL, SEAL);
  yield bad("two announcements", SLOT, SET, SET, SEAL);
  yield bad("parameters after genesis", SLOT, paramsItem(FULL_PRESET), SEAL);
  yield bad("another engine", join(6, "BABE", bytes(uint(7, 8), 0)), SEAL);
  yield bad("a spare byte in the slot item", join(6, "TSRA", bytes(uint(7, 8), 0, 0)), SEAL);
  yield bad("a seal of 63 bytes", SLOT, seal(filled(63)));
  yield bad("a seal of 65 bytes", SLOT, seal(filled(65)));
  yield bad("no keys", SLOT, announcement([]), SEAL);
  yield bad("1,001 keys", SLOT, announcement(keys(1001)), SEAL);
  yield bad("a key twice", SLOT, announcement([...keys(3), ...keys(1)]), SEAL);
  for (const weight of [0, 2, 2 ** 32 + 1])
    yield bad(`weight ${weight}`, SLOT, announcement(keys(1), weight), SEAL);
  yield bad("delay 1", SLOT, announcement(keys(1), 1, 1), SEAL);
  yield bad("a forced change", SLOT, announcement(keys(1), 1, 0, 2), SEAL);
}

function* genesisHeaders() {
  const items = (changes: Partial<Params & typeof FAST>) => [
    paramsItem({ ...FULL_PRESET, ...changes }),
    SET,
  ];
  const genesis = (digest: Buffer[], parent: Buffer = filled(32), body: Buffer[] = []) =>
    header(parent, 0, HASH, body, digest);
  yield* exactly("header", "genesis", genesis(items({})));
  yield decodes("header", false, "X9 genesis with a parent", genesis(items({}), HASH));
  yield decodes(
    "header",
    false,
    "X9 genesis with a body",
    genesis(items({}), filled(32), [bytes()]),
  );
  yield decodes("header", false, "X9 genesis with a seal", genesis([...items({}), SEAL]));
  yield decodes("header", false, "X9 genesis with an echo", genesis([items({})[0], ECHO, SET]));
  yield decodes(
    "header",
    false,
    "X9 genesis with an upgrade mark",
    genesis([...items({}), UPGRADE_MARK]),
  );
  yield decodes("header", false, "X9 genesis with no set", genesis(items({}).slice(0, 1)));
  yield decodes("header", false, "X9 genesis with its items swapped", genesis(items({}).reverse()));
  yield decodes("header", false, "X9 an ordinary header numbered 0", genesis([SLOT, SEAL]));
  yield* exactly("header", "genesis with timings", genesis(items(FAST)));
  yield decodes("header", false, "X9 one timing", genesis(items({ gossip_millis: 500 })));
  yield decodes(
    "header",
    false,
    "X9 two timings",
    genesis(items({ gossip_millis: 500, width_millis: 400 })),
  );
  const allowed = {
    genesis_millis: [0, 2 ** 48 - 1],
    slot_millis: [60, 2 ** 32 - 1],
    ranks: [1, 6],
    max_transactions: [0, 65_535],
    max_body_bytes: [1, 2 ** 24],
    begin_fuel: [0, 2 ** 48 - 1],
    admit_fuel: [0, 2 ** 48 - 1],
    end_fuel: [0, 2 ** 48 - 1],
    block_fuel: [0, 2 ** 48 - 1],
    gossip_millis: [10, 2 ** 32 - 1],
    width_millis: [10, 2 ** 32 - 1],
    heard_millis: [1, 64 * FAST.slot_millis],
  };
  for (const [name, [least, most]] of Object.entries(allowed)) {
    for (const value of [least - 1, least, most, most + 1].filter(
      (it) => it >= 0 && it !== 2 ** 32,
    )) {
      yield decodes(
        "header",
        value >= least && value <= most,
        `X9 ${name} ${value}`,
        genesis(items({ ...(name in FULL_PRESET ? {} : FAST), [name]: value })),
      );
    }
  }
}

function* blocks() {
  yield* exactly("block", "empty", HEADER, vec([]));
  yield* exactly(
    "block",
    "E6 decoding ignores the body root",
    HEADER,
    vec([bytes(), bytes(filled(64))]),
  );
  yield decodes("block", false, "E2 a padded length", HEADER, vec([hex("0500aa")]));
  yield decodes("block", false, "E2 a huge count", HEADER, compact(2 ** 32 - 1));
  yield decodes("block", false, "E2 a huge transaction", HEADER, vec([compact(2 ** 32 - 1)]));
  for (const count of [65_535, 65_536]) {
    yield decodes(
      "block",
      count === 65_535,
      `E5 ${count} transactions`,
      HEADER,
      compact(count),
      filled(count),
    );
  }
}

function* signed() {
  const vote = (kind: number, round: number, set: number) =>
    join(kind, HASH, uint(2 ** 32 - 1, 4), uint(round, 8), uint(set, 8), HASH, SIGNATURE);
  const beat = (set: number, round: number, slot: number, standing = 0) =>
    join(
      uint(set, 8),
      uint(round, 8),
      uint(slot, 8),
      HASH,
      filled(16, 1),
      standing,
      HASH,
      SIGNATURE,
    );
  const precommit = join(HASH, uint(5, 4), SIGNATURE, HASH);
  const justification = (round: number, precommits: Buffer[], ancestry: Buffer[]) =>
    join(uint(round, 8), HASH, uint(5, 4), vec(precommits), vec(ancestry));

  yield* exactly("vote", "prevote", vote(0, 1, 0));
  yield* exactly("heartbeat", "plain", beat(0, 1, 0));
  yield* exactly(
    "justification",
    "with ancestry",
    justification(1, [precommit, precommit], [HEADER]),
  );
  yield decodes("justification", true, "no precommits", justification(1, [], []));
  yield decodes(
    "justification",
    false,
    "E4 a bad ancestor",
    justification(1, [], [withItems(SLOT)]),
  );
  for (const standing of [1, 2, 3])
    yield decodes("heartbeat", standing < 3, `E8 standing ${standing}`, beat(0, 1, 0, standing));
  for (const kind of [1, 2, 3, 4, 5])
    yield decodes("vote", kind < 5, `E8 kind ${kind}`, vote(kind, 1, 0));
  for (const round of [0, 2 ** 48 - 1, 2 ** 48, 2 ** 63]) {
    const valid = round === 2 ** 48 - 1;
    yield decodes("vote", valid, `E8 round ${round}`, vote(0, round, 0));
    yield decodes("heartbeat", valid, `E8 round ${round}`, beat(0, round, 0));
    yield decodes("heartbeat", valid || round === 0, `E8 slot ${round}`, beat(0, 1, round));
    yield decodes("justification", valid, `E8 round ${round}`, justification(round, [], []));
  }
  for (const set of [2 ** 49 - 1, 2 ** 49]) {
    yield decodes("vote", set < 2 ** 49, `E8 set ${set}`, vote(0, 1, set));
    yield decodes("heartbeat", set < 2 ** 49, `E8 set ${set}`, beat(set, 1, 0));
  }
}

function* malformedRequests() {
  const requests = {
    "an unknown op": { op: "constructor" },
    "an unknown type": { op: "decode", type: "toString", bytes: "0x" },
    "a missing field": { op: "decode", type: "compact" },
    "an odd number of digits": { op: "decode", type: "compact", bytes: "0x0" },
    "a bad digit": { op: "decode", type: "compact", bytes: "0x0g" },
    "no 0x": { op: "decode", type: "compact", bytes: "00" },
    "no chain yet": { op: "reopen" },
  };
  for (const [name, request] of Object.entries(requests))
    yield { name: `C1 ${name}`, request, expect: ERROR };
}

export function* encodings(): Iterable<Vector> {
  for (const part of [malformedRequests, compacts, headers, genesisHeaders, blocks, signed])
    yield* part();
}
