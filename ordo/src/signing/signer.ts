/** One of the node's keys, with its log and its way back from silence (S2, S5, S6). */

import type { Key } from "../codec/block.js";
import { voteMessage, type Ballot, type Vote } from "../codec/votes.js";
import type { Position } from "../consensus/set.js";
import type { KeyPair } from "../crypto.js";
import type { SigningLog } from "./log.js";

export class Signer {
  readonly key: Key;
  voting = false;
  anchor?: Position;
  lastBeatSlot = -1;

  constructor(
    readonly pair: KeyPair,
    readonly log: SigningLog,
    public since: number,
  ) {
    this.key = pair.key;
  }

  sign(ballot: Ballot): Vote {
    return { ...ballot, key: this.key, signature: this.pair.sign(voteMessage(ballot)) };
  }

  startVoting(): void {
    this.log.trusted = true;
    this.voting = true;
    this.anchor = undefined;
  }

  /** S6: a vote of this key that the log does not know shows that the log is old. */
  notice(vote: Vote, now: number): boolean {
    if (!this.log.isAboveFloor(vote) || this.log.holds(vote)) return false;
    if (!this.log.find(vote)) this.log.record(vote);
    this.log.trusted = false;
    this.voting = false;
    this.anchor = undefined;
    this.since = now;
    return true;
  }
}
