// The model of a call that holds calls (runtime/WRAPPERS.md): P400 to P404.

import { concat, hex, type Hex, uint, unhex } from "../../history/scale.js";
import { type Action, multisigAccount, sponsoredNonceKey, THRESHOLD } from "../common/wrappers.js";
import type { Event, State } from "./model.js";

const OPERATION_DEPOSIT = BigInt(186_000_000 + 32_000_000 * THRESHOLD);
const PROMISES: Record<string, number[]> = { batch: [400], sponsored: [402], multisig: [404] };

type Named<N> = Extract<Action, { name: N }>;

/** One that its first signatory has opened. The second approval runs it. */
export interface Operation {
  openedAt: number;
  depositor: Hex;
}

export function promisesOf(action: Action): number[] {
  const within = "inner" in action ? promisesOf(action.inner) : [];
  return [...(PROMISES[action.name] ?? []), ...within];
}

/** One transaction's call. Each method gives the error, if it fails, and has then moved no money. */
export class WrappedCall {
  readonly events: Event[] = [];

  constructor(
    private readonly state: State,
    private readonly number: number,
    private readonly nonce: number,
  ) {}

  run(origin: Hex, action: Action): string | void {
    switch (action.name) {
      case "transfer":
        return this.state.transfer(origin, action.to, action.value, this.events);
      case "batch":
        return this.batch(origin, action);
      case "multisig":
        return this.multisig(origin, action);
      case "sponsored":
        return this.sponsored(origin, action);
    }
  }

  private batch(origin: Hex, { calls, isForced }: Named<"batch">): void {
    let hasErrors = false;
    let payment: Event | undefined;
    for (const call of calls) {
      const before = this.events.length;
      const error = this.run(origin, call);
      if (call.name === "remark" && payment) {
        this.events.push({ ...payment, name: "Referenced", reference: call.text });
      }
      payment = call.name === "transfer" ? this.events[before] : undefined;
      if (error && !isForced) return void this.events.push({ name: "BatchInterrupted" });
      this.events.push({ name: error ? "ItemFailed" : "ItemCompleted" });
      hasErrors ||= !!error;
    }
    this.events.push({ name: hasErrors ? "BatchCompletedWithErrors" : "BatchCompleted" });
  }

  private multisig(origin: Hex, call: Named<"multisig">): string | void {
    const { state, number } = this;
    const account = multisigAccount([origin, ...call.others]);
    const name = `${account} ${call.innerBytes}`;
    const operation = state.operations.get(name);
    if (!operation) {
      if (call.openedAt !== undefined) return "Multisig.UnexpectedTimepoint";
      state.operations.set(name, { openedAt: number, depositor: origin });
      state.reserve(origin, OPERATION_DEPOSIT);
      return void this.events.push({ name: "NewMultisig" });
    }
    if (call.openedAt === undefined) return "Multisig.NoTimepoint";
    if (call.openedAt !== operation.openedAt) return "Multisig.WrongTimepoint";
    if (origin === operation.depositor) return "Multisig.AlreadyApproved";
    const error = this.run(account, call.inner);
    if (error) return error;
    state.operations.delete(name);
    state.reserve(operation.depositor, -OPERATION_DEPOSIT);
    this.events.push({ name: "MultisigExecuted" });
  }

  private sponsored(sponsor: Hex, call: Named<"sponsored">): string | void {
    const key = sponsoredNonceKey(call.signer);
    const next = unhex(this.state.values.get(key) ?? "0x00000000").readUInt32LE();
    if (call.nonce < next) return "MetaTx.Stale";
    if (this.number > call.lastBlock) return "MetaTx.Expired";
    if (call.nonce > next) return "MetaTx.Future";
    this.state.values.set(key, hex(concat(uint(4, next + 1), sponsor, uint(4, this.nonce))));
    const error = this.run(call.signer, call.inner);
    if (error) return error;
    this.events.push({ name: "Dispatched" });
  }
}
