import assert from "node:assert/strict";
import { test } from "node:test";
import { stringToHex, u8aConcat, u8aToHex } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import { sized } from "../tools/binary.js";
import { alice, author, bob, Chain, CODE, u32, u64 } from "./chain.js";
import { LACKS_SET_CODE, LATEST, NEXT, program } from "./host.js";

const CHUNK = 262_144;
const NEXT_CODE = stringToHex(":code:next");
const code = u8aConcat(program(NEXT), [0], sized(new Array(CHUNK).fill(0)));
const chunks = [code.subarray(0, CHUNK), code.subarray(CHUNK)];

/** Alice and Bob are the council, and Bob has approved the code. */
function council() {
  const chain = new Chain(alice, bob, author);
  chain.install(LATEST);
  chain.write("upgrade.council", { threshold: 2, members: [alice.id, bob.id] });
  chain.send(bob, chain.tx.upgrade.approve(blake2AsU8a(code)));
  const upload = (index: number, chunk = chunks[index]) =>
    chain.tx.upgrade.upload(index, u8aToHex(chunk));
  const schedule = (at = 99, length = code.length) => chain.tx.upgrade.scheduleUploaded(length, at);
  return { chain, upload, schedule };
}

test("chunks from any members are scheduled once they make the approved code", () => {
  const { chain, upload, schedule } = council();
  assert.deepEqual(chain.send(author, upload(0)), ["NotAuthorized"]);
  assert.deepEqual(chain.send(bob, upload(0)), []);
  assert.deepEqual(chain.send(alice, schedule()), ["NotUploaded"]);
  chain.send(alice, upload(1, new Uint8Array(chunks[1].length).fill(1)));
  assert.deepEqual(chain.send(alice, schedule()), ["NotAuthorized"]);
  chain.send(alice, upload(1));
  chain.send(alice, upload(15, chunks[1]));
  assert.deepEqual(chain.send(alice, schedule(99, code.length - 1)), ["NotUploaded"]);
  assert.deepEqual(chain.send(author, schedule()), ["NotAuthorized"]);
  assert.deepEqual(chain.send(alice, schedule(1)), ["TooEarly"]);

  assert.deepEqual(chain.send(alice, schedule(chain.number + 2)), ["Scheduled"]);
  assert.deepEqual(chain.state.get(NEXT_CODE), code);
  assert.ok([0, 1, 15].every((index) => !chain.read("upgrade.chunks", index)));
  chain.block();
  assert.deepEqual(chain.state.get(CODE), code);
});

test("code is refused if the block that enacts it could run out of fuel", () => {
  const { chain, schedule } = council();
  assert.deepEqual(chain.send(alice, schedule(99, 16 * CHUNK)), ["NotUploaded"]);
  chain.write("system.params", { endFuel: 32e6 + 64 * 1000 });
  assert.deepEqual(chain.send(alice, schedule(99, 1000)), ["NotUploaded"]);
  assert.deepEqual(chain.send(alice, schedule(99, 1001)), ["TooLarge"]);
  chain.state.set(stringToHex(":stake"), u8aConcat(u32(33), u64(1000)));
  assert.deepEqual(chain.send(alice, schedule(98, 1000)), ["NotUploaded"]);
  assert.deepEqual(chain.send(alice, schedule(99, 1000)), ["TooLarge"]);
});

test("only the council can stop a node that lacks the extension, and that in admission", () => {
  const { chain, upload, schedule } = council();
  chain.state.set(LACKS_SET_CODE, new Uint8Array());
  assert.deepEqual(chain.send(author, schedule()), ["NotAuthorized"]);
  assert.deepEqual(chain.send(alice, schedule()), ["NotUploaded"]);
  chain.send(alice, upload(0));

  const wrapped = chain.tx.utility.batchAll([schedule()]);
  for (const entry of ["admit", "validate"] as const) {
    for (const call of [schedule(), wrapped]) {
      assert.throws(() => chain.ask(entry, chain.sign(alice, call)), WebAssembly.RuntimeError);
    }
  }
});

test("an upload beyond the last chunk or in a batch is malformed, as is a length of no program", () => {
  const { chain, upload, schedule } = council();
  for (const call of [
    upload(16, chunks[1]),
    upload(0, new Uint8Array(CHUNK + 1)),
    chain.tx.utility.batchAll([upload(1)]),
    schedule(99, 0),
    schedule(99, 16 * CHUNK + 1),
  ]) {
    assert.equal(chain.refusal(chain.sign(alice, call)), "malformed");
  }
});
