import type { Block, Chain } from "../chain.js";
import { groupBy } from "../collections.js";
import type { History } from "../history.js";
import { isSignedFor, readSigned, type Signed } from "../ledger/transactions.js";
import { Cursor, type Hex, unhex } from "../scale.js";

/** Who signed each transaction, and which finalized block used each nonce. */
class Spending {
  private readonly chain: Chain;
  private readonly signed = new Map<Hex, Signed>();
  private readonly used: Map<Hex, { sender: Hex; nonce: number; block: Block }[]>;
  private readonly births = new Map<Signed, Block | undefined>();

  constructor({ chain, finalChain, lines }: History) {
    this.chain = chain;
    const finalized = finalChain.flatMap((block) =>
      (block.body ?? []).flatMap(({ hash, bytes }) => {
        const signed = this.note(hash, bytes);
        return signed ? [{ sender: signed.sender, nonce: signed.nonce, block }] : [];
      }),
    );
    this.used = groupBy(finalized, ({ sender }) => sender);
    lines.watch.forEach(
      ({ hash, transaction }) => transaction && this.note(hash, unhex(transaction)),
    );
  }

  of(hash: Hex): Signed | undefined {
    return this.signed.get(hash);
  }

  /**
   * The height whose finality decides its fate: that of the block that used its nonce, or its
   * `last_block` (spec X7), or Infinity. Undefined if only a birth block that is not in the record could say.
   */
  decidedAt(signed: Signed): number | undefined {
    const used = this.used.get(signed.sender)?.find(({ nonce }) => nonce === signed.nonce);
    const expiry = this.lastBlockOf(signed);
    return used ? Math.min(used.block.number, expiry ?? Infinity) : expiry;
  }

  lastNonce(sender: Hex, upTo: number): number | undefined {
    return this.used.get(sender)?.findLast(({ block }) => block.number <= upTo)?.nonce;
  }

  /** For one with an era. Only the signature says which block of its phase it was born at. */
  birthOf(signed: Signed): Block | undefined {
    if (!this.births.has(signed)) {
      const { period, phase } = signed.era!;
      const { blocks, root } = this.chain;
      const birth = [...blocks.values()].find(
        ({ number, hash }) => number % period === phase && isSignedFor(signed, root.hash, hash),
      );
      this.births.set(signed, birth);
    }
    return this.births.get(signed);
  }

  private lastBlockOf(signed: Signed): number | undefined {
    if (!signed.era) return Infinity;
    const birth = this.birthOf(signed);
    return birth && birth.number + signed.era.period - 1;
  }

  private note(hash: Hex, bytes: Buffer): Signed | undefined {
    // A node's report has no sender, and spends no nonce.
    const signed = Cursor.decode(bytes, readSigned);
    if (signed) this.signed.set(hash, signed);
    return signed;
  }
}

const spendings = new WeakMap<History, Spending>();

export function spendingIn(history: History): Spending {
  return spendings.get(history) ?? spendings.set(history, new Spending(history)).get(history)!;
}
