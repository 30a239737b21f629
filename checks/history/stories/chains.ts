// The blocks of the story: a main chain with a set change and an upgrade, and a long fork that carries
// an upgrade of its own. Block n has slot 2n on the main chain, and 2n + 1 on the fork.

import { makeGenesis, programOf } from "../../clients/genesis.js";
import { Random } from "../../clients/random.js";
import { program } from "../../clients/repository.js";
import { elections, presence, register, stakerOf, twoVotes } from "../../clients/stake.js";
import { RICH, STAKE, Traffic } from "../../clients/traffic.js";
import {
  account,
  person,
  soleCouncillor,
  sr25519Person,
  tx,
  Wallet,
} from "../../clients/wallet.js";
import { Key } from "../ledger/state.js";
import type { Hex } from "../scale.js";
import { Builder, type StoryBlock, vote } from "./blocks.js";

export const CLOCK = { genesisMillis: 1_000_000, slotMillis: 1000 };
const PERIOD = 4;
export const SET_CHANGE = 2 * PERIOD;
export const UPGRADE = 10;
export const FORK_POINT = 12;
export const FORK_END = 64;
export const LAST = 72;

/** The last one replaces the first at the set change. No key reports again, so elections then stall. */
export const validators = [0, 1, 2, 3, 4].map((index) => person(`validator ${index}`));
const newcomer = stakerOf(validators[4]);
const senders = [person("alice"), person("bob"), sr25519Person("carol")];
const [authority, visitor] = [validators[1], person("visitor")];

export const BALANCE = account(senders[0].id, 0n)[0];
export const WATCHED: Hex[] = [BALANCE, Key.Total];

export const genesis = await makeGenesis(
  validators.slice(0, 4),
  [
    ...[...validators, ...senders, newcomer.owner].map(({ id }) => account(id, RICH)),
    soleCouncillor(authority),
    programOf(1),
    ...elections(
      { period: PERIOD, lock: 1000, seats: 4, minStake: STAKE },
      validators.slice(0, 4).map((key, index) => [key, BigInt(index + 1) * STAKE]),
      RICH,
    ),
  ],
  CLOCK,
);

const builder = new Builder(validators, WATCHED);
await builder.init(genesis);
const random = new Random("story");
const traffic = new Traffic(random, senders);
const wallet = new Wallet(genesis.hash);

function transactionsOf(number: number, parent: Hex): Hex[] {
  const transactions = [0, 1, 2, 3].map(() =>
    wallet.sign(random.pick(senders), traffic.nextCall()),
  );
  if (number === 1) {
    transactions.push(
      wallet.sign(validators[2], tx.staking.bond(STAKE)),
      wallet.sign(newcomer.owner, tx.staking.bond(1000n * STAKE)),
      wallet.sign(newcomer.owner, register(genesis.hash, newcomer)),
    );
    transactions.push(wallet.sign(authority, tx.upgrade.schedule(program(2), UPGRADE)));
  }
  if (number === 3) {
    const named = { number: 2, hash: parent };
    transactions.push(...validators.map((key) => presence(genesis.hash, key, named)));
  }
  if (number % 5 === 0) {
    const leave = random.pick([
      tx.balances.transferAll(authority.id, false),
      tx.balances.transferAllowDeath(authority.id, STAKE - 10n ** 9n),
    ]);
    transactions.push(wallet.sign(senders[0], tx.balances.transferKeepAlive(visitor.id, STAKE)));
    transactions.push(wallet.sign(visitor, leave, { number: number - 1, hash: parent }));
  }
  return transactions;
}

async function extend(
  chain: StoryBlock[],
  last: number,
  offset: number,
  fill: typeof transactionsOf,
) {
  for (let number = Math.max(1, chain.length); number <= last; number++) {
    const parent = chain[number - 1]?.hash ?? genesis.hash;
    chain[number] = await builder.build(parent, 2 * number + offset, fill(number, parent));
  }
  return chain;
}

/** Both are indexed by number, from 1. */
export const main = await extend([], LAST, 0, transactionsOf);
export const fork = await extend(main.slice(0, FORK_POINT + 1), FORK_END, 1, (number) =>
  number === FORK_POINT + 1 ? [wallet.sign(authority, tx.upgrade.schedule(program(3), 20))] : [],
);

/** A child of the last block, which slashes the fourth validator for votes that no listener heard. */
export const slashing = await builder.build(main[LAST].hash, 2 * LAST + 1, [
  twoVotes(
    ...[main[1], main[2]].map((block): [Hex, Hex] => [
      vote(validators[3], 0, block, { set: 0, round: 1 }),
      block.header,
    ]),
  ),
]);

const page = await builder.target.ask("keys", {
  at: main[FORK_POINT].hash,
  after: Key.Data,
  count: 3,
});
export const firstUserKeys: Hex[] = page.keys;
export const { proof: balanceProof } = await builder.target.ask("prove", {
  at: main[FORK_POINT].hash,
  keys: [BALANCE],
});
await builder.target.close();

/** A bond in block 1. */
export const winner = main[1].transactions[4];

/** Two rivals of it. None of the three has a tip. */
export const losers = [1n, 2n].map((amount) =>
  new Wallet(genesis.hash).sign(validators[2], tx.staking.bond(amount)),
);

/** Good transactions that no block holds: one, the next of its sender, and a rival of the first. */
export const spare = [[1n, 2n], [3n]].flatMap((amounts) => {
  const own = new Wallet(genesis.hash);
  return amounts.map((amount) => own.sign(validators[3], tx.staking.bond(amount)));
});

/** Another that no block holds. It is born at block 1, and block 64 is its last. */
export const mortal = new Wallet(genesis.hash).sign(validators[3], tx.staking.bond(4n), main[1]);

/** And two that are born on the fork, which loses, with consecutive nonces. */
const onFork = new Wallet(genesis.hash);
export const [stranded, strandedBehindGap] = [5n, 6n].map((amount) =>
  onFork.sign(validators[3], tx.staking.bond(amount), fork[FORK_END - 1]),
);
