// In the last blocks before an election, every node that runs says so. What the chain knows of
// who is running is then seconds old when it decides, and not most of an epoch.

import { pace } from "./params";
import { Seats, tolerated } from "./seats";
import { Rules, VotingKey } from "./stakers";

/** Every key's turn comes within a period. These paces more let its answer into a block. */
const SPARE_PACES: u64 = 3;
const SILENT_EPOCHS: u64 = 4;

/** The roll call for one election, and what it shows about a key. */
@unmanaged
export class RollCall {
  /** The number of the block that holds the election. */
  election: u32;
  private blocks: u64;
  private epoch: u32;

  /** For the first election in this block or after it. */
  constructor(number: u32, rules: Rules) {
    this.epoch = rules.epoch();
    this.election = ((number - 1) / this.epoch + 1) * this.epoch;
    this.blocks = rules.period + SPARE_PACES * pace();
  }

  /** Whether a report that names this block is an answer, and is not too soon after the last. */
  wants(key: VotingKey, named: u32): bool {
    if (!this.covers(named) || named <= key.seen) return false;
    return key.seen == 0 || named - key.seen >= this.epoch / 4;
  }

  isPresent(key: VotingKey): bool {
    return key.seen != 0 && this.covers(key.seen);
  }

  isSilent(key: VotingKey): bool {
    return !this.isPresent(key) && this.election - key.seen > SILENT_EPOCHS * this.epoch;
  }

  /** Absent, or not yet heard from in its first term. */
  isDoubtful(key: VotingKey): bool {
    return !this.isPresent(key) || (key.since != 0 && key.seen < u64(key.since) + this.epoch);
  }

  hasQuorum(seats: Seats): bool {
    let absent: u32 = 0;
    for (let index: u32 = 0; index < seats.count; index++) {
      absent += u32(!this.isPresent(seats.at(index).key));
    }
    return seats.count > 0 && absent <= tolerated(seats.count);
  }

  private covers(number: u32): bool {
    return number + this.blocks >= this.election;
  }
}
