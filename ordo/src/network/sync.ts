/**
 * Fetching what the node lacks (N6, N10). Each pass lists the needs afresh from the tree, the held
 * votes and the peers' Status, so nothing is lost when an answer is. Only who was asked, and when,
 * is remembered.
 */

import { overBudget } from "../budget.js";
import type { Hash, Header } from "../codec/block.js";
import { byteLength } from "../codec/scale.js";
import type { Justification } from "../codec/votes.js";
import type { TreeBlock } from "../consensus/tree.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import { sample } from "./addresses.js";
import { MAX_BLOCKS } from "./messages.js";
import type { Peer } from "./peer.js";

/** How far headers, and then bodies, may run ahead of execution. */
const HEADERS_AHEAD = 1024;
const BODIES_AHEAD = 128;
const BODIES_PER_REQUEST = 16;
const MAX_REQUESTS_PER_PASS = 16;
/** Of each peer, within the peers' budget of memory. More are asked for at each change of set. */
const KEPT_JUSTIFICATIONS = 8;
/** Past this many waiting and dead headers, those that nobody names any more are dropped. */
const SPARE_HEADERS = 64;
const UNPLACED_BYTES = 2 ** 25;

interface Need {
  key: string;
  /** Peers that probably have it are asked first. */
  isLikely(peer: Peer): boolean;
  /** Resolves to whether the answer held anything. */
  ask(peer: Peer, dueMillis: number): Promise<boolean>;
  /** Before the first request: what is about to arrive by gossip need not be fetched. */
  graceMillis?: number;
  /** After the first request, before the next. It doubles with each timeout. */
  patienceMillis?: number;
  isOnItsWay?: boolean;
}

/** It is vouched for if a vote, a heartbeat or a justification names it. */
type Named = { hash: Hash; number: number; isVouched: boolean };

interface Attempt {
  dueMillis: number;
  timeouts: number;
  asked: Set<Peer>;
}

export class Sync {
  private attempts = new Map<string, Attempt>();
  /** Until when each body is expected from a request already made. */
  private readonly expected = new Map<Hash, number>();
  /** The best of the head and the blocks that are not yet executed. */
  private tip: TreeBlock;

  constructor(
    private readonly node: Node,
    private readonly peers: Set<Peer>,
  ) {
    this.tip = node.tree.head;
  }

  private get patienceMillis(): number {
    return Math.max(2 * this.node.consensus.slots.T, 250);
  }

  /** Nearer blocks are fetched backwards by hash, and further ones forwards by number. */
  isWithinReach(number: number): boolean {
    return number <= this.tip.header.number + MAX_BLOCKS;
  }

  /** These bodies have been asked for, and are not again until then. */
  expect(hashes: Hash[], dueMillis = attentiveMillis() + this.patienceMillis): void {
    for (const hash of hashes) this.expected.set(hash, dueMillis);
  }

  pass(): void {
    const { tree, consensus } = this.node;
    if (consensus.diverged) return;
    this.tip = tree.best([tree.head, ...tree.unexecuted], () => true)!;
    for (const peer of this.peers) this.applyJustifications(peer);

    const now = attentiveMillis();
    for (const [hash, dueMillis] of this.expected) if (dueMillis <= now) this.expected.delete(hash);
    const earlier = this.attempts;
    let requests = 0;
    this.attempts = new Map();
    for (const need of this.needs()) {
      const fresh = {
        dueMillis: now + (need.graceMillis ?? 0),
        timeouts: 0,
        asked: new Set<Peer>(),
      };
      const attempt = this.attempts.get(need.key) ?? earlier.get(need.key) ?? fresh;
      this.attempts.set(need.key, attempt);
      if (need.isOnItsWay || attempt.dueMillis > now) continue;
      if (requests++ < MAX_REQUESTS_PER_PASS) void this.attempt(need, attempt);
    }
  }

  private async attempt(need: Need, attempt: Attempt): Promise<void> {
    const unasked = [...this.peers].filter((peer) => !peer.isBusy && !attempt.asked.has(peer));
    const likely = unasked.filter(need.isLikely);
    const [peer] = sample(likely.length > 0 ? likely : unasked, 1);
    const patience = need.patienceMillis ?? this.patienceMillis;
    const waitMillis = this.node.consensus.slots.backOff(patience, peer ? attempt.timeouts++ : 0);
    const dueMillis = attentiveMillis() + waitMillis;
    attempt.dueMillis = dueMillis;
    if (!peer) return attempt.asked.clear();
    attempt.asked.add(peer);
    const wasUseful = await need.ask(peer, dueMillis);
    if (attempt.dueMillis === dueMillis) {
      attempt.timeouts--;
      if (!wasUseful && likely.length > 1) attempt.dueMillis = 0;
    }
    this.node.wake();
  }

  private *needs(): Generator<Need> {
    yield* this.justificationNeed();
    yield* this.bodyNeeds();
    yield* this.forwardNeed();
    const { tree, consensus } = this.node;
    const paths = [...this.named()].map((named) => {
      const headers = [...tree.unplaced(named.hash)];
      return { named, headers, heldBytes: byteLength(headers.map(({ bytes }) => bytes)) };
    });
    if (tree.waiting.size + tree.dead.size > SPARE_HEADERS) {
      for (const greedy of overBudget(paths, UNPLACED_BYTES)) greedy.headers = [];
      tree.shed(new Set(paths.flatMap(({ headers }) => headers.map(({ hash }) => hash))));
    }
    for (const { named, headers } of paths) {
      const lowest = headers.at(-1);
      if (!lowest) yield* this.headerNeed(named, 0, consensus.slots.T / 4);
      else if (tree.waiting.has(lowest.hash)) {
        const parent = { ...named, hash: lowest.parentHash, number: lowest.number - 1 };
        yield* this.headerNeed(parent, headers.length);
      }
    }
  }

  /** Anyone can make up headers, so only these and their ancestors are sought and kept (F10). */
  private named(): Named[] {
    const { rounds, heartbeats, tree } = this.node.consensus;
    const vouched = new Set(heartbeats.all.map(({ head }) => head));
    const blocks: Pick<Header, "hash" | "number">[] = [];
    for (const { targets } of [...rounds.polls.values()].flat()) blocks.push(...targets.values());
    for (const { hash } of blocks) vouched.add(hash);
    for (const { status, lead, justifications } of this.peers) {
      blocks.push({ hash: status.head, number: status.headNumber });
      if (lead && tree.header(lead.hash)) blocks.push(lead);
      for (const { targetHash: hash, targetNumber: number } of justifications) {
        blocks.push({ hash, number });
        vouched.add(hash);
      }
    }
    // One who gives a false number must not hide a block that others name.
    const isSought = ({ number }: { number: number }) =>
      number > tree.finalized.header.number && this.isWithinReach(number);
    const sought = new Map(blocks.filter(isSought).map(({ hash, number }) => [hash, number]));
    return [...sought].map(([hash, number]) => ({ hash, number, isVouched: vouched.has(hash) }));
  }

  private *headerNeed({ hash, number, isVouched }: Named, waiting: number, graceMillis = 0) {
    const { tree } = this.node;
    const depth = number - tree.finalized.header.number;
    if (depth <= 0 || tree.header(hash) || !this.isWithinReach(number)) return;
    const gap = number - this.tip.header.number;
    // The longer the chain that waits, the deeper the fork probably is.
    const count = Math.min(depth, MAX_BLOCKS, Math.max(gap, 1) + waiting);
    yield {
      key: `header/${hash}`,
      graceMillis,
      isLikely: ({ status }) => status.head === hash || status.headNumber > number,
      ask: (peer) => this.getBlocks(peer, hash, count, false, isVouched),
    } satisfies Need;
  }

  private *forwardNeed(): Generator<Need> {
    const { number } = this.tip.header;
    const isLikely = (peer: Peer) => !this.isWithinReach(peer.status.headNumber);
    if (![...this.peers].some(isLikely)) return;
    // Past a rejected block nothing is executed, but a justification may lie ahead (D3).
    const isFarAhead = number > this.node.tree.head.header.number + HEADERS_AHEAD;
    if (isFarAhead && this.tip.firstNotValid?.status !== "rejected") return;
    const ask = (peer: Peer) => this.getBlocks(peer, number + 1, MAX_BLOCKS, false);
    yield { key: `after/${number}`, isLikely, ask };
  }

  /** Runs of blocks without bodies, lowest first. A few go singly, so a slow peer is soon replaced. */
  private *bodyNeeds(): Generator<Need> {
    const { tree } = this.node;
    const longest = tree.unexecuted.size > BODIES_PER_REQUEST ? BODIES_PER_REQUEST : 1;
    const runs = new Map<TreeBlock | undefined, Hash[]>();
    for (const block of tree.unexecuted) {
      const { hash, number } = block.header;
      if (block.status !== "header" || number > tree.head.header.number + BODIES_AHEAD) continue;
      const below = runs.get(block.parent);
      const extended = below && below.length < longest && !this.expected.has(hash);
      if (extended) runs.delete(block.parent);
      runs.set(block, this.expected.has(hash) ? [] : extended ? [...below, hash] : [hash]);
    }
    for (const [block, run] of runs) {
      const { hash, number } = block!.header;
      const ask = async (peer: Peer, dueMillis: number) => {
        this.expect(run, dueMillis);
        const wasUseful = await this.getBlocks(peer, hash, run.length, true);
        for (const one of run) if (this.expected.get(one) === dueMillis) this.expected.delete(one);
        return wasUseful;
      };
      const patienceMillis = this.patienceMillis * Math.min(run.length, 3);
      const isLikely = ({ status, announced }: Peer) =>
        status.head === hash || status.headNumber > number || announced.includes(hash);
      // A body that is on its way keeps its attempt, so that another peer is asked next.
      yield { key: `body/${run[0] ?? hash}`, isLikely, ask, patienceMillis, isOnItsWay: !run[0] };
    }
  }

  private *justificationNeed(): Generator<Need> {
    const { set, slots } = this.node.consensus;
    const isLikely = ({ status: { setId, finalized: hash, finalizedNumber: number } }: Peer) =>
      setId > set.id || !this.node.blocks.isFinal({ hash, number });
    const ahead = [...this.peers].filter(isLikely);
    if (ahead.length === 0) return;
    const hasEnded = ahead.some(({ status }) => status.setId > set.id);
    const ask = async (peer: Peer) => {
      const setId = Math.min(set.id, peer.status.setId);
      const answer = await peer.request({ type: "getJustifications", setId });
      this.keep(peer, answer?.justified ?? []);
      return !!answer?.justified.length && !peer.closedBy;
    };
    const timing = { graceMillis: hasEnded ? 0 : slots.T, patienceMillis: slots.millis };
    yield { key: `justifications/${set.id}/${hasEnded}`, isLikely, ask, ...timing };
  }

  private async getBlocks(
    peer: Peer,
    from: Hash | number,
    count: number,
    bodies: boolean,
    isVouched = false,
  ) {
    const answer = await peer.request({ type: "getBlocks", from, count, bodies });
    const given = answer?.blocks.slice(0, count) ?? [];
    const first = given.at(0)?.header;
    if (first?.hash !== from && first?.number !== from) return false;
    const blocks = typeof from === "number" ? given : given.toReversed();
    // In a chain, at most one header can cost a failed check of its seal.
    const breaks = blocks
      .slice(1)
      .some(({ header }, i) => header.parentHash !== blocks[i].header.hash);
    if (breaks) return false;
    if (typeof from === "number") peer.lead = first;
    const sponsor = { allowance: peer.allowance, isVouched };
    const matched = blocks.every(({ header, body }) => {
      return this.node.blocks.add(header, bodies ? body : null, sponsor) || bodies;
    });
    // Each costs t signature checks, so of those that end no set only the highest is worth having.
    const highest = blocks.findLast(({ justification }) => justification);
    const worthwhile = blocks.filter((one) => one.header.announcement || one === highest);
    this.keep(peer, worthwhile);
    return matched && !(bodies && this.node.blocks.lacks(given[0].header));
  }

  private keep(peer: Peer, items: { justification: Justification | null }[]): void {
    const all = [...peer.justifications, ...items.flatMap((item) => item.justification ?? [])];
    peer.justifications = [...new Map(all.map((one) => [one.targetHash, one])).values()]
      .sort((a, b) => a.targetNumber - b.targetNumber)
      .slice(0, KEPT_JUSTIFICATIONS);
    this.applyJustifications(peer);
  }

  /** F8, for each whose set is current and whose target is live; and D4. */
  private applyJustifications(peer: Peer): void {
    const { blocks, consensus, tree } = this.node;
    peer.justifications = peer.justifications.filter((justification) => {
      const { targetHash: hash, targetNumber: number } = justification;
      if (number <= tree.finalized.header.number || tree.dead.get(hash)?.number === number) {
        if (!blocks.isFinal({ hash, number })) void this.node.takeConflict(justification);
        return false;
      }
      if (!tree.live.get(hash)?.isVotable) return true;
      if (!consensus.takeJustification(justification)) peer.close("it sent a bad justification");
      this.node.wake();
      return false;
    });
  }
}
