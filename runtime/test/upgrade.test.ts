import assert from "node:assert/strict";
import { test } from "node:test";
import { Metadata, TypeRegistry } from "@polkadot/types";
import { stringToHex, u8aConcat, u8aToHex } from "@polkadot/util";
import { blake2AsU8a, secp256k1PairFromSeed, secp256k1Sign } from "@polkadot/util-crypto";
import { runtimeVersion } from "../tools/metadata.js";
import { alice, author, bob, carol, Chain, CODE, MIN, RICH, u32 } from "./chain.js";
import { Dice } from "./fuzz/dice.js";
import { LATEST, NEXT, program } from "./host.js";

/** Alice alone is the council, which only a genesis can arrange. */
function story(first = LATEST) {
  const chain = new Chain(alice, bob, carol, author);
  chain.install(first);
  chain.write("upgrade.council", { threshold: 1, members: [alice.id] });
  const schedule = (version: number, at: number) =>
    chain.tx.upgrade.schedule(u8aToHex(program(version)), at);
  const lastVersion = () => chain.read("system.lastBlock").programVersion.toNumber();
  return { chain, schedule, lastVersion };
}

function council() {
  const { chain, schedule } = story();
  chain.write("upgrade.council", { threshold: 2, members: [alice.id, bob.id, carol.id] });
  chain.write("upgrade.notice", 10);
  const approve = (proposal: Uint8Array) => chain.tx.upgrade.approve(blake2AsU8a(proposal));
  return { chain, schedule, approve };
}

test("an upgrade needs enough members for that very code, and the notice", () => {
  const { chain, schedule, approve } = council();
  assert.deepEqual(chain.send(author, approve(program(NEXT))), ["NotAuthorized"]);
  chain.send(alice, approve(program(NEXT)));
  assert.deepEqual(chain.send(alice, schedule(NEXT, 99)), ["NotAuthorized"]);
  assert.deepEqual(chain.send(bob, schedule(LATEST, 99)), ["NotAuthorized"]);
  chain.send(carol, approve(program(NEXT)));
  assert.deepEqual(chain.send(author, schedule(NEXT, 99)), ["NotAuthorized"]);
  assert.deepEqual(chain.send(bob, schedule(NEXT, chain.number + 10)), ["TooEarly"]);
  assert.deepEqual(chain.send(bob, schedule(NEXT, chain.number + 11)), ["Scheduled"]);
  assert.deepEqual(chain.send(bob, schedule(NEXT, 99)), ["NotAuthorized"]);

  assert.deepEqual(chain.send(author, chain.tx.upgrade.cancel()), ["NotAuthorized"]);
  assert.deepEqual(chain.send(carol, chain.tx.upgrade.cancel()), ["Cancelled"]);
  assert.ok(!chain.state.has(stringToHex(":code:next")) && !chain.read("upgrade.at"));
});

test("an upgrade that fails its probation is cancelled", () => {
  const { chain, schedule } = story();
  chain.send(alice, schedule(NEXT, 2));
  chain.failsProbation = true;
  chain.block();
  assert.equal(chain.events().at(-1)!.event.method, "Cancelled");
  assert.deepEqual(chain.state.get(CODE), program(LATEST));
  assert.ok(!chain.state.has(stringToHex(":code:next")) && !chain.read("upgrade.at"));
  assert.equal(chain.read("upgrade.highestVersion").toNumber(), LATEST);
});

test("the council can replace itself, but not by one key", () => {
  const { chain, approve } = council();
  const propose = (threshold: number, members: Uint8Array[]) => {
    const change = chain.tx.upgrade.setCouncil(threshold, members);
    chain.send(alice, approve(change.toU8a().subarray(2)));
    return chain.send(bob, change);
  };
  assert.deepEqual(propose(1, [alice.id, bob.id]), ["BadCouncil"]);
  assert.deepEqual(propose(2, [alice.id, alice.id]), ["BadCouncil"]);
  assert.deepEqual(propose(3, [alice.id, bob.id]), ["BadCouncil"]);
  assert.deepEqual(propose(2, [alice.id, author.id]), ["NewCouncil"]);
  assert.deepEqual(chain.send(bob, chain.tx.upgrade.cancel()), ["NotAuthorized"]);
});

test("a transaction signed before an upgrade pays the new fee after it", () => {
  const { chain, schedule, lastVersion } = story(1);
  const pooled = chain.sign(bob, chain.tx.balances.transferKeepAlive(alice.id, MIN));
  chain.send(alice, schedule(LATEST, 3));
  const total = chain.read("transactionPayment.total").toBigInt();
  const totalKey = chain.key("transactionPayment.total");
  chain.block();
  assert.deepEqual(chain.state.get(CODE), program(1));

  chain.block();
  assert.equal(chain.events()[0].event.method, "CodeUpdated");
  assert.equal(lastVersion(), 1);
  assert.ok(!chain.state.has(stringToHex(":code:next")) && !chain.read("upgrade.at"));

  chain.block([pooled]);
  assert.equal(lastVersion(), LATEST);
  const { inherited, collected } = chain.read("transactionPayment.totals");
  assert.equal(inherited.toBigInt(), total);
  assert.equal(collected.toNumber(), 150_000_000 + 200_000 * pooled.length + 120 * 800_000);
  assert.ok(!chain.state.has(totalKey));
});

test("an upgrade needs a higher version, and metadata", () => {
  const { chain, schedule } = story();
  const renamed = (name: string) => {
    const code = Buffer.from(program(NEXT));
    // Each section's name follows its length, and the first such is the one that counts.
    code[code.indexOf(String.fromCharCode(name.length) + name) + 1] ^= 1;
    return chain.send(alice, chain.tx.upgrade.schedule(u8aToHex(code), 99));
  };
  assert.deepEqual(chain.send(alice, schedule(LATEST, 99)), ["NotNewer"]);
  assert.deepEqual(renamed("runtime_version"), ["NotNewer"]);
  assert.deepEqual(renamed("tessera_metadata"), ["NoMetadata"]);
  assert.ok(!chain.state.has(stringToHex(":code:next")) && !chain.read("upgrade.at"));

  assert.deepEqual(chain.send(alice, schedule(NEXT, chain.number + 2)), ["Scheduled"]);
  chain.block();
  for (const version of [LATEST, NEXT]) {
    assert.deepEqual(chain.send(alice, schedule(version, 99)), ["NotNewer"]);
  }
});

test("an ECDSA account can spend, and nobody else can for it", () => {
  const { chain } = story();
  const pair = secp256k1PairFromSeed(blake2AsU8a("ecdsa"));
  const owner = {
    id: blake2AsU8a(pair.publicKey),
    sign: (message: Uint8Array) => u8aConcat([2], secp256k1Sign(message, pair)),
  };
  chain.fund(owner, RICH);
  const payment = chain.sign(owner, chain.tx.balances.transferKeepAlive(alice.id, MIN));
  assert.equal(chain.refusal(payment), undefined);
  const theft = chain.sign(
    { ...owner, id: alice.id },
    chain.tx.balances.transferAll(owner.id, true),
  );
  assert.equal(chain.refusal(theft), "signature");
  assert.deepEqual(chain.send(owner, chain.tx.balances.transferKeepAlive(alice.id, MIN)), [
    "Transfer",
  ]);
});

test("two upgrades lose no fees from the totals", () => {
  const { chain, schedule } = story(1);
  let paid = 0n;
  for (const version of [LATEST, NEXT]) {
    chain.send(alice, schedule(version, chain.number + 2));
    paid += BigInt(chain.events()[1].event.data[1].toString());
    chain.block();
  }
  chain.block();
  const { inherited, collected } = chain.read("transactionPayment.totals");
  assert.equal(inherited.toBigInt() + collected.toBigInt(), paid);
});

test("an approval and a schedule are stored and told, and no upgrade is for its own block", () => {
  const { chain, schedule, approve } = council();
  chain.write("upgrade.notice", 0);
  assert.deepEqual(chain.send(alice, approve(program(NEXT))), ["Approved"]);
  assert.ok(chain.read("upgrade.approvals", alice.id).eq(blake2AsU8a(program(NEXT))));
  assert.deepEqual(chain.send(bob, schedule(NEXT, chain.number + 1)), ["TooEarly"]);
  chain.send(bob, schedule(NEXT, 99));
  assert.equal(chain.read("upgrade.at").toNumber(), 99);
});

test("a council has at most sixteen members", () => {
  const { chain } = council();
  const refusals = [16, 17].map((size) => {
    const members = Array.from({ length: size }, (_, index) => new Uint8Array(32).fill(index));
    return chain.refusal(chain.sign(alice, chain.tx.upgrade.setCouncil(2, members)));
  });
  assert.deepEqual(refusals, [undefined, "malformed"]);
});

test("neither a stranger nor one member alone can replace the council", () => {
  const { chain } = council();
  const coup = chain.tx.upgrade.setCouncil(2, [bob.id, author.id]);
  assert.deepEqual(chain.send(author, coup), ["NotAuthorized"]);
  assert.deepEqual(chain.send(bob, coup), ["NotAuthorized"]);
});

test("carrying a proposal clears the members' approvals, and nothing else", () => {
  const { chain, schedule, approve } = council();
  const cleared: string[] = [];
  chain.send(alice, approve(program(NEXT)));
  chain.dispatchMeter = { charge: (action, key) => action === "clear" && cleared.push(key) };
  chain.send(bob, schedule(NEXT, 99));
  const approvals = [alice, bob, carol].map(({ id }) => chain.key("upgrade.approvals", id));
  assert.deepEqual(cleared, approvals);
});

test("an upgrade does not raise what a signature has agreed to pay", () => {
  const { chain, schedule } = story(1);
  chain.send(alice, schedule(LATEST, 3));
  const era = { current: chain.number, period: 64 };
  const payment = chain.sign(bob, chain.tx.balances.transferKeepAlive(alice.id, MIN), { era });
  const quote = chain.query("TransactionPaymentApi_query_info", payment, u32(payment.length));
  chain.block();
  chain.block();
  const before = chain.free(bob)!;
  chain.block([payment]);
  assert.equal(before - chain.free(bob)! - MIN, quote.partialFee.toBigInt());
});

test("no payment that is born within eight blocks of a quote pays more, and later ones pay the new fee", () => {
  const { chain, schedule } = story(1);
  const at = 3;
  chain.send(alice, schedule(LATEST, at));
  const [quotes, fees]: number[][] = [[], []];
  for (let birth = 1; birth <= at + 9; birth++) {
    const era = { current: birth, period: 64 };
    const payment = chain.sign(bob, chain.tx.balances.transferKeepAlive(alice.id, MIN), { era });
    const quote = chain.query("TransactionPaymentApi_query_info", payment, u32(payment.length));
    const before = chain.free(bob)!;
    chain.block([payment]);
    quotes.push(quote.partialFee.toNumber());
    fees.push(Number(before - chain.free(bob)! - MIN));
  }

  const [oldFee, newFee] = [quotes[0], quotes.at(-1)!];
  assert.ok(newFee > oldFee);
  assert.deepEqual(quotes, [oldFee, oldFee, ...Array(10).fill(newFee)]);
  assert.deepEqual(fees, [...Array(10).fill(oldFee), newFee, newFee]);
});

test("a pool knows of the old fee before the new program has run a block", () => {
  const { chain, schedule } = story(1);
  chain.send(alice, schedule(LATEST, 2));
  const era = { current: chain.number, period: 64 };
  const payment = chain.sign(bob, chain.tx.balances.transferKeepAlive(alice.id, MIN), { era });
  const quote = chain.query("TransactionPaymentApi_query_info", payment, u32(payment.length));
  chain.block();
  const free = MIN + quote.partialFee.toBigInt();
  chain.write("system.account", { providers: 1, data: { free } }, bob.id);

  assert.equal(chain.refusal(payment), undefined);
});

test("a second upgrade does not bring the old fee back", () => {
  const { chain, schedule } = story(1);
  chain.send(alice, schedule(LATEST, 2));
  chain.block();
  chain.send(alice, schedule(NEXT, 4));
  chain.block();

  assert.equal(chain.read("transactionPayment.oldFeesUntil").toNumber(), 2 + 8);
});

test("a cancel fails before an upgrade is scheduled, and once it is in force", () => {
  const { chain, schedule } = story();
  assert.deepEqual(chain.send(alice, chain.tx.upgrade.cancel()), ["NotScheduled"]);
  chain.send(alice, schedule(NEXT, 3));
  assert.deepEqual(chain.send(alice, chain.tx.upgrade.cancel()), ["Cancelled"]);
  assert.deepEqual(chain.state.get(CODE), program(LATEST));

  chain.send(alice, schedule(NEXT, 5));
  chain.block();
  assert.deepEqual(chain.send(alice, chain.tx.upgrade.cancel()), ["NotScheduled"]);
  assert.deepEqual(chain.state.get(CODE), program(NEXT));
});

test("an upgrade is scheduled only if clients can decode its metadata", () => {
  const { chain } = story();
  const dice = new Dice(1);
  const sound = Buffer.from(program(NEXT));
  const outcomes = new Set<string>();
  for (const name of ["tessera_metadata", "tessera_metadata_v15"]) {
    const section = Buffer.from(
      WebAssembly.Module.customSections(new WebAssembly.Module(sound), name)[0],
    );
    const start = sound.indexOf(section);
    const scheduleWith = (at: number, byte: number) => {
      const code = Buffer.from(sound).fill(byte, start + at, start + at + 1);
      return chain.send(alice, chain.tx.upgrade.schedule(u8aToHex(code), 9999))[0];
    };
    // Another format, too few types, and an end that is missing.
    for (const [at, byte] of [
      [4, 13],
      [5, 4],
      [section.length - 1, 0xfd],
    ]) {
      assert.equal(scheduleWith(at, byte), "NoMetadata");
    }
    for (let round = 0; round < 40; round++) {
      const [at, byte] = [dice.from(0, section.length - 1), dice.from(0, 127)];
      const outcome = scheduleWith(at, byte);
      outcomes.add(outcome);
      if (outcome !== "Scheduled") continue;
      const changed = new Uint8Array(section).fill(byte, at, at + 1);
      assert.equal(new Metadata(new TypeRegistry(), changed).toHex(), u8aToHex(changed));
    }
  }
  assert.deepEqual([...outcomes].sort(), ["NoMetadata", "Scheduled"]);
});

test("an upgrade takes no metadata that the program cannot check", () => {
  const { chain } = story();
  const answers = ["_v14", "_v16", "_v150", "_", "s"].map((ending) => {
    const name = `tessera_metadata${ending}`;
    const code = u8aConcat(program(NEXT), [0, name.length + 1, name.length], name);
    return chain.send(alice, chain.tx.upgrade.schedule(u8aToHex(code), 99))[0];
  });
  assert.deepEqual(answers, [...Array(4).fill("NoMetadata"), "Scheduled"]);
});

test("every released program can upgrade to the latest, which goes on paying", () => {
  for (let version = 1; version < LATEST; version++) {
    const { chain, schedule, lastVersion } = story(version);
    assert.deepEqual(chain.send(alice, schedule(LATEST, 2)), ["Scheduled"]);
    chain.block();
    assert.deepEqual(chain.send(bob, chain.tx.balances.transferKeepAlive(alice.id, MIN)), [
      "Transfer",
    ]);
    assert.equal(lastVersion(), LATEST);
  }
});

test("under a lower substitute the chain takes no version that it has enacted", () => {
  const { chain, schedule } = story();
  chain.send(alice, schedule(NEXT, 2));
  chain.block();
  chain.install(LATEST);
  assert.deepEqual(chain.send(alice, schedule(NEXT, 99)), ["NotNewer"]);

  const later = Buffer.from(program(NEXT));
  later.set(runtimeVersion(NEXT + 1), later.indexOf(runtimeVersion(NEXT)));
  assert.deepEqual(chain.send(alice, chain.tx.upgrade.schedule(u8aToHex(later), 99)), [
    "Scheduled",
  ]);
});

test("nor that of stored code which an earlier program enacted, and which never ran", () => {
  const { chain, schedule } = story();
  // The chain goes on with the module that it has loaded, as a node does with a substitute.
  chain.state.set(CODE, program(NEXT));
  chain.block();
  assert.equal(chain.read("upgrade.highestVersion").toNumber(), NEXT);
  assert.deepEqual(chain.send(alice, schedule(NEXT, 99)), ["NotNewer"]);
});

test("an upgrade is cancelled if a substitute has had its version since it was scheduled", () => {
  const { chain, schedule } = story();
  chain.send(alice, schedule(NEXT, 3));
  chain.install(NEXT);
  chain.block();
  chain.install(LATEST);
  chain.block();
  assert.equal(chain.events().at(-1)!.event.method, "Cancelled");
  assert.deepEqual(chain.state.get(CODE), program(LATEST));
});
