// JSON-RPC requests with extreme parameters. They are made as text, since some values fit no number.

import type { Site } from "../../bugs/harness/site.js";
import { hex, type Hex } from "../../history/scale.js";
import { dice, oneOf, several, signedTransaction } from "./common.js";

const NUMBERS = [
  ...["0", "1", "-1", "-0", "1000", "1001", "2147483648", "4294967295", "4294967296"],
  ...["9007199254740993", "9223372036854775807", "9223372036854775808", "9".repeat(900)],
  ...["1e400", "1.5", "1e-999999999"],
  ...['"0x"', '"0x7fffffffffffffff"', '"0x-1"', '"0xffffffff"', '"-5"', '"\u0663"'],
];
const ENTRY_POINTS = [
  "Core_version",
  "Metadata_metadata",
  "Metadata_metadata_versions",
  "Metadata_metadata_at_version",
  "AccountNonceApi_account_nonce",
  "TransactionPaymentApi_query_info",
  "TransactionPaymentApi_query_fee_details",
  "TaggedTransactionQueue_validate_transaction",
  "TransactionPaymentCallApi_query_call_info",
  ...["begin", "end", "admit", "apply", "validate", "nonce", "memory"],
  ...["", "\ud800", "x".repeat(70_000)],
];
const ODDITIES = [
  ...["null", "true", "{}", "[]", "[null]", "[[]]", '""', '"0x0"', '"0X00"', '"0xzz"'],
  ...['{"toString":1,"valueOf":1}', '[{"toString":1}]', '{"length":1e9}', '"__proto__"'],
  ...['"1"', '"11111"', '"5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQY"'],
  ...[450, 20_000].map((depth) => "[".repeat(depth) + "]".repeat(depth)),
];
const NO_METHODS = ["__proto__", "constructor", ""];

type Maker = () => string;

function json(...choices: unknown[]): string {
  return JSON.stringify(oneOf(...choices));
}

function someHex(size: number): Hex {
  return hex(dice.bytes(size));
}

export class Requests {
  head: Hex;

  constructor(
    private readonly site: Site,
    private readonly methods: string[],
    private readonly stateKeys: Hex[],
  ) {
    this.head = site.genesis;
  }

  next(): { method: string; body: string } {
    const method = dice.pick([...this.methods, ...NO_METHODS]);
    const params = this.shapeOf(method).map((make) => (dice.chance(0.8) ? make() : this.any()));
    if (dice.chance(0.1)) params.push(this.any());
    if (dice.chance(0.1)) params.pop();
    const id = dice.chance(0.95) ? "1" : this.any();
    const body = `{"jsonrpc":"2.0","id":${id},"method":${json(method)},"params":[${params}]}`;
    return { method, body };
  }

  any(): string {
    if (dice.chance(0.75)) return dice.pick(ODDITIES);
    const account = () => json(dice.pick(this.site.payers).id);
    const transaction = () => json(this.signed);
    return oneOf(
      this.hash,
      this.key,
      this.keys,
      this.number,
      this.entryPoint,
      transaction,
      account,
    );
  }

  private shapeOf(method: string): Maker[] {
    if (/submit/.test(method)) return [this.transaction];
    if (/call$/.test(method)) return [this.entryPoint, this.input, this.hash];
    if (/Paged/.test(method)) return [this.key, this.number, this.key, this.hash];
    if (/query|Proof|scribeStorage/.test(method)) return [this.keys, this.hash];
    if (/getStorage/.test(method)) return [this.key, this.hash];
    return /BlockHash|getHead$/.test(method) ? [this.number] : [this.hash];
  }

  private readonly signed = () => signedTransaction(this.site);
  private readonly number = () => dice.pick(NUMBERS);
  private readonly entryPoint = () => json(...ENTRY_POINTS);
  private readonly keys = () => `[${several(this.key, 0, 1, 3, 3, 40)}]`;

  private readonly hash = () =>
    json(this.site.genesis, this.head, this.head, someHex(32), hex(Buffer.alloc(32)), null);

  private readonly key = () => {
    const real = dice.pick(this.stateKeys);
    return json(
      real,
      "0x",
      hex(Buffer.from(":code")),
      "0xff",
      () => `0x${"ff".repeat(oneOf(512, 513, 600, 70_000))}`,
      () => someHex(dice.below(40)),
      () => real.slice(0, 2 + 2 * dice.below(30)),
      () => real + "00".repeat(oneOf(1, 600, 40_000)),
    );
  };

  private readonly transaction = () => {
    const damaged = () => `${this.signed().slice(0, -2)}00`;
    return json(this.signed, this.signed, damaged, "0x00", "0x0484", "0x03ffffffff");
  };

  private readonly input = () =>
    json(
      () => someHex(oneOf(0, 4, 32, 100, 300_000)),
      () => `${this.signed()}00000000`,
      () => `0x00${this.signed().slice(2)}${this.head.slice(2)}`,
      "0xffffffff",
      "0x0f000000",
    );
}
