/**
 * Fetching what the node lacks (N6, N10). Each pass lists the needs afresh from the tree, the held
 * votes and the peers' Status, so nothing is lost when an answer is. Only who was asked, and when,
 * is remembered.
 */

import { overBudget } from "../budget.js";
import type { Hash, Header } from "../core/codec/block.js";
import { isMalformed } from "../core/codec/malformed.js";
import { byteLength } from "../core/codec/scale.js";
import type { Justification } from "../core/codec/votes.js";
import { isValidJustification } from "../core/consensus/justification.js";
import type { Target } from "../core/consensus/poll.js";
import { giveTurns, noteBacking, noteLosers, wantsBody } from "../core/consensus/rationing.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { REACH_BYTES, upToBytes, type BlockTree } from "../core/consensus/tree.js";
import { numberWorthProving } from "../node/arrears.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import { Climbs, HEADERS_AHEAD } from "./climbs.js";
import { Descents } from "./descents.js";
import { drawGuesses } from "./guesses.js";
import { Inquiry, type Need } from "./inquiry.js";
import { JUSTIFIED_SPAN, MAX_BLOCKS } from "./messages.js";
import type { Peer } from "./peer.js";

/** How far bodies may run ahead of execution. */
const BODIES_AHEAD = 128;
const BODIES_PER_REQUEST = 16;
/** Guesses and second tries leave this many of a peer's requests free. */
const ROOM_FOR_CLAIMS = 8;
/** Of each peer, within the peers' budget of memory. More are asked for at each change of set. */
const KEPT_JUSTIFICATIONS = 8;
/** Past this much of waiting and dead headers, those that nobody names any more are dropped. */
const SPARE_BYTES = 2 ** 14;
const UNPLACED_BYTES = 2 ** 25;

type Place = Pick<Header, "hash" | "number">;

/** A block that is sought, with its ancestors. */
interface Named {
  hash: Hash;
  number: number;
  /** Those that say they have it. */
  peers: Peer[];
  /** The held votes that name it. */
  targets: Target[];
  /** A member has signed for it: in a vote, a heartbeat or a justification. */
  isVouched: boolean;
  /** F10: how much of its chain a vote or a valid justification needs. No budget applies to that. */
  neededBytes: number;
}

interface Path {
  named: Named;
  /** The waiting or dead headers from that block down. */
  headers: Header[];
  heldBytes: number;
  /** It is too large to be followed further. */
  isCut: boolean;
}

function bytesOf(headers: Header[]): number {
  return byteLength(headers.map(({ bytes }) => bytes));
}

function targetOf({ targetHash: hash, targetNumber: number }: Justification): Place {
  return { hash, number };
}

/** The lowest unexecuted blocks of each fork, in whole spans. Parents come first. */
function* soonExecuted({ unexecuted }: BlockTree, span: number): Generator<TreeBlock> {
  const ends = new Map<TreeBlock, number>();
  for (const block of unexecuted) {
    const parent = block.parent!;
    const end = !unexecuted.has(parent)
      ? span * (Math.floor(parent.header.number / span) + 1) + BODIES_AHEAD
      : ends.get(parent);
    if (!end || block.header.number >= end) continue;
    ends.set(block, end);
    yield block;
  }
}

function keepsPace(peer: Peer, inquiry: Inquiry): boolean {
  return !peer.pace.isOverdue && !inquiry.isCoveredFor(peer);
}

export class Sync {
  private inquiries = new Map<string, Inquiry>();
  /** The best of the head and the blocks that are not yet executed. */
  private tip: TreeBlock;
  /** When a third block last could have its turn (F10). */
  private turnTimer = 0;
  private readonly descents: Descents;
  private readonly climbs: Climbs;
  /** In the order in which they are next asked for a justification that they do not claim. */
  private readonly unasked = new Set<Peer>();

  constructor(
    private readonly node: Node,
    private readonly peers: Set<Peer>,
  ) {
    this.tip = node.tree.head;
    this.descents = new Descents(node);
    this.climbs = new Climbs(node.tree, async (peer, from) => {
      const answer = await this.getBlocks(peer, from, MAX_BLOCKS, false);
      return answer?.blocks.map(({ header }) => header) ?? [];
    });
  }

  /** Its last pass found something lacking. */
  get isBusy(): boolean {
    return this.inquiries.size > 0;
  }

  get patienceMillis(): number {
    return Math.max(2 * this.node.consensus.slots.T, 250);
  }

  /** Nearer blocks are fetched backwards by hash, and further ones forwards by number. */
  isNear(number: number): boolean {
    return number <= this.tip.header.number + MAX_BLOCKS;
  }

  /** Whether it is the turn of a peer that has just announced this block. */
  mayAskForBody(hash: Hash, peer: Peer): boolean {
    const { tree, consensus } = this.node;
    const block = tree.live.get(hash);
    if (!block || !wantsBody(consensus, block)) return false;
    const inquiry = this.inquiries.get(`body/${hash}`) ?? new Inquiry(consensus.slots);
    this.inquiries.set(`body/${hash}`, inquiry);
    if (inquiry.awaited === peer) return true;
    return keepsPace(peer, inquiry) && inquiry.next([peer], this.patienceMillis / 2).length > 0;
  }

  /** N10, once in each U: a peer that has diverged has a justification, and claims none. */
  askNextPeer(): void {
    const { clock, diverged } = this.node.consensus;
    const { peers, unasked } = this;
    for (const peer of unasked) if (!peers.has(peer)) unasked.delete(peer);
    for (const peer of peers) unasked.add(peer);
    const next = [...unasked].find(({ room }) => room > ROOM_FOR_CLAIMS);
    if (!next || diverged || !clock.hasStoodFor(STALE_UNITS)) return;
    unasked.delete(next);
    void this.getJustifications(next).then(() => this.node.wake());
  }

  pass(): void {
    const { tree, consensus } = this.node;
    if (consensus.diverged) return;
    for (const peer of this.peers) this.applyJustifications(peer);
    noteBacking(consensus);
    const provers = [...this.peers].filter((peer) => this.provesFinality(peer));
    tree.provenNumber = Math.max(0, ...provers.map((it) => it.justifications[0].targetNumber));
    this.node.blocks.trim();
    this.tip = tree.best([tree.head, ...tree.unexecuted], () => true)!;
    // A little sooner than T, since passes come only now and then.
    if (consensus.clock.timer >= this.turnTimer + 0.75 * consensus.slots.T) {
      this.turnTimer = consensus.clock.timer;
      giveTurns(consensus);
      noteLosers(consensus);
    }

    const earlier = this.inquiries;
    const needs = [...this.needs()];
    this.inquiries = new Map();
    for (const { key, graceMillis = 0 } of needs) {
      const notBeforeMillis = attentiveMillis() + graceMillis;
      this.inquiries.set(key, earlier.get(key) ?? new Inquiry(consensus.slots, notBeforeMillis));
    }
    const guesses = drawGuesses(needs.filter(({ claims }) => !claims));
    // Longest since asked first, so that what never comes cannot take all of a peer's requests.
    const askedMillis = ({ key }: Need) => this.inquiries.get(key)!.askedMillis ?? 0;
    const claimed = needs
      .filter(({ claims }) => claims)
      .sort((a, b) => askedMillis(a) - askedMillis(b));
    for (const need of [...claimed, ...guesses]) this.pursue(need);
  }

  private pursue({ key, claims, ask, isLarge, patienceMillis = this.patienceMillis }: Need): void {
    const inquiry = this.inquiries.get(key)!;
    const reserved = claims && inquiry.askedMillis === undefined ? 0 : ROOM_FOR_CLAIMS;
    const claimants = [...this.peers].filter((peer) => {
      return (
        peer.room > reserved && (!claims || claims(peer)) && (!isLarge || keepsPace(peer, inquiry))
      );
    });
    for (const peer of inquiry.next(claimants, patienceMillis)) {
      void ask(peer).then(() => {
        inquiry.noteAnswer(peer);
        this.node.wake();
      });
    }
  }

  private *needs(): Generator<Need> {
    const { expiry, tree } = this.node.consensus;
    const prover = [...this.peers].find((peer) => this.provesFinality(peer));
    yield* this.descents.needs(prover?.justifications[0]);
    if (expiry.hasExpired && !expiry.knowsWay) return tree.shed(new Set());
    yield* this.justificationNeed();
    yield* this.bodyNeeds();
    yield* this.forwardNeeds();
    for (const path of this.paths()) if (!path.isCut) yield* this.headerNeeds(path);
    yield* this.climbs.needs();
  }

  /** What is held of each named block's chain. All other waiting and dead headers are dropped. */
  private paths(): Path[] {
    const { tree } = this.node;
    const paths = this.named().map((named) => {
      const headers = [...tree.unplaced(named.hash, named.number)];
      // However many they are, strangers together have the share of one.
      const isTrusted = named.isVouched || named.peers.some(({ isVetted }) => isVetted);
      const share = { heldBytes: bytesOf(headers), origin: isTrusted ? undefined : "" };
      return { named, headers, isCut: false, ...share };
    });
    const optional = paths.filter(({ named, heldBytes }) => heldBytes > named.neededBytes);
    const isOnlyVoted = ({ named }: Path) => named.neededBytes > 0 && named.peers.length === 0;
    const claimed = optional.filter((path) => !isOnlyVoted(path));
    for (const path of [...optional.filter(isOnlyVoted), ...overBudget(claimed, UNPLACED_BYTES)]) {
      path.headers = [...upToBytes(path.headers, path.named.neededBytes)];
      path.isCut = true;
    }
    for (const path of claimed.filter(({ headers }) => headers.length >= HEADERS_AHEAD)) {
      path.headers.length = HEADERS_AHEAD;
      path.isCut = true;
      for (const peer of path.named.peers) this.climbs.begin(peer);
    }
    const unplaced = [...tree.dead.values(), ...[...tree.waiting.values()].map((it) => it.header)];
    if (bytesOf(unplaced) > SPARE_BYTES) {
      // The header that ends a path stays too, or it would be fetched again and again.
      const kept = ({ named, headers }: Path) => [
        named.hash,
        ...headers.map((it) => it.parentHash),
      ];
      tree.shed(new Set(paths.flatMap(kept)));
    }
    return paths;
  }

  /** Anyone can make up headers, so only these and their ancestors are sought and kept (F10). */
  private named(): Named[] {
    const { clock, rounds, heartbeats, tree, set, savedJustifications } = this.node.consensus;
    const heads = new Set(heartbeats.all.map(({ head }) => head));
    const sought = new Map<string, Named>();
    // By number too, so that one who gives a false number hides no block that others name.
    const name = ({ hash, number }: Place, peer?: Peer, neededBytes = 0, isFar = false) => {
      if (number <= tree.finalized.header.number || !(isFar || this.isNear(number)))
        return undefined;
      const named = sought.get(hash + number) ?? {
        hash,
        number,
        peers: [],
        targets: [],
        isVouched: false,
        neededBytes,
      };
      sought.set(hash + number, named);
      if (peer) named.peers.push(peer);
      named.neededBytes = Math.max(named.neededBytes, neededBytes);
      named.isVouched ||= !peer || heads.has(hash);
      return named;
    };
    for (const [round, polls] of rounds.polls) {
      for (const { targets, byMember } of polls) {
        const isInHand = round <= rounds.current + 1;
        for (const target of isInHand || byMember.size > set.f ? targets.values() : []) {
          if (!tree.mayReach(target.number)) continue;
          name(target, undefined, isInHand ? REACH_BYTES : 0)?.targets.push(target);
        }
      }
    }
    for (const saved of savedJustifications) name(targetOf(saved), undefined, Infinity);
    if (this.descents.footing) name(this.descents.footing, undefined, Infinity);
    for (const base of this.node.pairing?.judge.bases ?? []) name(base);
    for (const peer of this.peers) {
      const { status, lead, justifications } = peer;
      name({ hash: status.head, number: status.headNumber }, peer);
      if (lead && tree.header(lead.hash)) name(lead, peer);
      if (justifications.length > 0) name(targetOf(justifications[0]), peer);
      if (!this.provesFinality(peer)) continue;
      const target = targetOf(justifications[0]);
      name(target, undefined, Infinity);
      // D3.2: a diverged peer gives the blocks above its head only by hash, however far they are.
      const isPastHead = status.headNumber < target.number && clock.hasStoodFor(STALE_UNITS);
      if (isPastHead) name(target, peer, UNPLACED_BYTES, true);
    }
    return [...sought.values()];
  }

  /** For the next header on the way down from a named block. A mere claim is put only to its makers. */
  private *headerNeeds({ named, headers, heldBytes }: Path) {
    const { tree, consensus } = this.node;
    const hash = headers.at(-1)?.parentHash ?? named.hash;
    const number = named.number - headers.length;
    let graceMillis = headers.length > 0 ? 0 : consensus.slots.T / 4;
    const depth = number - tree.finalized.header.number;
    if (depth <= 0 || tree.header(hash)) return;
    const gap = number - this.tip.header.number;
    // The longer the chain that waits, the deeper the fork probably is.
    const count = Math.min(depth, MAX_BLOCKS, Math.max(gap, 1) + headers.length);
    const reason = { isVouched: named.isVouched, neededBytes: named.neededBytes - heldBytes };
    const ask = (peer: Peer) => this.getBlocks(peer, hash, count, false, reason);
    const key = `header/${hash}/${named.hash}/${named.number}`;
    const { peers, targets } = named;
    if (peers.length > 0) {
      yield { key, ask, graceMillis, claims: (peer) => peers.includes(peer) } satisfies Need;
      graceMillis += consensus.slots.T / 4;
    }
    if (named.isVouched) yield { key: `any/${key}`, ask, graceMillis, targets } satisfies Need;
  }

  /** A faulty member's headers can raise the tip, so a head that stands still is gone on from too. */
  private *forwardNeeds(): Generator<Need> {
    const { tree, slots } = this.node.consensus;
    const after = ({ header: { number } }: TreeBlock, name: string) => ({
      key: `${name}/${number}`,
      claims: ({ status }: Peer) => status.headNumber > number + MAX_BLOCKS,
      ask: (peer: Peer) => this.getBlocks(peer, number + 1, MAX_BLOCKS, false),
    });
    // Past a rejected or withheld block nothing is executed, but a justification may lie ahead (D3).
    const isFarAhead = this.tip.header.number > tree.head.header.number + HEADERS_AHEAD;
    if (!isFarAhead || this.tip.firstNotValid?.haltsExecution) yield after(this.tip, "tip");
    if (this.tip !== tree.head) yield { ...after(tree.head, "head"), graceMillis: slots.U };
  }

  /**
   * Runs of blocks without bodies, lowest first. They end at fixed numbers, so that one is the same
   * need until it is answered. A few blocks go singly, so that a slow peer is soon replaced.
   *
   * A run is asked for by its top, which may be a block that only its faulty author knows. So every
   * branch has a run, and a block that execution has waited long for is asked for by itself.
   */
  private *bodyNeeds(): Generator<Need> {
    const { consensus } = this.node;
    const { tree, slots } = consensus;
    const span = tree.unexecuted.size > BODIES_PER_REQUEST ? BODIES_PER_REQUEST : 1;
    const spanOf = ({ header }: TreeBlock) => Math.floor(header.number / span);
    const lengths = new Map<TreeBlock, number>();
    for (const block of soonExecuted(tree, span)) {
      if (!wantsBody(consensus, block)) continue;
      const below = spanOf(block.parent!) === spanOf(block) ? lengths.get(block.parent!) : 0;
      lengths.set(block, (below ?? 0) + 1);
    }
    for (const [block, length] of lengths) {
      const isTop = !block.children.some((child) => lengths.get(child) === length + 1);
      if (isTop) yield* this.runNeeds("body", block, length, 0);
      else if (block.parent!.status === "valid") yield* this.runNeeds("one", block, 1, slots.U);
    }
  }

  private *runNeeds(name: string, top: TreeBlock, length: number, graceMillis: number) {
    const { hash, number } = top.header;
    const key = `${name}/${hash}`;
    const patienceMillis = this.patienceMillis * Math.min(length, 3);
    const ask = (peer: Peer) =>
      peer.pace.time(this.getBlocks(peer, hash, length, true), patienceMillis);
    const claims = ({ status, announced }: Peer) =>
      status.head === hash || status.headNumber > number || announced.includes(hash);
    yield { key, ask, patienceMillis, graceMillis, claims, isLarge: true } satisfies Need;
    if ([...this.peers].some(claims)) graceMillis += 2 * patienceMillis;
    yield { key: `any/${key}`, ask, patienceMillis, graceMillis, isLarge: true } satisfies Need;
  }

  private *justificationNeed(): Generator<Need> {
    const { marked, set, slots, tree } = this.node.consensus;
    const peers = [...this.peers];
    const worthProving = numberWorthProving(this.node.consensus);
    const isFar = peers.some(({ status }) => status.finalizedNumber >= worthProving);
    if ((marked.length > 0 && !isFar) || peers.some((peer) => this.provesFinality(peer))) return;
    const ask = (peer: Peer) => this.getJustifications(peer);
    const hasEnded = ({ status }: Peer) => status.setId > set.id;
    const isAhead = ({ status: { setId, finalized: hash, finalizedNumber: number } }: Peer) =>
      setId <= set.id && !this.node.blocks.isFinal({ hash, number });
    yield { key: `end/${set.id}`, claims: hasEnded, ask };
    if (peers.some(isAhead)) {
      const key = `justification/${tree.finalized.header.number}`;
      yield { key, claims: isAhead, ask, graceMillis: this.node.relays && !isFar ? slots.T : 0 };
    }
  }

  private getJustifications(peer: Peer) {
    const setId = Math.min(this.node.consensus.set.id, peer.status.setId);
    return peer.request({ type: "getJustifications", setId }, (it) =>
      this.keep(peer, it.justified),
    );
  }

  /** Whether its lowest justification is valid, and waits only for its target. */
  private provesFinality({ justifications: [lowest] }: Peer): boolean {
    return !!lowest && isValidJustification(lowest, this.node.consensus.set);
  }

  private getBlocks(
    peer: Peer,
    from: Hash | number,
    count: number,
    bodies: boolean,
    { isVouched = false, neededBytes = 0 } = {},
  ) {
    return peer.request({ type: "getBlocks", from, count, bodies }, (answer) => {
      const given = answer.blocks.slice(0, count);
      const first = given.at(0)?.header;
      if (first?.hash !== from && first?.number !== from) return;
      const blocks = typeof from === "number" ? given : given.toReversed();
      // In a chain, at most one header can cost a failed check of its seal.
      const breaks = blocks
        .slice(1)
        .some(({ header }, i) => header.parentHash !== blocks[i].header.hash);
      if (breaks) return;
      if (typeof from === "number") peer.lead = first;
      const needed = new Set(
        upToBytes(
          given.map(({ header }) => header),
          neededBytes,
        ),
      );
      for (const { header, body } of blocks) {
        const sponsor = { allowance: peer.allowance, isVouched, isNeeded: needed.has(header) };
        if (bodies && body && isMalformed(body)) this.node.failures.takeBody(header, body);
        else if (!this.node.blocks.add(header, bodies ? body : null, sponsor) && !bodies) break;
      }
      // Each costs t signature checks, so of those that end no set only the highest is worth having,
      // and not just below a mark.
      const marks = [...this.node.tree.marks.keys()].map(({ header }) => header.number);
      const isCovered = ({ number }: Header) =>
        marks.some((it) => it > number && it <= number + JUSTIFIED_SPAN);
      const highest = blocks.findLast((it) => it.justification && !isCovered(it.header));
      const worthwhile = blocks.filter((one) => one.header.announcement || one === highest);
      this.keep(peer, worthwhile);
    });
  }

  private keep(peer: Peer, items: { justification: Justification | null }[]): void {
    const given = items
      .flatMap((item) => item.justification ?? [])
      .filter(({ ancestry }) => !ancestry.some((header) => header.isMalformed));
    const all = [...peer.justifications, ...given];
    peer.justifications = [...new Map(all.map((one) => [one.targetHash, one])).values()]
      .sort((a, b) => a.targetNumber - b.targetNumber)
      .slice(0, KEPT_JUSTIFICATIONS);
    this.applyJustifications(peer);
    // The verdict is remembered, and it is the peer's turn that should pay for it.
    this.provesFinality(peer);
  }

  /** F8, for each whose set is current and whose target is live; and D4. */
  private applyJustifications(peer: Peer): void {
    const { blocks, consensus, tree } = this.node;
    peer.justifications = peer.justifications.filter((justification) => {
      const { hash, number } = targetOf(justification);
      // A forged one would keep the node from asking for the true one (F12).
      if (!consensus.expiry.allowsHeader({ hash, number })) return false;
      if (number <= tree.finalized.header.number || tree.dead.get(hash)?.number === number) {
        if (!blocks.isFinal({ hash, number })) void this.node.takeConflict(justification);
        return false;
      }
      const target = tree.live.get(hash);
      if (!target || target.changeBelow) return true;
      if (!consensus.takeJustification(justification)) peer.close("it sent a bad justification");
      this.node.wake();
      return false;
    });
  }
}
