/** What a rule has its caller do, since the rules touch no clock, disk or socket. */

import type { Challenge, Header, Key, UnsealedHeader } from "../codec/block.js";
import type { Ballot, Beat, Heartbeat, Justification, Vote } from "../codec/votes.js";
import type { Duty } from "./consensus.js";
import type { TreeBlock } from "./tree-block.js";

export type Effect =
  /** S3.2, with the vote that is about to be signed. */
  | { type: "saveRounds"; ballot?: Ballot }
  /** Steps 2 and 3 of S3.1. */
  | { type: "saveLogs" }
  /** F11. F moves only afterwards. */
  | { type: "saveFinalized"; block: TreeBlock; justification: Justification }
  | { type: "diverged"; rejected: TreeBlock; justification: Justification }
  /** The caller sets `duty.built`, now or later. */
  | { type: "build"; duty: Duty }
  | { type: "sealed"; header: Header }
  | { type: "voted"; vote: Vote }
  /** With the list of the roll that it makes, if any (S7.3). */
  | { type: "beat"; heartbeat: Heartbeat; roll?: Challenge[] }
  /** In place of the last three, when a signer holds the keys (G2, G9). */
  | { type: "wishSeal"; key: Key; header: UnsealedHeader }
  | { type: "wishVote"; keys: Key[]; ballot: Ballot }
  | { type: "wishBeat"; key: Key; beat: Beat; roll?: Challenge[] }
  | { type: "rejoined" };

export type Firing = Iterable<Effect>;
