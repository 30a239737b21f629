/**
 * Whole chains of the shipped program. Outcomes and stored values are worked out from its two pages.
 * Only the blocks' hashes come from a conformance target, since nobody can count that fuel by hand.
 */

import { readFileSync } from "node:fs";
import { program, section, sized } from "./assembler.js";
import { genesisFile, sorted } from "./model-chain.js";
import { ModelTrie } from "./model-trie.js";
import { SR25519 } from "./signatures.js";
import { withTarget, type Ask } from "./target.js";
import { announcement, bytes, filled, FULL_PRESET, H, header, join, paramsItem } from "./vector.js";
import {
  compact,
  hex,
  preDigest,
  range,
  seal,
  uint,
  vec,
  type Part,
  type Vector,
} from "./vector.js";
import { account, address, amount, hashed, item, keyRecord, SERVING, signed } from "./wallet.js";
import { STAKE, staker, stakingPairs, User, type Wallet } from "./wallet.js";

const code = (version: number) =>
  readFileSync(new URL(`../../../runtime/build/tessera-v${version}.wasm`, import.meta.url));
const users = (label: string, count: number) => range(count).map((i) => new User(`${label} ${i}`));
const keysOf = (...some: Wallet[]) => some.map(({ key }) => key);
const funded = ({ key }: Wallet) => [item("System.Account", hashed(key)), account(10n * STAKE)];
const failed = (...error: number[]) => ({ outcome: 1, output: join(1, error) });
const SUCCEEDED = { outcome: 0 };

/** A candidate and its receipt, which is null if it must be left out. */
type Offer = [transaction: Buffer, receipt: object | null];

type Header = { bytes: Buffer; hash: Buffer; number: number; slot: number };
const SEAL = seal(filled(64));

/** The same header under another seal, with another slot, rank, or genesis in its seed. */
function resealed(
  { bytes: old, number, slot: own }: Header,
  by: User,
  odd: { slot?: number; rank?: number; genesis?: Buffer },
) {
  const unsealed = Buffer.from(old.subarray(0, -SEAL.length));
  const countAt = 96 + compact(number).length;
  preDigest(odd.slot ?? own, odd.rank ?? 0).copy(unsealed, countAt + 1);
  odd.genesis?.copy(unsealed, unsealed.indexOf("TSRS") + 6);
  const withItems = (count: number) =>
    join(unsealed.subarray(0, countAt), compact(count), unsealed.subarray(countAt + 1));
  return join(unsealed, seal(by.sign("tessera/seal", H(withItems(old[countAt] / 4 - 1)))));
}

class Ledger {
  readonly vectors: Vector[] = [];
  readonly hash: Buffer;
  head: Header;
  private readonly nonces = new Map<Wallet, number>();

  constructor(
    private readonly ask: Ask,
    name: string,
    voters: User[],
    set: User[],
    pairs: Buffer[][],
    params = FULL_PRESET,
  ) {
    const state = new Map(
      [...pairs, [join(":code"), code(1)]].map(([key, value]) => [key.toString("hex"), value]),
    );
    const items = [paramsItem(params), announcement(keysOf(...set))];
    const first = header(filled(32), 0, new ModelTrie(state).root, [], items);
    this.hash = H(first);
    this.head = { bytes: first, hash: this.hash, number: 0, slot: 0 };
    const genesis = genesisFile(first, sorted(state));
    const request = { op: "init", genesis, seeds: voters.map(({ seed }) => seed) };
    this.vectors.push({ name, request, expect: { hash: this.hash } });
  }

  call(sender: Wallet, call: Part, receipt: object = SUCCEEDED): Offer {
    const nonce = this.nonces.get(sender) ?? 0;
    this.nonces.set(sender, nonce + 1);
    return [signed(sender, this.hash, nonce, call), receipt];
  }

  /** Of the head. */
  presence(voter: User, receipt: object | null = SUCCEEDED): Offer {
    const number = uint(this.head.number, 4);
    const signature = voter.sign("tessera/here", this.hash, number, this.head.hash);
    return [bytes(4, 8, 0, voter.key, number, signature), receipt];
  }

  async builds(name: string, offers: Offer[] = [], slot = this.head.slot + 1): Promise<void> {
    const parent = this.head;
    if (parent.number === 0) await this.ask(this.vectors[0].request);
    const transactions = offers.map(([transaction]) => transaction);
    const request = { op: "build", parent: parent.hash, slot, rank: 0, transactions };
    const answer = await this.ask(request);
    if (answer.verdict !== "valid") throw new Error(`${name}: ${JSON.stringify(answer)}`);
    const block = hex(answer.block.slice(2));
    const sealed = block.subarray(0, block.indexOf(SEAL.subarray(0, -64)) + SEAL.length);
    this.head = { bytes: sealed, hash: H(sealed), number: parent.number + 1, slot };
    this.vectors.push({
      name: `block ${this.head.number}: ${name}`,
      request,
      expect: {
        verdict: "valid",
        receipts: offers.flatMap(([, it]) => it ?? []),
        hash: this.head.hash,
      },
    });
  }

  async waitsUntil(number: number): Promise<void> {
    while (this.head.number < number) await this.builds("empty");
  }

  holds(name: string, ...pairs: [key: Buffer, value: Buffer | null][]): void {
    const request = { op: "read", at: this.head.hash, keys: pairs.map(([key]) => key) };
    const expect = { values: pairs.map(([, value]) => value) };
    this.vectors.push({ name: `after block ${this.head.number}: ${name}`, request, expect });
  }
}

/** A period of 8 and a lock of 20. Keys 0 to 3 serve, 4 is a newcomer's, and 5 replaces 0. */
async function elections(ask: Ask): Promise<Vector[]> {
  const [voters, owners] = [users("voter", 6), users("owner", 5)];
  const members = range(4).map((i) => ({ owner: owners[i].key, key: voters[i].key }));
  const pairs = [...stakingPairs(members, 4, { period: 8, lock: 20, seats: 5 }), funded(owners[4])];
  const ledger = new Ledger(ask, "a chain with elections", voters, voters.slice(0, 4), pairs);
  const list = (name: string, ...indices: number[]): [Buffer, Buffer] => [
    item(`Staking.${name}`),
    vec(indices.map((i) => voters[i].key)),
  ];
  const stakerOf = (i: number) => item("Staking.Stakers", hashed(owners[i].key));
  const recordOf = (i: number) => item("Staking.Keys", hashed(voters[i].key));
  const register = (i: number, owner: User) => [
    6,
    2,
    voters[i].key,
    voters[i].sign("tessera/owns", ledger.hash, owner.key),
  ];
  async function report(number: number, ...indices: number[]): Promise<void> {
    await ledger.waitsUntil(number);
    await ledger.builds(
      "X12 reports of presence",
      indices.map((i) => ledger.presence(voters[i])),
    );
  }

  await ledger.builds("a bond, a registration and a rotation", [
    ledger.call(owners[4], register(4, owners[4]), failed(6, 1)),
    ledger.call(owners[4], [6, 0, amount(2n * STAKE)]),
    ledger.call(owners[4], register(4, owners[0]), failed(6, 3)),
    ledger.call(owners[4], register(3, owners[4]), failed(6, 2)),
    ledger.call(owners[4], register(4, owners[4])),
    ledger.call(owners[0], register(5, owners[0])),
    ledger.call(owners[1], [6, 1, amount(STAKE)], failed(6, 0)),
  ]);
  await report(2, 0, 1, 2, 3, 4, 5);
  await ledger.builds("too soon, and from a stranger", [
    ledger.presence(voters[1], null),
    ledger.presence(owners[1], null),
  ]);
  await ledger.waitsUntil(8);
  ledger.holds(
    "the newcomer is admitted, and the rotated seat goes last",
    list("Validators", 0, 1, 2, 3),
    list("Elected", 1, 2, 3, 4, 5),
    [recordOf(4), keyRecord(owners[4].key, 2, 8, SERVING)],
    [recordOf(5), keyRecord(owners[0].key, 2, 0, SERVING)],
  );
  await report(10, 0, 1, 2, 3, 4, 5);
  await ledger.waitsUntil(16);
  ledger.holds(
    "both new keys serve, and the old one's lock starts",
    list("Validators", 1, 2, 3, 4, 5),
    list("Elected", 1, 2, 3, 4, 5),
    [recordOf(0), keyRecord(owners[0].key, 10, 0, 36)],
  );
  await report(18, 1, 2, 3, 4, 5);
  await ledger.builds("the old key reports no more", [ledger.presence(voters[0], null)]);
  await report(26, 1, 2, 3, 4, 5);
  const earlier = ledger.head;
  await ledger.waitsUntil(32);

  const { head } = ledger;
  const twoSeals = (other: object) =>
    bytes(
      4,
      8,
      2,
      voters[1].key,
      [{}, other].map((odd) => bytes(resealed(head, voters[1], odd))),
    );
  const voted = ({ hash, number, bytes: target }: Header, round: number) => {
    const ballot = join(1, hash, uint(number, 4), uint(round, 8), uint(7, 8));
    return [ballot, voters[2].key, voters[2].sign(ballot), bytes(target)];
  };
  const foreign = { rank: 1, genesis: head.hash };
  await ledger.builds("X12 two seals, after three reports that show nothing", [
    [twoSeals({}), null],
    [twoSeals({ slot: 33 }), null],
    [twoSeals(foreign), null],
    [twoSeals({ rank: 1 }), SUCCEEDED],
    [twoSeals({ rank: 2 }), null],
  ]);
  const slashed = (share: bigint, freeAt: bigint | number, seated: boolean) =>
    staker(STAKE - (share * STAKE) / 25n, filled(32), freeAt, seated, (share * STAKE) / 25n, 1);
  ledger.holds("one of five loses 1/25", [stakerOf(1), slashed(1n, SERVING, true)]);
  await ledger.builds("X12 two votes of one round", [
    [bytes(4, 8, 1, voted(head, 3), voted(earlier, 4)), null],
    [bytes(4, 8, 1, voted(head, 3), voted(earlier, 3)), SUCCEEDED],
  ]);
  ledger.holds(
    "two of five lose 16/25",
    [stakerOf(2), slashed(16n, SERVING, true)],
    [
      item("Staking.Incidents", uint(1, 4)),
      join(uint(33, 8), uint(2, 4), uint(5, 4), uint(2n * STAKE, 16)),
    ],
  );
  await report(34, 2, 3, 4, 5);
  await report(42, 2, 3, 4, 5);
  await ledger.waitsUntil(48);
  ledger.holds(
    "the offenders go, one at each election",
    list("Validators", 2, 3, 4, 5),
    list("Elected", 3, 4, 5),
    [stakerOf(1), slashed(1n, 68, false)],
  );
  await ledger.builds("a long gap", [], 67);
  await ledger.builds("still locked", [ledger.call(owners[1], [6, 1, amount(0n)], failed(6, 0))]);
  await ledger.builds("the lock is over", [ledger.call(owners[1], [6, 1, amount(0n)])]);
  const settled = staker(
    (9n * STAKE) / 25n,
    filled(32),
    68,
    false,
    (16n * STAKE) / 25n,
    2 ** 32 - 1,
  );
  ledger.holds("the first offender pays as much as the second", [stakerOf(1), settled]);
  return ledger.vectors;
}

/** Nine of ten seats are taken. Keys 9 and 10 stand for the last, and 11 is serving with none. */
async function outbidding(ask: Ask): Promise<Vector[]> {
  const [voters, owners] = [users("voter", 12), users("owner", 12)];
  const members = range(12).map((i) => ({ owner: owners[i].key, key: voters[i].key }));
  const stakerOf = (i: number, tenths: bigint, freeAt: bigint): [Buffer, Buffer] => [
    item("Staking.Stakers", hashed(owners[i].key)),
    staker((tenths * STAKE) / 10n, voters[i].key, freeAt, freeAt === SERVING),
  ];
  const recordOf = (i: number, seen: number, since: number, freeAt: bigint): [Buffer, Buffer] => [
    item("Staking.Keys", hashed(voters[i].key)),
    keyRecord(owners[i].key, seen, since, freeAt),
  ];
  const ledger = new Ledger(ask, "a chain with a contested seat", voters, voters.slice(0, 9), [
    ...stakingPairs(members, 9, { period: 4, lock: 20, seats: 10 }),
    stakerOf(9, 3n, 0n),
    stakerOf(10, 2n, 0n),
    stakerOf(11, 1n, SERVING),
    recordOf(11, 0, 0, SERVING),
  ]);
  await ledger.waitsUntil(1);
  const answers = range(11).map((i) => ledger.presence(voters[i]));
  await ledger.builds("X12 reports of presence", answers);
  await ledger.builds("the second in the queue bonds more, and a stuck key is released", [
    ledger.call(owners[10], [6, 0, amount(STAKE / 5n)]),
    ledger.call(owners[0], [6, 4, voters[0].key], failed(6, 6)),
    ledger.call(owners[0], [6, 4, voters[11].key]),
    ledger.call(owners[0], [6, 4, voters[11].key], failed(6, 6)),
  ]);
  await ledger.waitsUntil(4);
  ledger.holds(
    "only the newcomer that kept its seat is serving",
    stakerOf(9, 3n, 0n),
    recordOf(9, 1, 0, 0n),
    stakerOf(10, 4n, SERVING),
    recordOf(10, 1, 4, SERVING),
    stakerOf(11, 1n, 22n),
    recordOf(11, 0, 0, 22n),
  );
  return ledger.vectors;
}

async function depositsAndCouncil(ask: Ask): Promise<Vector[]> {
  const [voters, council, [saver]] = [users("voter", 1), users("councillor", 3), users("saver", 1)];
  const other: Wallet = { ...SR25519, scheme: 1 };
  const ledger = new Ledger(ask, "a chain with deposits and a council", voters, voters, [
    ...[...council, saver, other].map(funded),
    [item("Upgrade.Council"), join(uint(2, 4), vec(keysOf(...council)))],
    [item("Upgrade.Notice"), uint(2, 4)],
  ]);
  const accountOf = ({ key }: Wallet) => item("System.Account", hashed(key));
  const fee = ([{ length }]: Offer, weight: number) =>
    BigInt(100e6 + 100_000 * length + 100 * weight);

  const put = ledger.call(saver, [3, 0, bytes("k"), bytes(filled(10))]);
  const transfer = ledger.call(other, [1, 3, address(H("new")), amount(STAKE)]);
  const [deposit, afterPut] = [1_000_000n * (64n + 2n + 11n), 10n * STAKE - fee(put, 2_001_200)];
  const misnamed = signed({ ...other, scheme: 0 }, ledger.hash, 1, [1, 3, address(H("new")), 0]);
  await ledger.builds("an item, and a transfer under sr25519", [put, transfer, [misnamed, null]]);
  ledger.holds(
    "the deposit is reserved",
    [accountOf(saver), account(afterPut - deposit, deposit, 1)],
    [accountOf(other), account(9n * STAKE - fee(transfer, 800_000), 0n, 1)],
  );
  const deletion = ledger.call(saver, [3, 1, bytes("k")]);
  await ledger.builds("the item is deleted", [deletion]);
  ledger.holds("the deposit is back", [
    accountOf(saver),
    account(afterPut - fee(deletion, 2_000_600), 0n, 2),
  ]);

  const smaller = join(uint(2, 4), vec(keysOf(council[0], council[1])));
  await ledger.builds("two of three change the council", [
    ledger.call(council[0], [7, 3, smaller], failed(7, 0)),
    ledger.call(saver, [7, 1, H(smaller)], failed(7, 0)),
    ledger.call(council[2], [7, 1, H(smaller)]),
    ledger.call(council[0], [7, 3, smaller]),
    ledger.call(council[2], [7, 1, H(code(2))], failed(7, 0)),
  ]);
  await ledger.builds("an upgrade needs its notice", [
    ledger.call(council[1], [7, 2], failed(7, 5)),
    ledger.call(council[1], [7, 1, H(code(2))]),
    ledger.call(council[0], [7, 0, bytes(code(2)), uint(5, 4)], failed(7, 1)),
    ledger.call(council[0], [7, 0, bytes(code(2)), uint(6, 4)]),
  ]);
  ledger.holds(
    "it is scheduled",
    [item("Upgrade.Council"), smaller],
    [item("Upgrade.At"), uint(6, 4)],
  );
  await ledger.waitsUntil(7);
  ledger.holds(
    "version 2 has migrated",
    [item("Upgrade.At"), null],
    [item("TransactionPayment.Total"), null],
  );
  // P12: its names, and then its versions, of which the second is the spec's.
  const version = [bytes("t"), bytes("t"), [1, 3, 1].map((it) => uint(it, 4)), 0, uint(1, 4), 1];
  const broken = join(
    program({ functions: [{ code: "unreachable" }] }),
    section(0, sized("runtime_version"), version),
    section(0, sized("tessera_metadata"), "meta", hex("0e040000000400000000040000")),
  );
  await ledger.builds("an upgrade to code that always aborts", [
    ledger.call(council[1], [7, 1, H(broken)]),
    ledger.call(council[0], [7, 0, bytes(broken), uint(10, 4)]),
  ]);
  ledger.holds("it is scheduled", [join(":code:next"), broken]);
  await ledger.waitsUntil(11);
  ledger.holds(
    "X2.1 it was given up, and the chain goes on",
    [item("Upgrade.At"), null],
    [join(":code:next"), null],
  );
  return ledger.vectors;
}

/** A block is full with one transaction. Ten such blocks fill the pressure, and more raise the price. */
async function prices(ask: Ask): Promise<Vector[]> {
  const [voters, [payer]] = [users("voter", 1), users("payer", 1)];
  const params = { ...FULL_PRESET, max_transactions: 1 };
  const stored = [item("System.Params"), paramsItem(params).subarray(-53)];
  const ledger = new Ledger(
    ask,
    "a chain whose price moves",
    voters,
    voters,
    [funded(payer), stored],
    params,
  );
  let [nonce, balance] = [0, 10n * STAKE];
  /** The price is in eighths of the base fee. */
  async function pays(
    name: string,
    eighths: number,
    isMortal = true,
    slot?: number,
  ): Promise<void> {
    const birth = isMortal ? { hash: ledger.head.hash, number: ledger.head.number } : undefined;
    const transfer = signed(
      payer,
      ledger.hash,
      nonce++,
      [1, 3, address(payer.key), amount(1n)],
      birth,
    );
    balance -= (BigInt(180e6 + 100_000 * transfer.length) * BigInt(eighths)) / 8n;
    await ledger.builds(name, [[transfer, SUCCEEDED]], slot);
  }
  function stands(name: string, pressure: number, eighths: number): void {
    ledger.holds(
      name,
      [item("TransactionPayment.Pressure"), uint(pressure >>> 0, 4)],
      [item("TransactionPayment.Multiplier"), eighths === 8 ? null : uint(eighths, 4)],
      [item("System.Account", hashed(payer.key)), account(balance, 0n, nonce)],
    );
  }

  while (ledger.head.number < 10) await pays("full", 8);
  stands("ten full blocks leave the price as it was", 10, 8);
  for (const eighths of range(8).map((step) => 8 + step)) await pays("full, and dearer", eighths);
  stands("eight more double it", 18, 16);
  await pays("an immortal transfer pays the base fee, and fills nothing", 8, false);
  stands("the price falls", 10, 8);
  await pays("after two lost slots", 8, true, 22);
  stands("lost slots take the pressure away", -9, 8);
  await ledger.builds("empty");
  stands("it returns toward zero", -1, 8);
  return ledger.vectors;
}

export function stake(target: string[]): Promise<Vector[]> {
  return withTarget(target, async (ask) => [
    ...(await elections(ask)),
    ...(await depositsAndCouncil(ask)),
    ...(await prices(ask)),
    ...(await outbidding(ask)),
  ]);
}
