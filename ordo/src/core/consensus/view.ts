/** What one key sees of its node. */

import type { Header, Key } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Clock } from "./clock.js";
import type { Counting } from "./counting.js";
import type { Heartbeats } from "./heartbeats.js";
import type { Rounds } from "./rounds.js";
import { comparePositions, type Position, type ValidatorSet } from "./set.js";
import type { Slots } from "./slots.js";
import type { BlockTree } from "./tree.js";

export interface View {
  readonly genesis: Header;
  readonly slots: Slots;
  readonly clock: Clock;
  readonly slot: number;
  readonly tree: BlockTree;
  readonly set: ValidatorSet;
  readonly rounds: Rounds;
  readonly position: Position;
  readonly heartbeats: Heartbeats;
  readonly counting?: Counting;
  readonly heardAtTimer?: number;
  readonly isLeftOut: boolean;
  logsChanged: boolean;
}

/** S4: whether a held heartbeat backs that key. */
export function backing({ heartbeats, position, set, isLeftOut }: View, { key }: { key: Key }) {
  const isLevel = (beat: Heartbeat) =>
    set.has(key) && !isLeftOut ? comparePositions(beat, position) <= 0 : beat.setId <= set.id;
  return (beat: Heartbeat) =>
    heartbeats.agrees(beat) && beat.standing !== UNTRUSTED && isLevel(beat);
}

export function countBackers(view: View, signer: { key: Key }, isWanted = (_: Heartbeat) => true) {
  const backs = backing(view, signer);
  return view.heartbeats.members((beat) => backs(beat) && isWanted(beat));
}
