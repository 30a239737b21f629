// A node builds blocks of every kind of call. smoldot then runs each block's calls, and must come to
// the same outputs, writes and root. It has no fuel, so it takes the node's figures, and its aborts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { CODE, makeGenesis, PRESET, programOf } from "./genesis.js";
import { Random } from "./random.js";
import { CLIENTS, CURRENT_VERSION, type Hex, program, type State } from "./repository.js";
import { bytes, join, slice, u32, u64, u8, vec } from "./scale.js";
import * as smoldot from "./smoldot.js";
import { elections, presence } from "./stake.js";
import { type BuiltBlock, Outcome, Target } from "./target.js";
import { RICH, STAKE, Traffic } from "./traffic.js";
import { account, person, soleCouncillor, sr25519Person, tx, Wallet } from "./wallet.js";

const BLOCKS = 12;
const TRANSACTIONS_PER_BLOCK = 12;
const UPGRADE_AT = 6;
const NOTE_OFFSET = 9;

const author = person("validator");
const senders = [person("alice"), person("bob"), sr25519Person("carol")];
const visitor = person("visitor");

/** The 64 bytes after the draw's tag and length (spec E4). */
function drawOf(block: Hex): Hex {
  return `0x${/06545352440101(.{128})/.exec(block)![1]}`;
}

class Replay {
  constructor(
    private readonly target: Target,
    public state: State,
  ) {}

  async block(context: Hex, slot: number, transactions: Hex[], built: BuiltBlock): Promise<void> {
    const code = this.state.get(CODE)!;
    const header = join(context, u64(slot), author.id);
    await this.call(code, "begin", join(header, drawOf(built.block)));
    const receipts: Hex[] = [];
    for (const [index, receipt] of built.receipts.entries()) {
      const input = join(context, transactions[index]);
      const note = slice(await this.call(code, "admit", input), NOTE_OFFSET);
      if (receipt.outcome !== Outcome.Aborted) {
        const before = new Map(this.state);
        const output = await this.call(code, "dispatch", input);
        assert.equal(receipt.output, output);
        if (!output.startsWith("0x00")) this.state = before;
      }
      const fuel = join(u64(receipt.admit_fuel), u64(receipt.dispatch_fuel));
      receipts.push(join(note, u8(receipt.outcome), bytes(receipt.output), fuel));
    }
    await this.call(code, "end", join(header, u64(built.begin_fuel), vec(receipts)));
  }

  private async call(code: Hex, name: string, input: Hex): Promise<Hex> {
    const entry = `Tessera_${name}`;
    const request = { code, entry, input, fuel: PRESET.blockFuel, pairs: [...this.state] };
    const { output, writes } = await this.target.ask("call", request);
    const expected = await smoldot.call(code, entry, input, this.state);
    assert.deepEqual({ entry, output, writes }, { entry, ...expected });
    for (const [key, value] of expected.writes) {
      if (value === null) {
        this.state.delete(key);
      } else {
        this.state.set(key, value);
      }
    }
    return expected.output;
  }
}

for (const client of CLIENTS) {
  test(`smoldot runs ${client}'s blocks to the same writes and roots, across an upgrade`, async (t) => {
    const target = new Target(client);
    t.after(() => target.close());
    const genesis = await makeGenesis(
      [author],
      [
        ...[author, ...senders].map(({ id }) => account(id, RICH)),
        soleCouncillor(author),
        programOf(1),
        ...elections({ period: 4, lock: 16, seats: 1, minStake: STAKE }, [[author, STAKE]], RICH),
      ],
    );
    await target.ask("init", { genesis: genesis.file, seeds: [author.seed] });

    const random = new Random("program");
    const wallet = new Wallet(genesis.hash);
    const replay = new Replay(target, genesis.state);
    const traffic = new Traffic(random, senders);
    const hashes = [genesis.hash];
    const outcomes = new Set<Outcome>();
    for (let number = 1; number <= BLOCKS; number++) {
      const born = random.below(number);
      const transactions = [
        wallet.sign(author, tx.staking.bond(1000n * STAKE)),
        wallet.sign(author, tx.balances.transferKeepAlive(visitor.id, STAKE)),
        wallet.sign(visitor, tx.balances.transferAll(author.id, false), {
          number: born,
          hash: hashes[born],
        }),
        ...Array.from({ length: TRANSACTIONS_PER_BLOCK }, () =>
          wallet.sign(random.pick(senders), traffic.nextCall()),
        ),
      ];
      if (number % 2 === 0)
        transactions.push(
          presence(genesis.hash, author, { number: number - 1, hash: hashes[number - 1] }),
        );
      if (number === 2)
        transactions.push(
          wallet.sign(author, tx.upgrade.schedule(program(CURRENT_VERSION), UPGRADE_AT)),
        );

      const parent = hashes[number - 1];
      const built = await target.build(parent, 2 * number, transactions);
      assert.equal(built.receipts.length, transactions.length);
      await replay.block(join(genesis.hash, parent, u32(number)), 2 * number, transactions, built);
      assert.equal(built.root, await smoldot.stateRoot(replay.state), `block ${number}`);
      built.receipts.forEach(({ outcome }) => outcomes.add(outcome));
      hashes.push(built.hash);
    }
    assert.equal(replay.state.get(CODE), program(CURRENT_VERSION));
    assert.equal(outcomes.size, 3, "some calls succeed, some fail and some abort");
  });
}
