// Promise 31: a transaction that a node accepted is finalized, or let go for a reason that spec R5 allows.

import type { Block } from "../chain.js";
import { advances, entryOf, groupBy, lastBefore, remembering } from "../collections.js";
import type { Check, OpenBug } from "../findings.js";
import type { Finality, History } from "../history.js";
import { model } from "../ledger/model.js";
import { State } from "../ledger/state.js";
import type { Signed } from "../ledger/transactions.js";
import type { Trie } from "../ledger/trie.js";
import { Code, type LineTypes } from "../record.js";
import { unhex } from "../scale.js";
import { bugOfLostCopies } from "./recall.js";
import { canReplace, spendingIn } from "./spending.js";

/** A node knows what used the nonces of so many U of finalized blocks (spec R1.2). */
const NAMED_UNITS = 256;
/** A transaction is lost once this many blocks could have held it, and did not. */
const CHANCES = 3;
/** The stock libraries' era. A shorter one is its sender's risk. */
const USUAL_ERA = 64;
/** A node's head may be this far above what the record and the clock suggest. */
const UNSEEN_BLOCKS = 8;

type Watch = LineTypes["watch"];
/** It is guilty if the program admits the transaction on each of these blocks. */
type Suspect = {
  watch: Watch;
  parents: Block[];
  charge: string;
  isQueued?: boolean;
  bug?: OpenBug;
};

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
          fates.mayHaveDropped(watch),
          () => `${claim(watch)}, and dropped it by ${watch.t}`,
        );
      } else if (history.finalIn.has(watch.hash)) {
        findings.evidence++;
        if (fates.outlivedPowerCut(watch)) findings.count("first in a block after a power cut");
      } else if (!watch.transaction) {
        findings.violation(`${claim(watch)}, which is not final, and the record lacks its bytes`);
      } else if (fates.wasReplaced(watch)) {
        findings.count("replaced");
      } else {
        const suspect = fates.suspect(watch);
        if (suspect) suspects.push(suspect);
        else if (fates.isUnaccountedFor(watch))
          findings.violation(
            `${claim(watch)}, which is not final, and it was not asked whether it keeps it, or did not say`,
          );
        else findings.count(fates.excuseFor(watch));
      }
    }

    const states = history.statesAt(new Set(suspects.flatMap(({ parents }) => parents)));
    for (const suspect of suspects) {
      const { watch, parents, charge, bug } = suspect;
      if (parents.every((parent) => isAdmitted(history, suspect, parent, states.get(parent)!))) {
        findings.expect(
          false,
          () => `${claim(watch)}, and ${charge}`,
          () => bug,
        );
      } else {
        findings.count("refused by the program");
      }
    }
  },
};

function isAdmitted(history: History, suspect: Suspect, parent: Block, trie: Trie): boolean {
  const { chain } = history;
  const { watch, isQueued } = suspect;
  const state = new State(trie, parent.number, chain.root.hash);
  const signed = isQueued ? spendingIn(history).of(watch.hash) : undefined;
  const account = signed && state.account(signed.sender);
  // Its sender's earlier ones may be waiting still.
  if (account) state.save({ ...account, nonce: signed.nonce });

  const body = [{ hash: watch.hash, bytes: unhex(watch.transaction!) }];
  const place = { parent, parentHash: parent.hash, number: parent.number + 1 };
  const child = { ...parent, ...place, body, events: undefined, draw: undefined };
  const result = model(child, state.trie, chain.root.hash);
  return result.kind !== "invalid" || !result.inadmissible;
}

class Fates {
  private readonly everyones: Finality[];
  private readonly highest: Block;
  private readonly nonces: Map<string, LineTypes["nonce"][]>;
  private readonly chances = new Map<string, Block[]>();
  private readonly notices: Map<string, Finality[]>;
  /** The nodes and senders for which a nonce was held back at the end, which check 27 judges. */
  private readonly heldBack: Set<string>;
  private readonly whileWell = new Map<string, Set<Block>>();
  private readonly roomy = remembering((block: Block) => this.hasRoom(block));
  private readonly flooded = remembering((block: Block) => this.isFlooded(block));

  constructor(private readonly history: History) {
    this.everyones = advances(history.finalities);
    this.notices = groupBy(
      history.finalities.filter(({ isCurrent }) => isCurrent),
      ({ node }) => node,
    );
    const last = history.lines.error.filter(
      ({ code, t }) => code === Code.Behind && t > history.timeline.end,
    );
    this.heldBack = new Set(last.map(({ node, params }) => node + params?.[0]));
    this.highest = [...history.chain.blocks.values()].reduce((a, b) =>
      b.number > a.number ? b : a,
    );
    this.nonces = groupBy(
      history.honest(history.lines.nonce),
      ({ node, account }) => node + account,
    );
  }

  outlivedPowerCut({ node, t, hash }: Watch): boolean {
    const { exit, exitCause } = this.history.timeline.at(node, t)!;
    return exitCause === "power" && (this.history.finalIn.get(hash)!.seen ?? 0) > exit;
  }

  /** Its node has diverged, or came to its used nonce too late to tell what had used it (spec R2.1). */
  mayHaveDropped({ node, hash, t }: Watch): boolean {
    const spending = spendingIn(this.history);
    const signed = spending.of(hash);
    const use = signed && spending.useOf(signed);
    // Notices come late, so this counts up to anyone's next word.
    const heardBy = t + this.history.manifest.deadlines.finality_millis;
    const depth =
      (lastBefore(this.everyones, heardBy)?.number ?? 0) - (use?.block.number ?? Infinity);
    return depth >= this.history.chain.blocksIn(NAMED_UNITS) || this.hasDiverged(node, heardBy);
  }

  /** It lost, and its sender had signed a rival with enough of a tip. Any other must be offered to the end. */
  wasReplaced({ hash, updates }: Watch): boolean {
    const spending = spendingIn(this.history);
    const signed = spending.of(hash);
    if (!signed || !updates.some((one) => typeof one !== "string" && one.usurped)) return false;
    const rivals = [...spending.watchesOfNonce(signed), ...[spending.useOf(signed) ?? []].flat()];
    return rivals.some((rival) => canReplace(spending.of(rival.hash)!, signed));
  }

  /** What shows that one which is not final was lost, or should have been refused. */
  suspect(watch: Watch): Suspect | undefined {
    const signed = spendingIn(this.history).of(watch.hash);
    if (!signed) return undefined;
    const bug = bugOfLostCopies(this.history, watch.node, watch.sent, Infinity);
    const forgotten = this.whereItWasForgotten(watch);
    if (forgotten) return { watch, parents: [forgotten], charge: "forgot it", isQueued: true, bug };

    const missed = this.missedBy(watch, signed);
    const roomy = missed.filter(this.roomy);
    if (roomy.length >= CHANCES) {
      return { watch, parents: this.dueOn(roomy, signed), charge: "lost it", bug };
    }
    if (!this.hasExpired(signed) || missed.length < Math.max(signed.era!.period, USUAL_ERA) / 2)
      return undefined;
    // A node refuses what it cannot get finalized (spec R5.1), but it cannot refuse another node's flood.
    const isFlood = missed.filter(this.flooded).length > missed.length / 2;
    const charge = "let it expire behind full blocks";
    return {
      watch,
      parents: this.dueOn(missed, signed),
      charge,
      bug: isFlood ? "transfer-flood" : bug,
    };
  }

  /** It has waited behind full blocks, and its node was well at the end, but gave no nonce for its sender. */
  isUnaccountedFor(watch: Watch): boolean {
    const { timeline, manifest } = this.history;
    const signed = spendingIn(this.history).of(watch.hash);
    return (
      signed !== undefined &&
      !this.lastAnswerOn(watch) &&
      !this.heldBack.has(watch.node + signed.sender) &&
      !this.isDecidedBy(signed, timeline.end) &&
      this.missedBy(watch, signed).length >= CHANCES &&
      timeline.isWell(watch.node, timeline.end - manifest.deadlines.catch_up_millis, timeline.end)
    );
  }

  /**
   * If its node later gave out its very nonce (spec R1.1): what that node had finalized by then. This
   * needs no block with room, and no deadline, so it tells a loss from a backlog.
   */
  private whereItWasForgotten(watch: Watch): Block | undefined {
    const answer = this.lastAnswerOn(watch);
    const signed = spendingIn(this.history).of(watch.hash);
    if (!answer || answer.next !== signed?.nonce || this.isDecidedBy(signed, answer.t))
      return undefined;
    const heardBy = answer.t + this.history.manifest.deadlines.finality_millis;
    return this.hasDiverged(watch.node, heardBy)
      ? undefined
      : this.finalizedBy(watch.node, answer.sent);
  }

  /** For one that is not final, and that nothing shows to be lost. */
  excuseFor(watch: Watch): string {
    const signed = spendingIn(this.history).of(watch.hash);
    const answer = this.lastAnswerOn(watch);
    if (!signed || spendingIn(this.history).useOf(signed)) return "outrun by a rival";
    if (this.isDecidedBy(signed, answer?.t ?? 0)) {
      return (signed.era?.period ?? USUAL_ERA) < USUAL_ERA
        ? "expired, with a short era"
        : "expired in an outage, or as the run ended";
    }
    if (!answer) return "unfinished, and its node did not say whether it keeps it";
    return answer.next > signed.nonce ? "unfinished, and still kept" : "unfinished, behind a gap";
  }

  /** Its chances, from a grace after its sending until its fate was decided. */
  private missedBy({ node, sent }: Watch, signed: Signed): Block[] {
    const wait = this.graceOf(signed);
    const decidedAt = spendingIn(this.history).decidedAt(signed) ?? 0;
    return entryOf(this.chances, `${node} after ${wait}`, () => this.chancesOf(node, wait)).filter(
      ({ number, seen }) => seen! > sent + wait && number < decidedAt,
    );
  }

  /** The parent of the last of these, and the block of a grace earlier. It was due if it could run on both. */
  private dueOn(missed: Block[], signed: Signed): Block[] {
    const { finalChain } = this.history;
    const last = missed.at(-1)!;
    const before = last.seen! - this.graceOf(signed);
    const earlier = finalChain.findLast(
      ({ number, seen }) => number < last.number && (seen ?? Infinity) < before,
    );
    return [earlier ?? finalChain[0], last.parent!];
  }

  private hasExpired(signed: Signed): boolean {
    const spending = spendingIn(this.history);
    const lastBlock = spending.lastBlockOf(signed) ?? Infinity;
    return lastBlock < this.history.finalChain.length && spending.decidedAt(signed) === lastBlock;
  }

  /** Its node's last word on its sender's next nonce, if that was asked for after the watch. */
  private lastAnswerOn({ node, t, hash }: Watch): LineTypes["nonce"] | undefined {
    const sender = spendingIn(this.history).of(hash)?.sender;
    return this.nonces.get(node + sender)?.findLast(({ sent }) => sent >= t);
  }

  /** Whether a rival has won, or it may have expired at some node's head by then. */
  private isDecidedBy(signed: Signed, t: number): boolean {
    const { number, seen = t } = this.highest;
    const slots = Math.max(0, t - seen) / this.history.chain.genesis.slotMillis;
    return (spendingIn(this.history).decidedAt(signed) ?? 0) <= number + slots + UNSEEN_BLOCKS;
  }

  private finalizedBy(node: string, t: number): Block {
    const { finalChain } = this.history;
    const { highest } = this.history.finalizedBefore(node, t);
    return finalChain[Math.min(Math.max(0, highest), finalChain.length - 1)];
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

  /**
   * The finalized blocks that were made after this node had been well for that long. Or else after
   * all the others had, since one of those keeps a copy (spec R5.3).
   */
  private chancesOf(node: string, wait: number): Block[] {
    const { finalChain, manifest, timeline } = this.history;
    const own = this.wellFor(node, wait);
    const others = manifest.nodes.filter(
      ({ name }) => name !== node && timeline.incarnationsOf(name).length > 0,
    );
    const theirs = others.map(({ name }) => this.wellFor(name, wait));
    return finalChain.filter(
      (block) => own.has(block) || (theirs.length > 0 && theirs.every((well) => well.has(block))),
    );
  }

  private wellFor(node: string, wait: number): Set<Block> {
    const { chain, timeline } = this.history;
    return entryOf(this.whileWell, `${node} after ${wait}`, () => {
      const byIncarnation = groupBy(this.notices.get(node) ?? [], ({ t }) => timeline.at(node, t));
      const blocks = [...byIncarnation.values()].flatMap((notices) =>
        advances(notices).flatMap(({ hash, t }) => {
          const block = chain.get(hash);
          const from = (block?.seen ?? -Infinity) - wait;
          return block && from >= notices[0].t && timeline.isWell(node, from, t) ? [block] : [];
        }),
      );
      return new Set(blocks);
    });
  }

  /** Most of it was sent by no recorded client. */
  private isFlooded({ body = [] }: Block): boolean {
    const strange = body.filter(({ hash }) => this.history.chain.firstSent(hash) === undefined);
    return strange.length > body.length / 2;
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
