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

/** S4 */
export function countBackers(
  { heartbeats, position, set, tree, isLeftOut }: View,
  { key }: { key: Key },
  isWanted = (_: Heartbeat) => true,
) {
  const isLevel = (beat: Heartbeat) =>
    set.has(key) && !isLeftOut ? comparePositions(beat, position) <= 0 : beat.setId <= set.id;
  return heartbeats.members(
    (beat) =>
      heartbeats.agrees(beat) &&
      beat.standing !== UNTRUSTED &&
      !!tree.get(beat.head) &&
      isLevel(beat) &&
      isWanted(beat),
  );
}
