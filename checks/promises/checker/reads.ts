// Every answer to a question, and every notice: P7, P8, P17 to P19, P24 to P33, P44 and P63.

import type { Hex } from "../../history/scale.js";
import { Code } from "../common/answers.js";
import { getOrAdd } from "../common/maps.js";
import { Call } from "../common/program.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import { NextNonces, UNSEEN_MILLIS } from "./nonces.js";
import { RECEIPT_METHODS, Receipts } from "./receipts.js";
import { RightAnswers } from "./right-answers.js";
import type { Rivals } from "./rivals.js";

/** Where each method has its block parameter. */
const BLOCK_PARAMETER: Record<string, number> = {
  chain_getHeader: 0,
  chain_getBlock: 0,
  state_getStorage: 1,
  state_queryStorageAt: 1,
  state_getReadProof: 1,
  state_getKeysPaged: 3,
  state_getRuntimeVersion: 0,
  state_getMetadata: 0,
  tessera_justification: 0,
};
const OTHER_HEAD_READS = ["chain_getBlockHash", "chain_newHead", "state_runtimeVersion"];
/** A node that is behind answers these with 4005, in place of null (spec R3.3). */
const SAYS_NOT_YET = ["chain_getBlockHash", "tessera_justification"];
const ALWAYS_ANSWERED = /^(system_(?!account)|rpc_methods|tessera_status|tessera_signingHistory)/;
/** How far below its finalized block a node must still answer (spec N11, F11). */
const KEPT = { blocks: 4095, states: 255, changes: 90 };
/** A node may be this far ahead of what it has told the recorder. */
const UNTOLD_MILLIS = 3000;
const DEEP_REORG_BLOCKS = 50;
const UNKNOWN_FORK = "reads of a fork that the model cannot follow";

/** A line, with what was known of its node when it was asked. */
interface Read {
  line: Line;
  /** The hash that it names, and that block. */
  hash?: Hex;
  block?: Block;
  number?: number;
  /** The highest number that the node had called final. */
  least: number;
  /** Whether the node had finalized the block that it names. */
  wasFinal: boolean;
  isUp: boolean;
  /** The block that the node joined at, below which it has nothing. */
  joinedAt: number;
  /** The promises that a wrong answer would break besides its own. */
  alsoAtStake: number[];
  show(): string;
}

/** An answer of `tessera_nonceFate`, or one of the errors that only it has (spec R1.2). */
function isFate({ method, error }: Line): boolean {
  const isItsOwn = !error || error.code === Code.Pruned || error.code === Code.Behind;
  return method === "tessera_nonceFate" && isItsOwn;
}

export class Reads {
  private readonly right: RightAnswers;
  private readonly nonces: NextNonces;
  private readonly receipts: Receipts;
  private readonly answers = new Map<string, string>();
  private readonly justifiedAt = new Map<string, number>();
  private readonly lastOfFeed = new Map<string, Block>();
  private readonly pairsOfFeed = new Map<string, Map<Hex, Hex | null>>();
  private readonly deepReorgAt = new Map<string, number>();

  constructor(
    private readonly evidence: Evidence,
    private readonly rivals: Rivals,
  ) {
    this.right = new RightAnswers(evidence.blocks, new Set(evidence.runs.setup.modelled));
    this.nonces = new NextNonces(evidence);
    this.receipts = new Receipts(evidence, rivals);
  }

  check(): void {
    for (const line of this.evidence.runs.lines) {
      if (line.type !== "ask" && line.type !== "notice") continue;
      const read = this.readOf(line);
      this.evidence.noteIfEarly(line, `${line.method}${namesABlock(read) ? "(block)" : ""}`);
      if (isFate(line)) this.rivals.checkFate(line, read.show);
      else if (RECEIPT_METHODS.includes(line.method))
        this.receipts.check(line, read.joinedAt, read.show);
      else if (!line.error) this.checkAnswer(read);
      else if (line.error.code !== Code.NoAnswer) this.checkError(read);
    }
  }

  private readOf(line: Line): Read {
    const { runs, blocks, finality } = this.evidence;
    const { method, params } = line;
    const hash = params?.[BLOCK_PARAMETER[method]];
    const block = blocks.get(hash);
    const isByNumber = method === "chain_getBlockHash";
    const number = isByNumber ? params[0] : block?.number;
    const least = finality.heightOf(line.node, line.sent);
    const wasFinal = number <= least && (isByNumber || finality.isFinal(block));
    const isUp = finality.caughtUpAt(runs.of(line)) < line.sent;
    const joinedAt = this.joinedAt(line);

    const alsoAtStake = [];
    if (runs.of(line).lost.length > 0 && !isUp) alsoAtStake.push(18);
    if (line.time > (this.deepReorgAt.get(line.node) ?? Infinity)) alsoAtStake.push(8);
    if (/RuntimeVersion/i.test(method)) alsoAtStake.push(7);
    if (method === "state_getReadProof") alsoAtStake.push(30);
    if (joinedAt > 0) alsoAtStake.push(44);
    const show = () =>
      `${method} ${JSON.stringify(params ?? "")} gave ${JSON.stringify(line.error ?? line.result)}` +
      `; its F was #${least}${block ? `, and the block is #${number}` : ""}`;
    return { line, hash, block, number, least, wasFinal, isUp, joinedAt, alsoAtStake, show };
  }

  /** A node that has joined lacks what came before, until it loses its chain and fetches all of it. */
  private joinedAt({ node, time }: Line): number {
    const { runs } = this.evidence;
    const join = runs.linesOf("joined").findLast((it) => it.node === node && it.time < time);
    if (!join) return -1;
    const hasResynced = runs.all
      .filter((run) => run.node === node && run.time > join.time && run.time < time)
      .filter(({ lostNow }) => !lostNow.includes("joined"))
      .some(({ lostNow }) => lostNow.includes("empty-chain") || lostNow.includes("empty-data"));
    return hasResynced ? -1 : join.number;
  }

  private hold(promises: number | number[], isKept: boolean, kind: string, read: Read): void {
    this.evidence.verdicts.hold(promises, isKept, kind, read.line, read.show);
  }

  /** A node with the planted bug may author the batch that shows it, and takes that fork for valid. */
  private canJudge(block: Block, line: Line): boolean {
    const { runs, blocks, finality } = this.evidence;
    if (!block.state) return false;
    if (!runs.of(line).plant) return true;
    for (let it = block; !finality.isFinal(it); it = blocks.get(it.parent)!) {
      if (it.body!.some(({ call }) => call === Call.Batch)) return false;
    }
    return true;
  }

  /** P17 is at stake too if an earlier run of the node had finalized the block. */
  private survivalOf({ line, number, wasFinal }: Read): number[] {
    const { runs, finality } = this.evidence;
    return wasFinal && number! <= finality.heightOf(line.node, runs.of(line).time) ? [17] : [];
  }

  private checkError(read: Read): void {
    const { runs, finality } = this.evidence;
    const { line, block, number, wasFinal, joinedAt } = read;
    const { code } = line.error;
    const isAboutABlock = code === Code.Pruned || code === Code.UnknownBlock;
    const mayBeYetToCome =
      SAYS_NOT_YET.includes(line.method) &&
      namesABlock(read) &&
      !wasFinal &&
      !(line.method === "chain_getBlockHash" && number! <= this.evidence.lowestHead(line)) &&
      this.nonces.mayBeBehind(line);
    const isAllowed =
      code === Code.CatchingUp ||
      (isAboutABlock && namesABlock(read)) ||
      (code === Code.Behind && (mayBeYetToCome || this.nonces.mayBeContested(line)));
    this.hold(28, isAllowed && !ALWAYS_ANSWERED.test(line.method), "wrong-error", read);

    if (code === Code.CatchingUp) {
      this.hold(19, !read.isUp, "catching-up-again", read);
      const isIntact =
        runs.of(line).lost.length === 0 && finality.caughtUpAt(runs.before(line)) < Infinity;
      if (wasFinal && number! >= joinedAt && isIntact) {
        this.hold(17, false, "forgot-a-finalized-block", read);
      }
    } else if (code === Code.UnknownBlock) {
      this.hold([27, ...read.alsoAtStake], !wasFinal, "denied-a-finalized-block", read);
    } else if (code === Code.Pruned && wasFinal && block && block.number > joinedAt) {
      this.hold(29, this.mayBePruned(block, line), "pruned-too-soon", read);
    }
  }

  private mayBePruned({ number, set }: Block, { node, time, method }: Line): boolean {
    const depth = this.evidence.finality.heightOf(node, time + UNTOLD_MILLIS) - number;
    if (method === "tessera_justification") return !set || depth > KEPT.changes;
    return depth > (method.startsWith("chain") ? KEPT.blocks : KEPT.states);
  }

  private checkAnswer(read: Read): void {
    const { line, hash, wasFinal } = read;
    const { method } = line;
    this.hold(28, true, "wrong-error", read);
    if (method === "system_accountNextIndex") this.nonces.check(line, read.alsoAtStake, read.show);
    else if (method === "tessera_justification") this.checkJustificationIsKept(read);
    else if (method === "chain_getBlockHash" && wasFinal) this.checkFinalizedHash(read);
    else if (hash) this.checkReadOfBlock(read);
    else if (method === "chain_finalizedHead") this.checkFinalizedFeed(line);
    else if (method === "state_storage") this.checkStorageNotice(read);
    else if (method in BLOCK_PARAMETER || OTHER_HEAD_READS.includes(method))
      this.checkHeadRead(read);
  }

  private checkJustificationIsKept(read: Read): void {
    const { line, hash, block, wasFinal } = read;
    const name = `${line.node} ${hash}`;
    if (line.result) {
      this.justifiedAt.set(name, line.time);
    } else if ((this.justifiedAt.get(name) ?? Infinity) < line.sent) {
      this.hold(27, false, "null-for-a-justification-it-gave", read);
    } else if (wasFinal && block!.set && block!.number > 0) {
      this.hold(29, false, "no-justification-for-a-change-of-set", read);
    }
  }

  private checkFinalizedHash(read: Read): void {
    const isRight = read.line.result === this.evidence.finality.chain[read.number!]?.hash;
    const promises = [24, 27, ...read.alsoAtStake, ...this.survivalOf(read)];
    this.hold(promises, isRight, "wrong-finalized-hash", read);
  }

  private checkReadOfBlock(read: Read): void {
    const { runs, finality, verdicts } = this.evidence;
    const { line, hash, block, wasFinal, alsoAtStake } = read;
    if (line.result === null && line.method.startsWith("chain")) {
      return this.hold([27, ...alsoAtStake], !wasFinal, "denied-a-finalized-block", read);
    }
    if (!block)
      return this.hold(26, !runs.setup.unknown.includes(hash), "answered-for-no-block", read);

    const isFinal = finality.isFinal(block);
    const promises = [isFinal ? 25 : 26, ...alsoAtStake, ...this.survivalOf(read)];
    if (this.canJudge(block, line))
      this.hold(promises, this.right.gives(block, line), "wrong-read", read);
    else verdicts.note(UNKNOWN_FORK);
    if (wasFinal) this.hold(29, true, "pruned-too-soon", read);

    const question = `${line.method}${JSON.stringify(line.params)}`;
    const answer = canonicalAnswer(line);
    if (isFinal && this.answers.has(question)) {
      this.hold([24, 4], this.answers.get(question) === answer, "finalized-read-changed", read);
    } else {
      this.answers.set(question, answer);
    }
  }

  private checkFinalizedFeed(line: Line): void {
    const { blocks, verdicts } = this.evidence;
    const [last, block] = [this.lastOfFeed.get(line.feed), blocks.shownIn(line)!];
    this.lastOfFeed.set(line.feed, block);
    if (!last) return;
    const detail = () => `#${last.number}, then #${block.number}`;
    verdicts.hold(31, block.parent === last.hash, "gap-in-the-finalized-feed", line, detail);
  }

  private checkStorageNotice(read: Read): void {
    const { feed, result } = read.line;
    const pairs = getOrAdd(this.pairsOfFeed, feed, () => new Map());
    for (const [key, value] of result.changes) pairs.set(key, value);
    const head = this.evidence.blocks.get(result.block);
    if (!head || !this.canJudge(head, read.line)) return;
    const isRight = this.right.hasPairs(head, [...pairs]) && head.number >= read.least;
    this.hold([32, ...read.alsoAtStake], isRight, "wrong-storage-notice", read);
  }

  private checkHeadRead(read: Read): void {
    const { blocks, verdicts } = this.evidence;
    const { line, least } = read;
    const isNotice = line.type === "notice";
    const promises = [isNotice ? 32 : 26, ...read.alsoAtStake];
    const head = blocks.shownIn(line) ?? blocks.get(line.result?.at ?? line.result?.[0]?.block);
    if (line.method === "chain_newHead") this.noteDeepReorg(line, head!);
    if (head) {
      const isRight =
        head.number >= least &&
        (isNotice || this.mayDescendFrom(least, head)) &&
        (!this.canJudge(head, line) || this.right.gives(head, line));
      return this.hold(promises, isRight, "wrong-or-old-head-read", read);
    }
    let hasUnknownFork = false;
    for (const block of this.possibleHeads(read)) {
      if (!this.canJudge(block, line)) hasUnknownFork = true;
      else if (this.right.gives(block, line)) return this.hold(promises, true, "right", read);
    }
    if (hasUnknownFork) verdicts.note(UNKNOWN_FORK);
    else this.hold(promises, false, "wrong-or-old-head-read", read);
  }

  private mayDescendFrom(finalized: number, block: Block): boolean {
    const ancestor = this.evidence.blocks.ancestor(block, finalized);
    return !ancestor || ancestor === this.evidence.finality.chain[finalized];
  }

  /** The blocks from the node's finalized one up that existed by then. */
  private *possibleHeads({ line, least }: Read): Iterable<Block> {
    const { byNumber } = this.evidence.blocks;
    const existed = ({ seen }: Block) => seen < line.time + UNSEEN_MILLIS;
    for (let number = least; byNumber[number]?.some(existed); number++) {
      yield* byNumber[number].filter((block) => this.mayDescendFrom(least, block));
    }
  }

  private noteDeepReorg({ feed, node, time }: Line, head: Block): void {
    const { blocks, verdicts } = this.evidence;
    const last = this.lastOfFeed.get(feed);
    this.lastOfFeed.set(feed, head);
    let common = last;
    while (common && (blocks.ancestor(head, common.number) ?? common) !== common) {
      common = blocks.get(common.parent);
    }
    if (!common || last!.number - common.number < DEEP_REORG_BLOCKS) return;
    this.deepReorgAt.set(node, time);
    verdicts.note(`reorgs of ${DEEP_REORG_BLOCKS} or more, on ${node}`);
  }
}

function namesABlock({ hash, number }: Read): boolean {
  return !!hash || number !== undefined;
}

/** Clients may order an object's fields as they like, and may prove one value with other entries. */
function canonicalAnswer({ method, result }: Line): string {
  const sortFields = (_: string, value: any) =>
    value?.constructor === Object ? Object.entries(value).sort() : value;
  return JSON.stringify(method === "state_getReadProof" ? result.at : result, sortFields);
}
