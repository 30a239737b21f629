// The calls that wallets know from Polkadot's chains, through each library as it comes, on the program
// that real chains get. A quorum needs both clients.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { hexToU8a, stringToHex, u8aConcat, u8aToHex } from "@polkadot/util";
import { createKeyMulti, encodeAddress } from "@polkadot/util-crypto";
import { DedotClient, WsProvider } from "dedot";
import { getTxCreator } from "polkadot-api/tx-creator";
import { createWsClient, type WebSocketClass } from "polkadot-api/ws";
import { WebSocket } from "ws";
import { CODE } from "./genesis.js";
import { Network, type Node } from "./network.js";
import { AMOUNT, connect, sendUntilFinal } from "./payments.js";
import { type Hex, ROOT, shippedProgram } from "./repository.js";
import { messageFor } from "./sponsoring.js";
import { account, type Person, person } from "./wallet.js";

const FUNDS = 10n ** 18n;
const INVOICE = stringToHex("invoice 17");
const BATCH = 256;

type Timepoint = { height: number; index: number };
type Consent = { signature: Hex; signer: string; nonce: number; lastBlock: number };

/** A call is whatever the library makes of one. Accounts are SS58 addresses. */
interface Library<Call = any> {
  transfer(to: string, value: bigint): Call;
  remarkWithEvent(text: Hex): Call;
  batchAll(calls: Call[]): Call;
  forceBatch(calls: Call[]): Call;
  asMulti(others: string[], when: Timepoint | undefined, call: Call): Call;
  sponsored(consent: Consent, call: Call): Call;
  bytesOf(call: Call): Promise<Uint8Array>;
  /** The names of its events, once it is final. */
  send(sender: Person, call: Call): Promise<string[]>;
  /** Whether a dry run says that it would succeed. */
  wouldSucceed(sender: Person, call: Call): Promise<boolean>;
  openedAt(multisig: string): Promise<Timepoint>;
  batchLimit(): Promise<number>;
  totalIssuance(): Promise<bigint>;
}

async function polkadotJs(t: TestContext, node: Node): Promise<Library> {
  const api = await connect(t, node);
  const { balances, system, utility, multisig, metaTx } = api.tx;
  return {
    transfer: balances.transferKeepAlive,
    remarkWithEvent: system.remarkWithEvent,
    batchAll: utility.batchAll,
    forceBatch: utility.forceBatch,
    asMulti: (others, when, call) => multisig.asMulti(2, others, when ?? null, call, {}),
    sponsored: (consent, call) =>
      metaTx.dispatch({ ...consent, signature: { Ed25519: consent.signature }, call }),
    bytesOf: async (call) => call.method.toU8a(),
    send: async (sender, call) =>
      (await sendUntilFinal(sender, call)).events.map(({ event }) => event.method),
    wouldSucceed: async (sender, call) => (await call.dryRun(sender.pair)).asOk.isOk,
    async openedAt(address) {
      const [[, operation]] = await api.query.multisig.multisigs.entries<any>(address);
      return operation.unwrap().when.toJSON();
    },
    batchLimit: async () => Number(api.consts.utility.batchedCallsLimit),
    totalIssuance: async () => BigInt(String(await api.query.balances.totalIssuance())),
  };
}

async function polkadotApi(t: TestContext, node: Node): Promise<Library> {
  const client = createWsClient(node.url, {
    websocketClass: WebSocket as unknown as WebSocketClass,
  });
  t.after(() => client.destroy());
  const api: any = client.getUnsafeApi();
  const { Balances, System, Utility, Multisig, MetaTx } = api.tx;
  const inner = (calls: any[]) => ({ calls: calls.map(({ decodedCall }) => decodedCall) });
  return {
    transfer: (to, value) =>
      Balances.transfer_keep_alive({ dest: { type: "Id", value: to }, value }),
    remarkWithEvent: (text) => System.remark_with_event({ remark: hexToU8a(text) }),
    batchAll: (calls) => Utility.batch_all(inner(calls)),
    forceBatch: (calls) => Utility.force_batch(inner(calls)),
    asMulti: (others, when, { decodedCall: call }) =>
      Multisig.as_multi({
        threshold: 2,
        other_signatories: others,
        maybe_timepoint: when,
        call,
        max_weight: { ref_time: 0n, proof_size: 0n },
      }),
    sponsored: ({ signature, signer, nonce, lastBlock }, { decodedCall: call }) =>
      MetaTx.dispatch({
        meta_tx: {
          signature: { type: "Ed25519", value: signature },
          signer,
          nonce,
          last_block: lastBlock,
          call,
        },
      }),
    bytesOf: (call) => call.getEncodedData(),
    async send({ id, sign }, call) {
      const { events } = await call.createAndSubmit(getTxCreator(hexToU8a(id), "Ed25519", sign));
      return events.map(({ value }: any) => value.type);
    },
    async wouldSucceed({ pair }, { decodedCall }) {
      const origin = { type: "system", value: { type: "Signed", value: pair.address } };
      const { value } = await api.apis.DryRunApi.dry_run_call(origin, decodedCall, 5);
      return value.execution_result.success;
    },
    openedAt: async (address) =>
      (await api.query.Multisig.Multisigs.getEntries(address))[0].value.when,
    batchLimit: () => api.constants.Utility.batched_calls_limit(),
    totalIssuance: () => api.query.Balances.TotalIssuance.getValue(),
  };
}

async function dedot(t: TestContext, node: Node): Promise<Library> {
  const client: any = await DedotClient.legacy(new WsProvider(node.url));
  t.after(() => client.disconnect());
  const { balances, system, utility, multisig, metaTx } = client.tx;
  const inner = (calls: any[]) => calls.map(({ call }) => call);
  return {
    transfer: balances.transferKeepAlive,
    remarkWithEvent: system.remarkWithEvent,
    batchAll: (calls) => utility.batchAll(inner(calls)),
    forceBatch: (calls) => utility.forceBatch(inner(calls)),
    asMulti: (others, when, { call }) =>
      multisig.asMulti(2, others, when, call, { refTime: 0n, proofSize: 0n }),
    sponsored: (consent, { call }) =>
      metaTx.dispatch({
        ...consent,
        signature: { type: "Ed25519", value: consent.signature },
        call,
      }),
    bytesOf: async ({ callU8a }) => callU8a,
    async send({ pair }, call) {
      const { events } = await call.signAndSend(pair).untilFinalized();
      return events.map(({ event: { palletEvent } }: any) => palletEvent.name ?? palletEvent);
    },
    wouldSucceed: async ({ pair }, call) => (await call.dryRun(pair)).value.isOk,
    openedAt: async (address) =>
      (await client.query.multisig.multisigs.entries(address))[0][1].when,
    batchLimit: async () => client.consts.utility.batchedCallsLimit,
    totalIssuance: () => client.query.balances.totalIssuance(),
  };
}

const LIBRARIES = { "polkadot.js": polkadotJs, "polkadot-api": polkadotApi, dedot };
const VERDICT = ["TransactionFeePaid", "ExtrinsicSuccess"];

function castOf(library: string) {
  const [till, payer, sponsor, customer, shop, ...owners] =
    "till payer sponsor customer shop first second"
      .split(" ")
      .map((role) => person(`${library}'s ${role}`));
  const vault = u8aToHex(
    createKeyMulti(
      owners.map(({ id }) => id),
      2,
    ),
  );
  const funded = [...[till, payer, sponsor, customer, shop, ...owners].map(({ id }) => id), vault];
  return { till, payer, sponsor, customer, shop, owners, vault: encodeAddress(vault), funded };
}

async function feedOf(node: Node, address: string, from: unknown = 1): Promise<any[]> {
  const { events, next, finalized } = await node.rpc("tessera_events", [address], from);
  return parseInt(next) > finalized ? events : [...events, ...(await feedOf(node, address, next))];
}

async function use(name: string, library: Library, node: Node): Promise<void> {
  const { till, payer, sponsor, customer, shop, owners, vault } = castOf(name);
  const pay = (value = AMOUNT) => library.transfer(shop.pair.address, value);
  const invoice = () => library.batchAll([pay(), library.remarkWithEvent(INVOICE)]);
  const referenced = ["Transfer", "Remarked", "Referenced", "BatchCompleted"];
  const ownEvents = async (sender: Person, call: unknown) => {
    const names = await library.send(sender, call);
    assert.deepEqual(names.slice(-2), VERDICT);
    return names.slice(0, -2);
  };

  async function payOut(): Promise<void> {
    assert.equal(await library.batchLimit(), BATCH);
    const items = Array.from({ length: BATCH }, (_, at) =>
      library.transfer(encodeAddress(person(`${name} ${at}`).id), at === 200 ? 1n : AMOUNT),
    );
    assert.equal(await library.wouldSucceed(payer, library.batchAll(items)), false);
    assert.equal(await library.wouldSucceed(payer, library.forceBatch(items)), true);
    const reports = (await ownEvents(payer, library.forceBatch(items))).filter((one) =>
      /^Item/.test(one),
    );
    assert.deepEqual(reports, Array(BATCH).fill("ItemCompleted").with(200, "ItemFailed"));
  }

  async function paySponsored(): Promise<void> {
    const genesisHash = await node.rpc("chain_getBlockHash", 0);
    const terms = { nonce: 0, lastBlock: 1000 };
    const bytes = await library.bytesOf(invoice());
    const message = messageFor(customer.id, bytes, { ...terms, genesisHash, sponsor: sponsor.id });
    const consent = {
      ...terms,
      signer: customer.pair.address,
      signature: u8aToHex(customer.sign(message)),
    };
    const names = await ownEvents(sponsor, library.sponsored(consent, invoice()));
    assert.deepEqual(names, [...referenced, "Dispatched"]);
  }

  async function payTogether(): Promise<void> {
    const [first, second] = owners;
    const opened = await ownEvents(first, library.asMulti([second.pair.address], undefined, pay()));
    assert.deepEqual(opened, ["Reserved", "NewMultisig"]);
    const last = library.asMulti([first.pair.address], await library.openedAt(vault), pay());
    assert.deepEqual(await ownEvents(second, last), ["Unreserved", "Transfer", "MultisigExecuted"]);
  }

  const payInvoice = async () => assert.deepEqual(await ownEvents(till, invoice()), referenced);
  await Promise.all([payInvoice(), payOut(), paySponsored(), payTogether()]);

  const references = (await feedOf(node, shop.pair.address)).filter(
    ({ name }: any) => name === "Referenced",
  );
  assert.deepEqual(
    references.map(({ fields }: any) => [fields.reference, fields.amount]),
    Array(2).fill([INVOICE, String(AMOUNT)]),
  );
  const namesIn = async (address: string) =>
    (await feedOf(node, address)).map(({ name }: any) => name);
  assert.deepEqual(await namesIn(vault), ["NewMultisig", "Transfer", "MultisigExecuted"]);
  assert.deepEqual(await namesIn(customer.pair.address), [
    "Transfer",
    "Remarked",
    "Referenced",
    "Dispatched",
  ]);
  assert.deepEqual(await namesIn(sponsor.pair.address), ["Dispatched", "TransactionFeePaid"]);
}

/** Runs the guide's blocks, one after another, as they are. */
async function followGuide(t: TestContext, node: Node): Promise<void> {
  const api = await connect(t, node);
  const { customer, sponsor, shop, owners } = castOf("the guide");
  const send = async (pair: Person["pair"], call: any) => {
    const result = await sendUntilFinal({ pair } as Person, call);
    assert.equal(result.dispatchError, undefined);
    return result;
  };
  const [first, second] = owners.map(({ pair }) => pair);
  const people = { customer: customer.pair, sponsor: sponsor.pair, first, second };
  const pay = api.tx.balances.transferKeepAlive(shop.pair.address, AMOUNT);
  const given = { api, pay, send, u8aConcat, createKeyMulti, ...people };
  const guide = readFileSync(`${ROOT}docs/calls.md`, "utf8");
  const code = [...guide.matchAll(/```js\n(.*?)```/gs)].map(([, block]) => block).join("\n");
  const run = new Function(
    ...Object.keys(given),
    `return (async () => {${code}; return { outcomes, wouldSucceed };})()`,
  );
  assert.deepEqual(await run(...Object.values(given)), {
    outcomes: ["ItemCompleted", "ItemCompleted"],
    wouldSucceed: true,
  });
  const { data } = await api.query.system.account<any>(shop.id);
  assert.equal(data.free.toBigInt(), FUNDS + 5n * AMOUNT);
}

test(
  "each library makes the calls that wallets know",
  { timeout: 300_000, concurrency: true },
  async (t) => {
    const funded = [...Object.keys(LIBRARIES), "the guide"].flatMap((name) => castOf(name).funded);
    const network = await Network.start(
      ["kestrel", "ordo"],
      [[CODE, shippedProgram()], ...funded.map((id) => account(id, FUNDS))],
    );
    t.after(() => network.stop());
    const [node] = network.nodes;
    await node.finalizedHash(2);
    const atFirst = BigInt(funded.length) * FUNDS;
    const uses = Object.entries(LIBRARIES).map(([name, open]) =>
      t.test(name, async (t) => {
        const library = await open(t, node);
        await use(name, library, node);
        const total = await library.totalIssuance();
        assert.ok(total < atFirst && total > atFirst - AMOUNT, `the total issuance is ${total}`);
      }),
    );
    await Promise.all([...uses, t.test("the guide", (t) => followGuide(t, node))]);
    const events = await feedOf(node, person("validator 1").id);
    assert.ok(
      events.some(({ name }: any) => name === "Authored"),
      "an author's feed has its blocks",
    );
  },
);
