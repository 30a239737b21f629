/**
 * Noticing that the signer's keys are in use elsewhere (G8.1). The partner signs with them too, and
 * only the signer can tell the two apart.
 */

import type { Key } from "../core/codec/block.js";
import { textOf, type Beat, type Heartbeat, type Vote } from "../core/codec/votes.js";
import type { Consensus } from "../core/consensus/consensus.js";
import type { Poll } from "../core/consensus/poll.js";
import { Recent } from "../core/recent.js";
import type { SignerLine } from "./line.js";

const REMEMBERED_BEATS = 256;

export class Twins {
  /** The Beats that the signer has not signed, oldest first. */
  readonly strangers = new Set<string>();
  private readonly asked = new Recent<true>(REMEMBERED_BEATS);
  /** On this connection: what the signer has told of or been told of, and the Beats among that. */
  private known = new WeakSet<Vote | Heartbeat>();
  private told = new Recent<true>(REMEMBERED_BEATS);

  constructor(
    private readonly consensus: Consensus,
    private readonly line: SignerLine,
  ) {}

  reconnect(): void {
    this.known = new WeakSet();
    this.told = new Recent(REMEMBERED_BEATS);
  }

  /** G14: the signer is told again all that is held of a key that has come. */
  forget(key: Key): void {
    for (const held of [...this.votesOf(key), ...this.consensus.heartbeats.of(key)])
      this.known.delete(held);
    this.told = new Recent(REMEMBERED_BEATS);
  }

  private get polls(): Poll[] {
    return [...this.consensus.rounds.polls.values()].flat();
  }

  private votesOf(key: Key, polls = this.polls): Vote[] {
    const { set } = this.consensus;
    return polls.flatMap(({ byMember }) => byMember.get(set.indexOf(key)!) ?? []);
  }

  noteVoted(vote: Vote): void {
    this.known.add(vote);
  }

  noteAsked(beat: Beat): void {
    this.asked.obtain(textOf(beat), () => true);
  }

  takeHeard(beat: Beat): void {
    const { consensus, strangers } = this;
    const text = textOf(beat);
    strangers.add(text);
    for (const signer of consensus.signers) {
      const held = consensus.heartbeats.of(signer.key).find((it) => textOf(it) === text);
      if (held) signer.hear(held, consensus);
    }
    if (strangers.size > REMEMBERED_BEATS) strangers.delete(strangers.values().next().value!);
  }

  /** Tells the signer what is newly held of its keys. */
  review(): void {
    const { heartbeats, signers } = this.consensus;
    const { polls } = this;
    for (const { key } of signers) {
      for (const vote of this.votesOf(key, polls))
        if (this.isNews(vote)) this.line.send({ type: "voted", vote });
      for (const beat of heartbeats.of(key)) if (this.isNews(beat)) this.tellBeat(beat);
    }
  }

  private isNews(held: Vote | Heartbeat): boolean {
    return !this.known.has(held) && !!this.known.add(held);
  }

  private tellBeat(beat: Beat): void {
    const text = textOf(beat);
    if (this.asked.obtain(text, () => undefined)) return;
    this.told.obtain(text, () => {
      this.line.send({ type: "heard", beat });
      return true;
    });
  }
}
