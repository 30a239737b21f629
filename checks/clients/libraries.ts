// The same few steps in each client library, as its own guide gives them: no custom types or patches.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { hexToU8a } from "@polkadot/util";
import { DedotClient, WsProvider } from "dedot";
import { getTxCreator } from "polkadot-api/tx-creator";
import { createWsClient, type WebSocketClass } from "polkadot-api/ws";
import { WebSocket } from "ws";
import type { Node } from "./network.js";
import { connect, sendUntilFinal } from "./payments.js";
import type { Hex } from "./repository.js";
import type { Person } from "./wallet.js";

/** A finalized transfer, as a library reports it. */
export interface Payment {
  /** The fee that it gave before signing. */
  quoted: bigint;
  /** The fee that it read from the block's events. */
  charged: bigint;
  block: Hex;
  index: number;
}

export const NO_EXPIRY = 0;

export interface Library {
  /** An era of `NO_EXPIRY` blocks never ends. By default the library chooses. */
  pay(sender: Person, recipient: Person, amount: bigint, eraBlocks?: number): Promise<Payment>;
  /** An unsigned transfer, and what the library signs it with. */
  draft(sender: Person, recipient: Person, amount: bigint): [transfer: unknown, signer: unknown];
  rpc(method: string, params: unknown[]): Promise<any>;
  balance(owner: Person): Promise<bigint>;
  /** Of an item that only version 2 has. */
  feesCollected(): Promise<bigint>;
  onFinalized(listener: (hash: Hex) => void): void;
}

export const LIBRARIES: Record<string, (t: TestContext, node: Node) => Promise<Library>> = {
  "polkadot.js": polkadotJs,
  "polkadot-api": polkadotApi,
  dedot,
};

async function polkadotJs(t: TestContext, node: Node): Promise<Library> {
  const api = await connect(t, node);
  const transferOf = ({ pair }: Person, amount: bigint) =>
    api.tx.balances.transferKeepAlive(pair.address, amount);
  return {
    draft: (sender, recipient, amount) => [transferOf(recipient, amount), sender.pair],
    rpc: (method, params) => api.rpc(method, ...params),
    async pay(sender, recipient, amount, eraBlocks) {
      const transfer = transferOf(recipient, amount);
      // Its types ask for an era, but its guide gives a number.
      const options: any = eraBlocks === undefined ? {} : { era: eraBlocks };
      const { partialFee } = await transfer.paymentInfo(sender.pair.address, options);
      const result = await sendUntilFinal(sender, transfer, options);
      const paid = result.findRecord("transactionPayment", "TransactionFeePaid")!;
      return {
        quoted: partialFee.toBigInt(),
        charged: BigInt(paid.event.data[1].toString()),
        block: result.status.asFinalized.toHex(),
        index: result.txIndex!,
      };
    },
    async balance({ pair }) {
      return (await api.derive.balances.all(pair.address)).freeBalance.toBigInt();
    },
    async feesCollected() {
      const totals: any = await api.query.transactionPayment.totals();
      return totals.collected.toBigInt();
    },
    onFinalized(listener) {
      void api.rpc.chain.subscribeFinalizedHeads((header) => listener(header.hash.toHex()));
    },
  };
}

async function polkadotApi(t: TestContext, node: Node): Promise<Library> {
  // Node.js 20 has no WebSocket of its own.
  const client = createWsClient(node.url, {
    websocketClass: WebSocket as unknown as WebSocketClass,
  });
  t.after(() => client.destroy());
  const api: any = client.getUnsafeApi();
  const draft = (sender: Person, recipient: Person, value: bigint): [any, unknown] => {
    const scheme = (["Ed25519", "Sr25519", "Ecdsa"] as const).find(
      (name) => name.toLowerCase() === sender.pair.type,
    )!;
    const dest = { type: "Id", value: recipient.pair.address };
    return [
      api.tx.Balances.transfer_keep_alive({ dest, value }),
      getTxCreator(hexToU8a(sender.id), scheme, sender.sign),
    ];
  };
  return {
    draft,
    rpc: (method, params) => client._request(method, params),
    async pay(sender, recipient, value, eraBlocks) {
      const [transfer, signer] = draft(sender, recipient, value);
      const mortality = { mortal: eraBlocks !== NO_EXPIRY, period: eraBlocks };
      const options = eraBlocks === undefined ? {} : { mortality };
      const quoted = await transfer.getEstimatedFees(signer, options);
      const { events, block } = await transfer.createAndSubmit(signer, options);
      const paid = events.find(({ type }: any) => type === "TransactionPayment");
      return {
        quoted,
        charged: paid.value.value.actual_fee,
        block: block.hash,
        index: block.index,
      };
    },
    async balance({ pair }) {
      return (await api.query.System.Account.getValue(pair.address)).data.free;
    },
    async feesCollected() {
      return (await api.query.TransactionPayment.Totals.getValue()).collected;
    },
    onFinalized(listener) {
      client.finalizedBlock$.subscribe({ next: ({ hash }) => listener(hash as Hex), error() {} });
    },
  };
}

async function dedot(t: TestContext, node: Node): Promise<Library> {
  const client = await DedotClient.legacy(new WsProvider(node.url));
  t.after(() => client.disconnect());
  const transferOf = ({ pair }: Person, amount: bigint) =>
    client.tx.balances.transferKeepAlive(pair.address, amount);
  return {
    draft: (sender, recipient, amount) => [transferOf(recipient, amount), sender.pair],
    rpc: (method, params) => client.provider.send(method, params),
    async pay(sender, recipient, amount, eraBlocks) {
      const transfer = transferOf(recipient, amount);
      const type = eraBlocks === NO_EXPIRY ? ("Immortal" as const) : ("Mortal" as const);
      const options = eraBlocks === undefined ? {} : { mortality: { type, period: eraBlocks } };
      const { partialFee } = await transfer.paymentInfo(sender.pair.address, options);
      // A refusal rejects only the first of these.
      const sent = transfer.signAndSend(sender.pair, options);
      const [, { status, events }] = await Promise.all([sent, sent.untilFinalized()]).catch(
        (error) => {
          throw new Error(`the transaction ended as ${error.result?.status.type}`, {
            cause: error,
          });
        },
      );
      assert.ok(status.type === "Finalized");
      return {
        quoted: partialFee,
        charged:
          client.events.transactionPayment.TransactionFeePaid.find(events)!.palletEvent.data
            .actualFee,
        block: status.value.blockHash,
        index: status.value.txIndex,
      };
    },
    async balance({ pair }) {
      return (await client.query.system.account(pair.address)).data.free;
    },
    async feesCollected() {
      return (await client.query.transactionPayment.totals()).collected;
    },
    onFinalized(listener) {
      client.block.finalized(({ hash }) => listener(hash));
    },
  };
}
