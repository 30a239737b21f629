// Promise 31: a transaction that a node accepted is finalized, or let go for a reason that spec R5 allows.

import type { Block } from "../chain.js";
import { advances, groupBy, lastBefore } from "../collections.js";
import type { Check } from "../findings.js";
import type { Finality, History } from "../history.js";
import { model } from "../ledger/model.js";
import type { Signed } from "../ledger/transactions.js";
import type { Trie } from "../ledger/trie.js";
import type { LineTypes } from "../record.js";
import { unhex } from "../scale.js";
import { spendingIn } from "./spending.js";

/** Spec R5's shortest wait. */
const REFUSED_BLOCKS = 64;
/** A transaction is lost once this many blocks could have held it, and did not. */
const CHANCES = 3;
/** The stock libraries' era. A shorter one is its sender's risk. */
const USUAL_ERA = 64;

type Watch = LineTypes["watch"];
type Suspect = { watch: Watch; parents: Block[] };

export const acceptedIsKept: Check = {
  name: "accepted-is-kept",
  unit: "transactions that a node accepted, and had the time to get finalized",
  run(history, findings) {
    const fates = new Fates(history);
    const accepted = history
      .honest(history.lines.watch)
      .filter(({ updates }) => updates.length > 0);
    const claim = ({ node, hash, sent }: Watch) => `${node} accepted ${hash} at ${sent}`;
    const suspects: Suspect[] = [];
    for (const watch of accepted) {
      // One that was sent again may be final, and yet have been dropped wrongly the first time.
      if (watch.updates.includes("dropped")) {
        findings.expect(
          fates.mayDrop(watch),
          () => `${claim(watch)}, and dropped it by ${watch.t}`,
        );
      } else if (history.finalIn.has(watch.hash)) {
        findings.evidence++;
        if (fates.outlivedPowerCut(watch)) findings.count("first in a block after a power cut");
      } else if (!watch.transaction) {
        findings.violation(`${claim(watch)}, which is not final, and the record lacks its bytes`);
      } else if (watch.updates.some((one) => typeof one !== "string" && one.usurped)) {
        findings.count("replaced");
      } else {
        const parents = fates.whereItWasDue(watch);
        if (parents) suspects.push({ watch, parents });
        else findings.count("outrun by a rival, its expiry or the end");
      }
    }

    const states = history.statesAt(new Set(suspects.flatMap(({ parents }) => parents)));
    for (const { watch, parents } of suspects) {
      if (parents.every((parent) => isAdmitted(history, watch, parent, states.get(parent)!))) {
        findings.expect(false, () => `${claim(watch)}, and lost it`);
      } else {
        findings.count("refused by the program");
      }
    }
  },
};

function isAdmitted({ chain }: History, watch: Watch, parent: Block, state: Trie): boolean {
  const body = [{ hash: watch.hash, bytes: unhex(watch.transaction!) }];
  const place = { parent, parentHash: parent.hash, number: parent.number + 1 };
  const child = { ...parent, ...place, body, events: undefined, draw: undefined };
  const result = model(child, state, chain.root.hash);
  return result.kind !== "invalid" || !result.inadmissible;
}

class Fates {
  private readonly everyones: Finality[];
  private readonly chances = new Map<string, Block[]>();

  constructor(private readonly history: History) {
    this.everyones = advances(history.finalities);
  }

  outlivedPowerCut({ node, t, hash }: Watch): boolean {
    const { exit, exitCause } = this.history.timeline.at(node, t)!;
    return exitCause === "power" && (this.history.finalIn.get(hash)!.seen ?? 0) > exit;
  }

  mayDrop({ node, sent, t }: Watch): boolean {
    const { history } = this;
    // Notices come late, so this counts from the node's last word to anyone's next.
    const heardBy = t + history.manifest.deadlines.finality_millis;
    const blocks =
      (lastBefore(this.everyones, heardBy)?.number ?? 0) -
      Math.max(0, history.finalizedBefore(node, sent).highest);
    return blocks >= REFUSED_BLOCKS || this.hasDiverged(node, heardBy);
  }

  /**
   * If it missed enough chances before its fate was decided: the parent of the last of them, and the
   * block of a grace earlier. It was lost if it could have run on both.
   */
  whereItWasDue({ node, sent, hash }: Watch): Block[] | undefined {
    const { finalChain } = this.history;
    const spending = spendingIn(this.history);
    const signed = spending.of(hash);
    if (!signed) return undefined;
    const wait = this.graceOf(signed);
    const key = `${node} after ${wait}`;
    if (!this.chances.has(key)) this.chances.set(key, this.chancesOf(node, wait));
    const missed = this.chances
      .get(key)!
      .filter(
        ({ number, seen }) => seen! > sent + wait && number < (spending.decidedAt(signed) ?? 0),
      );
    if (missed.length < CHANCES) return undefined;
    const last = missed.at(-1)!;
    const earlier = finalChain.findLast(
      ({ number, seen }) => number < last.number && (seen ?? Infinity) < last.seen! - wait,
    );
    return [earlier ?? finalChain[0], last.parent!];
  }

  /**
   * How long a node that is well may take to offer it: a deadline, but at most a quarter of its era.
   * A longer wait would leave too few chances, and a loss would pass for an expiry.
   */
  private graceOf({ era }: Signed): number {
    const { manifest, chain } = this.history;
    const slots = era ? Math.max(era.period, USUAL_ERA) / 4 : Infinity;
    return Math.min(manifest.deadlines.finality_millis, slots * chain.genesis.slotMillis);
  }

  /** The finalized blocks with room that were made after this node had been well for that long. */
  private chancesOf(node: string, wait: number): Block[] {
    const { finalities, chain, timeline } = this.history;
    const own = finalities.filter((one) => one.node === node && one.isCurrent);
    const byIncarnation = groupBy(own, ({ t }) => timeline.at(node, t));
    return [...byIncarnation.values()].flatMap((notices) =>
      advances(notices).flatMap(({ hash, t }) => {
        const block = chain.get(hash);
        const from = (block?.seen ?? -Infinity) - wait;
        const wasWell =
          from >= notices[0].t &&
          timeline.isUndisturbed(node, from, t) &&
          !timeline.sides(node, from, t);
        return block && wasWell && this.hasRoom(block) ? [block] : [];
      }),
    );
  }

  /** Under half of each limit, so that no order of taking transactions explains a miss. */
  private hasRoom(block: Block): boolean {
    const { maxTransactions, maxBodyBytes, blockFuel } = this.history.chain.genesis;
    const { notes } = this.history.verdicts.get(block)!;
    if (!notes) return false;
    const bytes = block.body!.reduce((sum, one) => sum + one.bytes.length, 0);
    const shares = [block.body!.length / maxTransactions, bytes / maxBodyBytes];
    return Math.max(...shares, notes.fuel / blockFuel) < 1 / 2;
  }

  private hasDiverged(node: string, by: number): boolean {
    const isInvalid = (block: Block) => this.history.verdicts.get(block)!.kind === "invalid";
    return (
      this.history.statuses.some(
        (one) => one.node === node && one.status.divergence && one.t < by,
      ) || this.history.justified().some(({ target, t }) => t < by && isInvalid(target))
    );
  }
}
