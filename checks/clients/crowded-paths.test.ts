// A stranger who searches for keys beside an account's cannot make its transfers abort on their tolls (spec H5).

import assert from "node:assert/strict";
import { test } from "node:test";
import { makeGenesis } from "./genesis.js";
import { CLIENTS, type Hex } from "./repository.js";
import { Outcome, Target } from "./target.js";
import { account, keyOf, type Person, person, tx, Wallet } from "./wallet.js";

const TSR = 10n ** 12n;
/** A search of about 2^42 keys crowds so many. */
const CROWDED_NIBBLES = 10;
/** In a key's hex digits, after `0x` and the item's prefix. */
const HASH_OFFSET = 66;

const [author, payer, victim] = ["author", "payer", "victim"].map(person);

/** The pairs that a search would find, made up: every sibling of the key's first nibbles. */
function crowd(key: Hex, value: Hex, nibbles: number): [Hex, Hex][] {
  const places = Array.from({ length: nibbles }, (_, nibble) => HASH_OFFSET + nibble);
  return places.flatMap((at) =>
    [..."0123456789abcdef"]
      .filter((digit) => digit !== key[at])
      .map((digit): [Hex, Hex] => [`0x${key.slice(2, at)}${digit}${key.slice(at + 1)}`, value]),
  );
}

function crowdedAccount({ id }: Person, free: bigint, nibbles = CROWDED_NIBBLES): [Hex, Hex][] {
  const [key, balance] = account(id, free);
  return [
    [key, balance],
    ...crowd(key, balance, nibbles),
    ...crowd(keyOf("system.reapedNonce", id), "0x01000000", nibbles),
  ];
}

const DEEPLY_CROWDED = "whose paths a search of 2^66 keys has crowded";
const STARTS: Record<string, [Hex, Hex][]> = {
  "whose paths are crowded": [account(payer.id, 100n * TSR), ...crowdedAccount(victim, TSR)],
  "whose payer's paths are crowded too": [
    ...crowdedAccount(payer, 100n * TSR),
    ...crowdedAccount(victim, TSR),
  ],
  [DEEPLY_CROWDED]: [account(payer.id, 100n * TSR), ...crowdedAccount(victim, TSR, 16)],
};

for (const client of CLIENTS) {
  for (const [name, pairs] of Object.entries(STARTS)) {
    const todo = name === DEEPLY_CROWDED && "known bug unpayable-account: it was not paid";
    test(`an account ${name} can be emptied, and paid again (${client})`, { todo }, async (t) => {
      const target = new Target(client);
      t.after(() => target.close());
      const genesis = await makeGenesis([author], pairs);
      await target.ask("init", { genesis: genesis.file, seeds: [author.seed] });
      const wallet = new Wallet(genesis.hash);

      const sweep = wallet.sign(victim, tx.balances.transferAll(payer.id, false));
      const emptied = await target.build(genesis.hash, 1, [sweep]);
      assert.equal(emptied.receipts[0].outcome, Outcome.Succeeded, "the account was not emptied");

      const payment = wallet.sign(payer, tx.balances.transferKeepAlive(victim.id, TSR));
      const [{ outcome }] = (await target.build(emptied.hash, 2, [payment])).receipts;
      assert.equal(Outcome[outcome], "Succeeded", "it was not paid");
    });
  }
}
