/** What a node lacks, its partner shows it (G5). */

import { isWithinLimits } from "../core/execution/execution.js";
import { authorIfPasses } from "../core/execution/schedule.js";
import { isBodyOf, type Block, type Hash, type Header, type Key } from "../core/codec/block.js";
import { byteLength } from "../core/codec/scale.js";
import { PRECOMMIT, type Vote } from "../core/codec/votes.js";
import { wantsBody } from "../core/consensus/rationing.js";
import type { Node } from "../node/node.js";
import { Recent } from "../core/recent.js";
import type { SignerLine } from "./line.js";
import type { Lack, SignerMessage } from "./messages.js";

const BAD_BLOCKS = 16;
/** Of one member: in each of two rounds, a proposal and two votes of each other kind (F2). */
const SHOWN_VOTES = 10;
const SHOWN_BYTES = 2 ** 24;

export class Showing {
  /** The rule that each bad block breaks. */
  private readonly flaws = new Recent<string>(BAD_BLOCKS);
  /** The tree keeps no body before its parent, and may drop a header that waits (F10). */
  private readonly shown = new Recent<Block>(SHOWN_BYTES, ({ header, body }) =>
    byteLength([header.bytes, ...body]),
  );
  private readonly asked = new Recent<{ atTimer: number }>(64);

  constructor(
    private readonly node: Node,
    private readonly line: SignerLine,
  ) {}

  flawIn(hash: Hash): string | undefined {
    return this.flaws.obtain(hash, () => undefined);
  }

  /**
   * The held headers from this one down to F, and the hash of what comes below them. Those that were
   * shown before their parent came are taken in now.
   */
  follow(hash: Hash): { chain: Header[]; below: Hash } {
    const { tree } = this.node;
    const shown = (hash: Hash) => this.shown.obtain(hash, () => undefined);
    const chain = [];
    while (hash !== tree.finalized.header.hash) {
      const header = tree.header(hash) ?? shown(hash)?.header;
      if (!header) break;
      chain.push(header);
      hash = header.parentHash;
    }
    for (const header of chain.toReversed()) {
      const block = tree.get(header.parentHash) && this.isOfUse(header) && shown(header.hash);
      if (block && !this.flawIn(header.hash)) this.take(block);
    }
    return { chain, below: hash };
  }

  /** A body above a change block must wait for that, and checking it at every event would starve it. */
  private isOfUse(header: Header): boolean {
    const { blocks, consensus, tree } = this.node;
    const block = tree.live.get(header.hash);
    return block?.isBacked ? wantsBody(consensus, block) : blocks.lacks(header);
  }

  /** For its lowest block whose header or body is lacking. */
  askForChain(top: Hash): void {
    const { blocks, tree } = this.node;
    const { chain, below } = this.follow(top);
    const isRooted = below === tree.finalized.header.hash;
    const hash = isRooted ? chain.findLast((header) => blocks.lacks(header))?.hash : below;
    if (hash) this.ask({ type: "block", hash });
  }

  askForVotes(): void {
    const { rounds, set, tree } = this.node.consensus;
    this.ask({ type: "votes", setId: set.id });
    const targets = [...rounds.polls.values()].flat().flatMap((poll) => [...poll.targets.values()]);
    // A faulty member's made-up targets must not hide the one that most have voted for.
    const [unplaced] = targets
      .filter(({ hash, number }) => tree.mayReach(number) && !tree.live.has(hash))
      .filter(({ hash, number }) => !tree.standsFor(hash, number) && !this.flawIn(hash))
      .sort((a, b) => b.votes.size - a.votes.size);
    if (unplaced) this.askForChain(unplaced.hash);
  }

  private ask(lack: Lack): void {
    const { clock, slots } = this.node.consensus;
    const last = this.asked.obtain(Object.values(lack).join(), () => ({ atTimer: -Infinity }));
    if (clock.timer < last.atTimer + slots.T) return;
    last.atTimer = clock.timer;
    this.line.send({ type: "ask", lack });
  }

  takeAsk({ lack }: SignerMessage<"ask">): void {
    const { blocks, store } = this.node;
    if (lack.type === "votes") {
      const votes = this.votesOf(lack.setId);
      const isKnown = votes.length > 0 || lack.setId === this.node.consensus.set.id;
      if (isKnown) this.line.send({ type: "show", shown: { type: "votes", votes } });
      return;
    }
    const [header, body] = [blocks.header(lack.hash), store.body(lack.hash)];
    if (header && body)
      this.line.send({ type: "show", shown: { type: "block", block: { header, body } } });
  }

  private votesOf(setId: number): Vote[] {
    const { blocks, consensus, records } = this.node;
    const { rounds, set } = consensus;
    if (setId === set.id)
      return [rounds.current - 1, rounds.current].flatMap((it) => rounds.votes(it));
    const end = records.endOf(setId);
    const { round = 0, precommits = [] } = (end && blocks.justification(end)) ?? {};
    return precommits.map(({ hash: targetHash, number: targetNumber, key, signature }) => {
      return { kind: PRECOMMIT, targetHash, targetNumber, round, setId, key, signature };
    });
  }

  takeShow({ shown }: SignerMessage<"show">): void {
    if (shown.type === "block") this.take(shown.block);
    else this.takeVotes(shown.votes);
  }

  /** It stops where a sound partner would have, or else checking could make this node absent. */
  private takeVotes(votes: Iterable<Vote>): void {
    const { consensus } = this.node;
    const counts = new Map<Key, number>();
    for (const vote of votes) {
      const count = (counts.get(vote.key) ?? 0) + 1;
      counts.set(vote.key, count);
      if (count > SHOWN_VOTES || !consensus.set.has(vote.key) || !consensus.takeVote(vote)) return;
    }
  }

  /** G13.1. Gossip will not bring them as new, so they are relayed from here. */
  takeBackers({ heartbeats }: SignerMessage<"backers">): void {
    const { consensus } = this.node;
    for (const heartbeat of heartbeats) {
      if (!consensus.heartbeats.wants(heartbeat)) continue;
      if (!consensus.takeHeartbeat(heartbeat)) return;
      this.node.emit("beat", heartbeat);
    }
  }

  private take(block: Block): void {
    const { header, body } = block;
    const flaw = this.check(block);
    if (flaw) return void this.flaws.obtain(header.hash, () => flaw);
    this.shown.obtain(header.hash, () => block);
    this.node.blocks.add(header, body, {
      allowance: { rivals: 1 },
      isVouched: true,
      isShown: true,
    });
  }

  private check({ header, body }: Block): string | undefined {
    const { genesis, params } = this.node.store;
    if (!isWithinLimits(params, body)) return "limits";
    if (!isBodyOf(header, body)) return "E6";
    const parent = this.node.tree.get(header.parentHash);
    const fails = parent && !authorIfPasses(genesis, parent.nextAuthors, parent.header, header);
    return fails ? "B3" : undefined;
  }
}
