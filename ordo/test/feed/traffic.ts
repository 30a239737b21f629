/** A chain that is built and voted on beforehand, to be played to a node. */

import { join } from "node:path";
import { Chain } from "../../src/chain/chain.js";
import { authors } from "../../src/core/execution/schedule.js";
import { ChainStore } from "../../src/chain/store.js";
import { sealHeader, ZERO_HASH, type Block, type Header } from "../../src/core/codec/block.js";
import { fromHex, toHex } from "../../src/core/codec/scale.js";
import { PRECOMMIT, PREVOTE, voteMessage, type Ballot } from "../../src/core/codec/votes.js";
import { ValidatorSet } from "../../src/core/consensus/set.js";
import { blake2b, KeyPair } from "../../src/core/crypto.js";
import { accountKey, accountWith, FULL_PRESET, transfer, writeGenesis } from "../program.js";

const ACCOUNTS = 100_000;
const SENDERS = 20_000;
export const GENESIS_MILLIS = 1e12;

export const PRESETS = {
  full: FULL_PRESET,
  fast: {
    ...FULL_PRESET,
    slotMillis: 400,
    maxTransactions: 2400,
    blockFuel: 4000e6,
    timings: { gossipMillis: 500, widthMillis: 400, heardMillis: 1200 },
  },
};

export const seed = (label: string | number) => blake2b(Buffer.from(`${label}`));
export const MEMBERS = Array.from({ length: 600 }, (_, at) => new KeyPair(seed(`member ${at}`)));
/** The member whose key a validator gets. */
export const OWN = MEMBERS.length - 1;

/** With every member's prevote and precommit. */
export type Voted = Block & { stages: { ballot: Ballot; signatures: Buffer[] }[] };

export interface Traffic {
  genesis: Header;
  blocks: Voted[];
}

/** Writes `genesis.bin` in the folder. A fifth of all transfers go to ten accounts. */
export async function makeTraffic(
  folder: string,
  preset: typeof FULL_PRESET,
  perBlock: number,
  length: number,
): Promise<Traffic> {
  const senders = Array.from({ length: SENDERS }, (_, index) => new KeyPair(seed(index)));
  const keyOf = (index: number) => senders.at(index)?.key ?? toHex(seed(index));
  const pairs = new Map<string, Buffer>();
  for (let index = 0; index < ACCOUNTS; index++) {
    pairs.set(accountKey({ key: keyOf(index) }), accountWith(10n ** 18n + BigInt(index)));
  }
  const [file, keys] = [join(folder, "genesis.bin"), MEMBERS.map(({ key }) => key)];
  const genesis = writeGenesis(file, { ...preset, genesisMillis: GENESIS_MILLIS }, keys, pairs);
  function nthTransfer(serial: number): Buffer {
    const to = keyOf(seed(serial).readUInt32LE() % (serial % 5 ? ACCOUNTS : 10));
    return fromHex(transfer(genesis, senders[serial % SENDERS], to, Math.floor(serial / SENDERS)));
  }

  const options = { durable: false, executedBy: ZERO_HASH };
  const chain = new Chain(await ChainStore.open(join(folder, "chain"), file, options));
  const setId = ValidatorSet.first(genesis).id;
  const blocks: Voted[] = [];
  for (let slot = 1, parent = genesis; slot <= length; slot++) {
    const body = Array.from({ length: perBlock }, (_, at) =>
      nthTransfer((slot - 1) * perBlock + at),
    );
    const [author] = authors(genesis, keys, parent, slot);
    if (author === keys[OWN]) throw new Error(`the node is due to author in slot ${slot}`);
    const draft = await chain.build({ parent, slot, rank: 0, author }, body);
    if (draft.verdict !== "valid" || draft.body.length < perBlock)
      throw new Error("too high a rate");
    parent = sealHeader(draft.header, MEMBERS[keys.indexOf(author)]);
    chain.commit(draft, parent);
    await chain.store.database.flush();
    const stages = [PREVOTE, PRECOMMIT].map((kind) => {
      const ballot = { kind, targetHash: parent.hash, targetNumber: slot, round: slot, setId };
      return { ballot, signatures: MEMBERS.map((member) => member.sign(voteMessage(ballot))) };
    });
    blocks.push({ header: parent, body, stages });
  }
  await chain.store.database.close();
  return { genesis, blocks };
}
