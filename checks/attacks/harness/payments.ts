import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../../clients/random.js";
import type { Hex } from "../../history/scale.js";
import { accountKey, call, readAccount, type Signer, TSR } from "../protocol/transactions.js";
import type { Reply, Session } from "./rpc.js";

interface Payment {
  /** From when it was due to be sent until it was final and checked. */
  millis: number;
  fate: string;
}

const [PAID, PENDING] = ["paid", "never finalized"];
const NOT_TAKEN = 1016;
const RESEND_MILLIS = 250;

/** The node that an attack pauses. Its peers drop it, so it wakes with none for a copy (R5.3). */
export interface PausedNode {
  index: number;
  /** How long it may refuse a payment for that reason. */
  redialMillis: number;
}

/** Honest transfers with no tip, each of a different sum to a new account. */
export class Payments {
  private readonly sent: Payment[] = [];
  private readonly nonces = new Map<Signer, number>();

  constructor(
    private readonly genesis: Hex,
    private readonly senders: Signer[],
    private readonly sessions: Pick<Session, "call">[],
    private readonly random: Random,
    private readonly paused?: PausedNode,
  ) {}

  /** A few senders are far busier than the rest. Each keeps to one node. */
  async send(dueMillis: number): Promise<void> {
    const index = this.random.below(1 + this.random.below(this.senders.length));
    const node = index % this.sessions.length;
    const [sender, session] = [this.senders[index], this.sessions[node]];
    const nonce = this.nonces.get(sender) ?? 0;
    this.nonces.set(sender, nonce + 1);
    const [recipient, value] = [this.random.bytes(32), TSR + BigInt(this.sent.length)];
    const transaction = sender.transaction(this.genesis, nonce, call.transfer(recipient, value));

    const payment = { millis: Infinity, fate: PENDING };
    this.sent.push(payment);
    const follow = async (notice: any) => {
      if (notice === "invalid" || notice === "dropped") payment.fate = notice;
      if (notice.usurped) payment.fate = "usurped";
      if (!notice.finalized) return;
      const read = await session.call("state_getStorage", [
        accountKey(recipient),
        notice.finalized,
      ]);
      if (read.error) payment.fate = `unreadable (${read.error.message})`;
      else if (readAccount(read.result).free !== value) payment.fate = "paid the wrong sum";
      else Object.assign(payment, { millis: Date.now() - dueMillis, fate: PAID });
    };
    const submit = () => session.call("author_submitAndWatchExtrinsic", [transaction], follow);
    let { error } = await submit();
    const lastTry = Date.now() + (node === this.paused?.index ? this.paused.redialMillis : 0);
    while (isForWantOfPeers(error) && Date.now() < lastTry) {
      await sleep(RESEND_MILLIS);
      ({ error } = await submit());
    }
    if (error) {
      const why = [error.message, error.data].filter(Boolean).join(": ");
      payment.fate = `refused by node ${node} (${why})`;
    }
  }

  get isSettled(): boolean {
    return this.sent.every(({ fate }) => fate !== PENDING);
  }

  summary() {
    const failed: Record<string, number> = {};
    for (const { fate } of this.sent) {
      if (fate !== PAID) failed[fate] = (failed[fate] ?? 0) + 1;
    }
    const times = this.sent.map(({ millis }) => millis).sort((a, b) => a - b);
    return { sent: times.length, failed, p99Millis: times[Math.ceil(0.99 * times.length) - 1] };
  }
}

function isForWantOfPeers(error: Reply["error"]): boolean {
  return error?.code === NOT_TAKEN && String(error.data).includes("no peer");
}
