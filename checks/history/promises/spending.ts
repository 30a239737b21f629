import type { Block, Chain } from "../chain.js";
import { entryOf, remembering } from "../collections.js";
import type { History } from "../history.js";
import { isSignedFor, readSigned, type Signed } from "../ledger/transactions.js";
import { Code, type LineTypes } from "../record.js";
import { Cursor, type Hex, unhex } from "../scale.js";

/** Spec X11. */
const MIN_RAISE = 10_000_000n;

export function canReplace(rival: Signed, first: Signed): boolean {
  const raise = rival.tip - first.tip;
  return raise >= MIN_RAISE && raise >= first.tip / 16n;
}

type Place = { sender: Hex; nonce: number };
type Use = { nonce: number; hash: Hex; block: Block };
type Watch = LineTypes["watch"];
/** What is known of one nonce of one sender. */
type Story = { use?: Use; watches: Watch[]; isOnAFork?: boolean };

/** The submissions that some node may have taken. */
export function unrefused({ lines }: History): { hash: Hex; sent: number }[] {
  return [
    ...lines.watch.filter(({ error }) => !error || error === Code.Unconfirmed),
    ...lines.transaction.filter((one) => one.expect !== "never" && one.outcome !== "refused"),
  ];
}

/** Who signed each transaction, and which finalized block used each nonce. */
class Spending {
  /** When the first transaction was sent that a node may have taken, and whose bytes the record lacks. */
  private readonly firstUnknown: number;
  private readonly powerCuts: number[];
  private readonly chain: Chain;
  private readonly signed = new Map<Hex, Signed>();
  private readonly used = new Map<Hex, Use[]>();
  private readonly stories = new Map<Hex, Map<number, Story>>();
  private readonly isFinal: (hash: Hex) => boolean;
  private readonly births = new Map<Signed, Block | undefined>();

  constructor(history: History) {
    const { chain, finalChain, lines } = history;
    this.isFinal = (hash) => history.isFinal(hash);
    this.chain = chain;
    for (const block of finalChain) {
      for (const { hash, bytes } of block.body ?? []) {
        const signed = this.note(hash, bytes);
        if (!signed) continue;
        const use = { nonce: signed.nonce, hash, block };
        this.storyOf(signed).use = use;
        entryOf(this.used, signed.sender, () => []).push(use);
      }
    }
    for (const { hash, transaction } of lines.watch) {
      if (transaction) this.note(hash, unhex(transaction));
    }
    for (const watch of lines.watch) {
      const signed = this.signed.get(watch.hash);
      if (signed) this.storyOf(signed).watches.push(watch);
    }
    for (const { hash, body } of chain.blocks.values()) {
      for (const { bytes } of (!this.isFinal(hash) && body) || []) {
        const signed = Cursor.decode(bytes, readSigned);
        if (signed) this.storyOf(signed).isOnAFork = true;
      }
    }
    this.powerCuts = lines.exit.filter(({ cause }) => cause === "power").map(({ t }) => t);
    this.firstUnknown = unrefused(history)
      .filter(({ hash }) => !this.signed.has(hash) && !history.finalIn.has(hash))
      .reduce((first, { sent }) => Math.min(first, sent), Infinity);
  }

  of(hash: Hex): Signed | undefined {
    return this.signed.get(hash);
  }

  /**
   * The height whose finality decides its fate: that of the block that used its nonce, or its
   * `last_block` (spec X7), or Infinity. Undefined if only a birth block that is not in the record could say.
   */
  decidedAt(signed: Signed): number | undefined {
    const used = this.useOf(signed);
    const expiry = this.lastBlockOf(signed);
    return used ? Math.min(used.block.number, expiry ?? Infinity) : expiry;
  }

  /** The finalized transaction that used its nonce. */
  useOf(signed: Signed): Use | undefined {
    return this.storyOf(signed).use;
  }

  /** Whether the record shows a transaction with this sender and nonce that a node may have had by then. */
  mayHaveBeenSent(place: Place, t: number): boolean {
    const { use, watches, isOnAFork } = this.storyOf(place);
    const sendings = watches.map(({ hash, sent }) =>
      Math.min(sent, this.chain.firstSent(hash) ?? sent),
    );
    if (use) sendings.push(this.chain.firstSent(use.hash) ?? -Infinity);
    return isOnAFork || sendings.some((sent) => sent <= t);
  }

  /** Whether by then the account may have sent a transaction that the record does not show as its own. */
  mayHaveSentMore(sender: Hex, t: number): boolean {
    // A power cut can end the recorder too, before it has written what it sent. It then takes fresh senders.
    const wasSending = (cut: number) =>
      [...(this.stories.get(sender)?.keys() ?? [])].some((nonce) =>
        this.mayHaveBeenSent({ sender, nonce }, cut),
      );
    return this.firstUnknown <= t || this.powerCuts.some((cut) => cut < t && wasSending(cut));
  }

  /** Every watch, at any node, of a transaction with its sender and nonce. */
  watchesOfNonce(place: Place): Watch[] {
    return this.storyOf(place).watches;
  }

  /**
   * The lowest F at which it can be dead (spec R5): its `last_block`, or the number of a birth block
   * that has lost. It is 0 if the record lacks that block.
   */
  deadFrom(signed: Signed): number {
    const birth = signed.era && this.birthOf(signed);
    return birth && !this.isFinal(birth.hash) ? birth.number : (this.lastBlockOf(signed) ?? 0);
  }

  lastNonce(sender: Hex, upTo: number): number | undefined {
    return this.used.get(sender)?.findLast(({ block }) => block.number <= upTo)?.nonce;
  }

  /** For one with an era. Only the signature says which block of its phase it was born at. */
  birthOf(signed: Signed): Block | undefined {
    if (!this.births.has(signed)) {
      const { period, phase } = signed.era!;
      const { blocks, root } = this.chain;
      // A wrong guess costs milliseconds, so the blocks nearest to its sending come first.
      const sent = this.watchesOfNonce(signed)[0]?.sent ?? 0;
      const distance = ({ seen = 0 }: Block) => Math.abs(seen - sent);
      const birth = [...blocks.values()]
        .filter(({ number }) => number % period === phase)
        .sort((a, b) => distance(a) - distance(b))
        .find(({ hash }) => isSignedFor(signed, root.hash, hash));
      this.births.set(signed, birth);
    }
    return this.births.get(signed);
  }

  lastBlockOf(signed: Signed): number | undefined {
    if (!signed.era) return Infinity;
    const birth = this.birthOf(signed);
    return birth && birth.number + signed.era.period - 1;
  }

  private storyOf({ sender, nonce }: Place): Story {
    const byNonce = entryOf(this.stories, sender, () => new Map<number, Story>());
    return entryOf(byNonce, nonce, () => ({ use: undefined, watches: [] }));
  }

  private note(hash: Hex, bytes: Buffer): Signed | undefined {
    // A node's report has no sender, and spends no nonce.
    const signed = Cursor.decode(bytes, readSigned);
    if (signed) this.signed.set(hash, signed);
    return signed;
  }
}

export const spendingIn = remembering((history: History) => new Spending(history));
