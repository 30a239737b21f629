// Random traffic for every rule of stake, the council and prices. Stakers come and go, their nodes
// fall silent and return, and some sign twice. Much of it is meant to fail, or to be refused.

import type { Call } from "@polkadot/types/interfaces";
import { blake2AsHex } from "@polkadot/util-crypto";
import { type Genesis, makeGenesis, programOf } from "../../clients/genesis.js";
import type { Random } from "../../clients/random.js";
import { program } from "../../clients/repository.js";
import {
  elections,
  presence,
  register,
  type Staker,
  stakerOf,
  twoSeals,
  twoVotes,
} from "../../clients/stake.js";
import { RICH, STAKE, Traffic } from "../../clients/traffic.js";
import {
  account,
  type Person,
  person,
  sr25519Person,
  stored,
  tx,
  Wallet,
} from "../../clients/wallet.js";
import { concat, type Hex, uint, unhex, vec } from "../scale.js";
import { reseal, type StoryBlock, vote } from "./blocks.js";

const MAX_TRANSACTIONS = 64;
/** The blocks that are filled: enough in a row to double the price. */
const CROWD = { first: 21, last: 46 };
const OTHER_CHAIN = blake2AsHex("another chain");

export const KEYS = Array.from({ length: 200 }, (_, index) => person(`key ${index}`));
const council = ["ann", "ben", "cy"].map(person);
const users = [person("alice"), sr25519Person("carol")];
/** Pays its fees, but cannot afford a large deposit. */
const pauper = person("pauper");

export interface Temper {
  /** Of the genesis program. */
  version?: 4 | 5 | 6;
  period: number;
  epoch?: number;
  /** The seats that are taken at genesis, and that there are. */
  seated: number;
  seats: number;
  /** The mean blocks between one staker's acts, and between accusations. */
  calm: number;
  peace: number;
}

/** A third of the keys fall silent for a while in every 60 blocks, each for its own length of time. */
function isResting({ id }: Staker["key"], number: number): boolean {
  const [kind, phase, length] = unhex(id);
  return kind % 3 === 0 && (number + phase) % 60 < 8 + (length % 24);
}

/** The section that has the name `tessera_metadata` is given another. */
const WITHOUT_METADATA = program(3).replace(
  Buffer.from("\x10tessera_metadata").toString("hex"),
  Buffer.from("\x10tessera_nonsense").toString("hex"),
) as Hex;

export class Politics {
  private readonly wallet: Wallet;
  private readonly traffic: Traffic;
  private readonly newcomers: Set<Staker>;
  private readonly unusedKeys: typeof KEYS;
  private readonly running: Set<Staker["key"]>;

  private constructor(
    private readonly random: Random,
    private readonly temper: Temper,
    readonly genesis: Genesis,
    private readonly stakers: Staker[],
  ) {
    this.wallet = new Wallet(genesis.hash);
    this.traffic = new Traffic(random, users);
    this.newcomers = new Set(stakers.slice(temper.seated));
    this.unusedKeys = KEYS.slice(stakers.length);
    this.running = new Set(stakers.map(({ key }) => key));
  }

  static async begin(random: Random, temper: Temper): Promise<Politics> {
    const { period, epoch, seated, seats, version = 1 } = temper;
    const stakers = KEYS.slice(0, seats + 6).map(stakerOf);
    const genesis = await makeGenesis(
      KEYS.slice(0, seated),
      [
        ...[...council, ...users, ...stakers.map(({ owner }) => owner)].map(({ id }) =>
          account(id, RICH),
        ),
        programOf(version),
        account(pauper.id, STAKE / 16n),
        stored("upgrade.council", { threshold: 2, members: council.map(({ id }) => id) }),
        stored("upgrade.notice", 3),
        ...elections(
          { period, epoch, lock: 30, seats, minStake: 2n * STAKE },
          KEYS.slice(0, seated).map((key) => [key, BigInt(2 + random.below(2)) * STAKE]),
          RICH,
        ),
      ],
      { genesisMillis: 5000, slotMillis: 1000, maxTransactions: MAX_TRANSACTIONS },
    );
    return new Politics(random, temper, genesis, stakers);
  }

  /** For a child of the last of these blocks. Only reports can be refused, and they come first. */
  candidates(chain: StoryBlock[]): { reports: Hex[]; signed: Hex[] } {
    const { random, wallet } = this;
    const number = chain.length + 1;
    const isStalled = number > 60 && number <= 72;
    const reports =
      number < 3 || isStalled ? [] : [...this.presences(chain), ...this.offences(chain)];
    const sign = (sender: Person, call: Call, tip = 0) =>
      wallet.sign(sender, call, chain.at(-1), tip);
    const signed = [
      ...this.stakers.flatMap((staker) =>
        random.below(this.temper.calm)
          ? []
          : this.act(staker).map((call) => sign(staker.owner, call)),
      ),
      sign(random.pick(users), this.traffic.nextCall(), random.below(3) * 777),
      sign(random.pick([...council, users[0]]), this.councilCall(number)),
      // A block is still busy with one that is not current. Once the price is up, a second decides.
      this.latecomer(chain),
      ...(number > CROWD.last - 6 ? [this.latecomer(chain)] : []),
    ];
    if (number < 4) signed.push(sign(pauper, tx.store.put(random.bytes(1), random.bytes(24_000))));
    const isCrowded = number >= CROWD.first && number <= CROWD.last;
    const filler = () => sign(users[0], tx.balances.transferKeepAlive(pauper.id, 1));
    const room = isCrowded ? MAX_TRANSACTIONS - signed.length : 0;
    return {
      reports: isCrowded ? reports.slice(0, room) : reports,
      signed: [...signed, ...Array.from({ length: room }, filler)],
    };
  }

  /** Slots are often lost, but not while the crowd raises the price. */
  lostSlots(number: number): number {
    const isRising = number > CROWD.first - 8 && number < CROWD.last - 2;
    return isRising ? 0 : this.random.pick([0, 0, 0, 0, 1, 1, 1, number < 4 ? 25 : 2]);
  }

  /** The block was full before this many of the last transactions. */
  takeBack(count: number): void {
    for (; count > 0; count--) this.wallet.forgetLast(users[0]);
  }

  /** A payment whose age, or whose tip, is near the edge of being current. */
  private latecomer(chain: StoryBlock[]): Hex {
    const { random } = this;
    const birth = chain[chain.length - random.pick([0, 3, 6, 7, 8, 16, 17])];
    const tip = random.pick([0, 0, 3e7, 6e7, 2e8, 4e8]);
    return this.wallet.sign(users[1], tx.balances.transferKeepAlive(pauper.id, 1), birth, tip);
  }

  private presences(chain: StoryBlock[]): Hex[] {
    const { random } = this;
    const oldest = this.temper.period + 3;
    const named = () =>
      chain.at(-random.pick([1, 1, 1, 1, 1, 2, oldest, oldest + 1])) ?? chain.at(-1)!;
    return [...this.running]
      .filter((key) => random.below(4) > 0 && !isResting(key, chain.length))
      .slice(-MAX_TRANSACTIONS / 2)
      .map((key) => presence(random.below(30) ? this.genesis.hash : OTHER_CHAIN, key, named()));
  }

  /** One in six is an offence. The others only look like one. */
  private offences(chain: StoryBlock[]): Hex[] {
    const { random } = this;
    if (random.below(this.temper.peace)) return [];
    const { key } = random.pick(this.stakers);
    const first = reseal(chain.at(-1)!, { author: key });
    const second = reseal(first, { stateRoot: random.bytes(32) });
    const foreign = reseal(second, { seed: { ...second.seed!, genesisHash: OTHER_CHAIN } });
    const genesis = { ...first, ...this.genesis, number: 0 };
    const cast = (block: StoryBlock, kind = 1, round = 1): [Hex, Hex] => [
      vote(key, kind, block, { set: 9, round }),
      block.header,
    ];
    const unlike = [first, foreign, reseal(second, { seed: undefined })];
    return [
      random.pick([
        twoSeals(key.id, first.header, second.header),
        twoVotes(cast(first), cast(second)),
        twoVotes(cast(genesis, 0), cast(second, 0)),
        ...unlike.map((block) => twoSeals(key.id, first.header, block.header)),
        ...unlike.map((block) => twoVotes(cast(first), cast(block))),
        ...[{ slot: first.slot + 1 }, { author: users[0] }].map((changes) =>
          twoSeals(key.id, first.header, reseal(second, changes).header),
        ),
        twoVotes(cast(first), cast(second, 0)),
        twoVotes(cast(first), cast(second, 1, 2)),
        twoVotes(cast(first, 2), cast(second, 2)),
        twoVotes(cast(first), [cast(foreign)[0], second.header]),
        twoVotes(cast(first), [cast(second)[0].replace(/.{8}$/, "00000000") as Hex, second.header]),
        twoSeals(users[0].id, first.header, second.header),
        twoSeals(key.id, first.header, "0x00"),
      ]),
    ];
  }

  private act(staker: Staker): Call[] {
    const { random, genesis, running } = this;
    const amount = random.pick([0n, 0n, STAKE / 2n, STAKE, STAKE, 2n * RICH]);
    const rotate = () => {
      staker.key = this.unusedKeys.pop() ?? staker.key;
      running.add(staker.key);
      const isNew = this.newcomers.delete(staker);
      return [
        ...(isNew ? [tx.staking.bond(BigInt(2 + random.below(3)) * STAKE)] : []),
        register(genesis.hash, staker),
      ];
    };
    const toggleNode = () => {
      if (!running.delete(staker.key)) running.add(staker.key);
      return [];
    };
    return this.newcomers.has(staker) && random.below(2)
      ? rotate()
      : random.pick<() => Call[]>([
          rotate,
          rotate,
          () => (random.below(3) && running.has(staker.key) ? [] : toggleNode()),
          () => [tx.staking.bond(amount)],
          () => [tx.staking.unbond(amount)],
          () => [tx.staking.unbond(amount)],
          () => [register(genesis.hash, staker), tx.staking.release(staker.key.id)],
          () => [register(OTHER_CHAIN, { ...staker, key: pauper })],
          () => (random.below(2) ? [] : [tx.staking.stepDown()]),
        ])();
  }

  private councilCall(number: number): Call {
    const { random } = this;
    const codes = [program(1), program(2), program(3), WITHOUT_METADATA];
    const { version = 1 } = this.temper;
    const code = version >= 4 && number > 30 ? program(version + 1) : random.pick(codes);
    const threshold = random.pick([2, 2, 4]);
    const members = council.map(({ id }) => id);
    const proposal = blake2AsHex(concat(uint(4, threshold), vec(members.map(unhex))));
    return random.pick([
      tx.upgrade.approve(blake2AsHex(code)),
      tx.upgrade.approve(proposal),
      tx.upgrade.schedule(code, number + 2 + random.below(2)),
      tx.upgrade.setCouncil(threshold, members),
      random.below(3) ? tx.upgrade.approve(blake2AsHex(code)) : tx.upgrade.cancel(),
    ]);
  }
}
