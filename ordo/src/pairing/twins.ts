/**
 * Noticing that the signer's keys are in use elsewhere (G8.1). The partner signs with them too, and
 * only the signer can tell the two apart.
 */

import { textOf, type Beat, type Heartbeat, type Vote } from "../core/codec/votes.js";
import type { Consensus } from "../core/consensus/consensus.js";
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
    const { heartbeats, rounds, set, signers } = this.consensus;
    const polls = [...rounds.polls.values()].flat();
    for (const { key } of signers) {
      const votes = polls.flatMap(({ byMember }) => byMember.get(set.indexOf(key)!) ?? []);
      for (const vote of votes) if (this.isNews(vote)) this.line.send({ type: "voted", vote });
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
