// What the two fuzzers share. The seed decides their draws, but not the nodes' timing.

import { parseArgs } from "node:util";
import { call, type Signer } from "../../attacks/protocol/transactions.js";
import type { Node } from "../../bugs/harness/node.js";
import type { Site } from "../../bugs/harness/site.js";
import type { Client, Hex } from "../../clients/repository.js";
import { Dice } from "../common/dice.js";
import { say } from "../common/time.js";

export const options = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    client: { type: "string", default: "kestrel" },
    seconds: { type: "string", default: "60" },
    member: { type: "boolean", default: false },
  },
}).values;

export const client = options.client as Client;
export const dice = new Dice(options.seed, "fuzz");
export const PAYERS = 64;

type Choice<T> = T | (() => T);

/** One of these. A function is called for its value, and a choice that is given twice is twice as likely. */
export function oneOf<T>(...choices: Choice<T>[]): T {
  const choice = dice.pick(choices);
  return typeof choice === "function" ? (choice as () => T)() : choice;
}

/** As many items as one of these counts. */
export function several<T>(make: () => T, ...counts: number[]): T[] {
  return Array.from({ length: dice.pick(counts) }, () => make());
}

const nonces = new Map<Signer, number>();

/** Well signed, but its nonce, call and tip may be extreme. */
export function signedTransaction({ payers, genesis }: Site): Hex {
  const payer = dice.pick(payers);
  const next = nonces.get(payer) ?? 0;
  nonces.set(payer, next + 1);
  const nonce = oneOf(next, next, next, next, next + 3, 0, 2 ** 32 - 1);
  const action = oneOf(
    () => call.transfer(dice.pick(payers).id, 1000n),
    () => call.put(dice.bytes(dice.below(3000))),
    () => dice.bytes(dice.below(20)),
    () => call.batch([]),
  );
  return payer.transaction(genesis, nonce, action, oneOf(0n, 0n, 1n, 2n ** 64n, 2n ** 127n));
}

export class Tally {
  private readonly counts = new Map<string, number>();

  add(name: string): void {
    this.counts.set(name, (this.counts.get(name) ?? 0) + 1);
  }

  print(most = Infinity): void {
    for (const [name, count] of [...this.counts].sort((a, b) => b[1] - a[1]).slice(0, most)) {
      console.log(`${String(count).padStart(9)}  ${name}`);
    }
  }
}

export function withoutNumbers(text: string): string {
  return text.replace(/0x[0-9a-f]+|\d+/g, "N");
}

/** Prints the commonest kinds of line in the nodes' logs, for a person to read. It fails if one has exited. */
export function finish(nodes: Node[]): never {
  for (const node of nodes) {
    const kinds = new Tally();
    for (const line of node.log().split("\n")) {
      if (/^\s+at /.test(line)) continue;
      kinds.add(withoutNumbers(line.replace(/^\S+( \S+:\S+)? /, "")).slice(0, 140));
    }
    say(`the log of ${node.client}:`);
    kinds.print(20);
    if (!node.isRunning) console.log(`FAILED: it has exited.\n${node.log().slice(-3500)}`);
  }
  const hasHeld = nodes.every(({ isRunning }) => isRunning);
  console.log(hasHeld ? "No node exited." : "FAILED");
  process.exit(hasHeld ? 0 : 1);
}

process.on("uncaughtException", (error) => {
  console.error(error);
  process.exit(2);
});
