// What a user of @polkadot/api does, with no custom types or options.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { ApiPromise, WsProvider } from "@polkadot/api";
import type { SignerOptions, SubmittableExtrinsic } from "@polkadot/api/types";
import type { ISubmittableResult } from "@polkadot/types/types";
import type { Node } from "./network.js";
import type { Hex } from "./repository.js";
import { readProof } from "./smoldot.js";
import type { Person } from "./wallet.js";

export const AMOUNT = 10n ** 12n;
const TRANSFER_LIMIT = 800_000n;

/** What is born fewer blocks than this after the upgrade still pays version 1's fee. */
export const QUOTE_BLOCKS = 8;

/** From runtime/README.md, by program version. */
export const FEES: Record<number, (length: bigint) => bigint> = {
  1: (length) => 100_000_000n + 100_000n * length + 100n * TRANSFER_LIMIT,
  2: (length) => 150_000_000n + 200_000n * length + 120n * TRANSFER_LIMIT,
};

export async function connect(t: TestContext, node: Node): Promise<ApiPromise> {
  const provider = new WsProvider(node.url);
  t.after(() => provider.disconnect());
  return ApiPromise.create({ provider, throwOnConnect: true });
}

export function sendUntilFinal(
  sender: Person,
  transaction: SubmittableExtrinsic<"promise">,
  options: Partial<SignerOptions> = {},
): Promise<ISubmittableResult> {
  return new Promise((resolve, reject) => {
    const watch = (result: ISubmittableResult) => {
      if (result.internalError) reject(result.internalError);
      if (result.isError) reject(new Error(`the transaction ended as ${result.status.type}`));
      if (result.isFinalized) resolve(result);
    };
    transaction.signAndSend(sender.pair, options, watch).catch(reject);
  });
}

/** Pays a new account, checks all that a client can see of it, and gives the block's number. */
export async function payNewAccount(
  api: ApiPromise,
  sender: Person,
  recipient: Person,
  programVersion: number,
): Promise<number> {
  const transfer = api.tx.balances.transferKeepAlive(recipient.pair.address, AMOUNT);
  const { status, events, dispatchError } = await sendUntilFinal(sender, transfer);
  assert.equal(dispatchError, undefined);

  const fee = FEES[programVersion](BigInt(transfer.encodedLength));
  const [from, to] = [sender.pair.address, recipient.pair.address];
  const seen = events.map(({ event }) => [
    `${event.section}.${event.method}`,
    ...[...event.data].map(String),
  ]);
  assert.deepEqual(seen.slice(0, -1), [
    ["system.NewAccount", to],
    ["balances.Transfer", from, to, String(AMOUNT)],
    ["transactionPayment.TransactionFeePaid", from, String(fee), "0"],
  ]);
  assert.equal(seen.at(-1)![0], "system.ExtrinsicSuccess");

  const block = status.asFinalized;
  const header = await api.rpc.chain.getHeader(block);
  assert.equal(header.hash.toHex(), block.toHex(), "polkadot.js hashes the header to its name");
  const info: any = await (await api.at(block)).query.system.account(to);
  assert.equal(info.data.free.toBigInt(), AMOUNT);

  const key = api.query.system.account.key(to) as Hex;
  const { proof } = await api.rpc.state.getReadProof([key], block);
  const proven = await readProof(
    header.stateRoot.toHex(),
    [...proof].map((node) => node.toHex()),
  );
  assert.equal(proven.get(key), info.toHex(), "smoldot reads the balance from the proof");
  return header.number.toNumber();
}
