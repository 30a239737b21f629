import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { hexToU8a, u8aToHex } from "@polkadot/util";
import { CODE, makeGenesis } from "./genesis.js";
import { LIBRARIES } from "./libraries.js";
import { Network } from "./network.js";
import { connect, sendUntilFinal } from "./payments.js";
import { type Hex, program, ROOT } from "./repository.js";
import { eventually, Shell } from "./shell.js";
import { programWith } from "./small-program.js";
import { Outcome, Target } from "./target.js";
import {
  account,
  ecdsaPerson,
  person,
  soleCouncillor,
  stored,
  tx,
  Wallet,
} from "./wallet.js";

const NOTICE = 12;
const TEMPLATE_VERSION = 10;
const SUM = 10n ** 12n;

const [alice, bob] = ["alice", "bob"].map(person);
const carol = ecdsaPerson("carol");
const skip = !existsSync("/usr/lib/rustlib/wasm32-unknown-unknown") && "the system has no Rust";

function buildTemplate(): Hex {
  const folder = mkdtempSync(`${tmpdir()}/tessera-rust-`);
  try {
    cpSync(`${ROOT}runtime/rust`, folder, { recursive: true });
    const env = { ...process.env, PATH: `/usr/bin:${process.env.PATH}`, RUSTFLAGS: "-Dwarnings" };
    execFileSync("cargo", ["fmt", "--check"], { env, cwd: folder });
    execFileSync(`${ROOT}bin/build-rust`, [folder], { env });
    return u8aToHex(readFileSync(`${folder}/target/program.wasm`));
  } finally {
    rmSync(folder, { recursive: true });
  }
}

let built: Hex | undefined;
const template = () => (built ??= buildTemplate());

/** The value of an item after a block of the template with one payment, on a state that had one. */
async function afterAPayment(t: TestContext, item: string, before: unknown): Promise<Hex | null> {
  const target = new Target("kestrel");
  t.after(() => target.close());
  const [key, value] = stored(item, before);
  const state: [Hex, Hex][] = [[CODE, template()], account(alice.id, 9n * SUM), [key, value]];
  const genesis = await makeGenesis([bob], state);
  await target.ask("init", { genesis: genesis.file, seeds: [bob.seed] });
  const payment = new Wallet(genesis.hash).sign(
    alice,
    tx.balances.transferKeepAlive(carol.id, SUM),
  );
  const { hash, receipts } = await target.build(genesis.hash, 1, [payment]);
  if (receipts[0]?.outcome !== Outcome.Succeeded) throw new Error("the payment did not run");
  return (await target.ask("read", { at: hash, keys: [key] })).values[0];
}

test("the template leaves no page of an earlier block's events", { skip }, async (t) => {
  assert.equal(await afterAPayment(t, "system.eventPages", 1), null);
});

test("the template leaves no total issuance that its fees have made wrong", { skip }, async (t) => {
  assert.equal(await afterAPayment(t, "balances.totalIssuance", 9n * SUM), null);
});

test("the Rust template is enacted on both clients, pays, and is replaced", { skip }, async (t) => {
  const code = template();
  const network = await Network.start(
    ["kestrel", "ordo"],
    [...[alice, carol].map(({ id }) => account(id, 10n ** 18n)), soleCouncillor(alice)],
  );
  t.after(() => network.stop());
  await network.finalizedHashes(2);
  const api = await connect(t, network.nodes[0]);
  const head = async () => (await api.rpc.chain.getHeader()).number.toNumber();
  const upgradeTo = async (next: Hex, version: number) => {
    await sendUntilFinal(alice, api.tx.upgrade.upload(0, next));
    const at = (await head()) + NOTICE;
    await sendUntilFinal(alice, api.tx.upgrade.scheduleUploaded(hexToU8a(next).length, at));
    assert.equal((await network.finalizedHashes(at + 1)).length, 1);
    await eventually("the wallet knew", async () => api.runtimeVersion.specVersion.eqn(version));
    for (const node of network.nodes) {
      const told = await node.rpc("state_call", "Core_version", "0x");
      assert.equal(api.createType<any>("RuntimeVersion", told).specVersion.toNumber(), version);
    }
  };

  await upgradeTo(code, TEMPLATE_VERSION);
  await sendUntilFinal(alice, api.tx.balances.transferKeepAlive(bob.id, SUM));
  const overdraft = await sendUntilFinal(bob, api.tx.balances.transferKeepAlive(alice.id, SUM));
  assert.ok(overdraft.dispatchError);
  const { nonce, data } = await api.query.system.account<any>(bob.id);
  assert.equal(nonce.toNumber(), 1);
  const fee = SUM - data.free.toBigInt();
  assert.ok(fee > 0n && fee < SUM / 1000n, "an overdraft costs only its fee");

  // This library asks the program for the nonce, and whether the payment is valid.
  const library = await LIBRARIES["polkadot-api"](t, network.nodes[0]);
  const [transfer, signer]: any[] = library.draft(carol, bob, SUM);
  assert.ok((await transfer.createAndSubmit(signer)).ok);
  assert.equal(await library.balance(bob), 2n * SUM - fee);

  const shell = Shell.temporary();
  shell.write("alice.key", alice.seed);
  shell.write("next.wasm", hexToU8a(await programWith("(i64.const 0)")));
  const approve = `kestrel council approve next.wasm --account alice.key --rpc 127.0.0.1:${network.nodes[0].port}`;
  const said = await shell.succeeds(approve);
  assert.match(said, /Done, in block/);
  await upgradeTo(program(3), 3);
});
