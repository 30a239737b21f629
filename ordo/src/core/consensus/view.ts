/** What one key sees of its node. */

import type { Header } from "../codec/block.js";
import type { Clock } from "./clock.js";
import type { Counting } from "./counting.js";
import type { Heartbeats } from "./heartbeats.js";
import type { Rounds } from "./rounds.js";
import type { Position, ValidatorSet } from "./set.js";
import type { Slots } from "./slots.js";
import type { TreeBlock } from "./tree-block.js";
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
  readonly inSight: (TreeBlock | undefined)[];
  readonly heartbeats: Heartbeats;
  readonly counting?: Counting;
  readonly caughtUp: boolean;
  readonly heardAtTimer?: number;
  logsChanged: boolean;
}
