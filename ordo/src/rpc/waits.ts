/** Calls that are made again once the node knows more (R1.1, R3.1, R3.2, R3.3, R5.7). */

import { setTimeout as sleep } from "node:timers/promises";
import { Room } from "../budget.js";
import type { Node } from "../node/node.js";
import type { Presence } from "./presence.js";

const MAX_BLOCK_WAITS = 8192;
const POLL_MILLIS = 500;

/** A method throws this, having changed nothing. It is called again once `until` has settled. */
export class Postponed {
  constructor(
    readonly until: Promise<void>,
    /** In which the program first refused it, if that is why it waits. */
    readonly slot?: number,
    /** The wait goes on while this holds. Each new try would keep more memory, until the answer. */
    private readonly lasts = () => false,
  ) {}

  async waitOut(presence: Presence): Promise<void> {
    await presence.whileHere(this.until);
    while (this.lasts()) await presence.whileHere(sleep(POLL_MILLIS, undefined, { ref: false }));
  }
}

/** The call goes on with `resume`, in place of being made again. */
export class Suspended extends Postponed {
  constructor(
    until: Promise<void>,
    readonly resume: () => unknown,
  ) {
    super(until);
  }
}

/** A method throws this for a block that another node may have had a moment sooner (R3.3). */
export class Lacking {
  constructor(
    readonly hasCome: () => boolean,
    /** Gives the answer, or throws it, if the block does not come in time. */
    readonly giveUp: () => unknown,
  ) {}
}

export class Waits {
  private readonly checks = new Set<() => void>();
  private readonly room = new Room(MAX_BLOCK_WAITS);

  constructor(node: Pick<Node, "on">) {
    const checkAll = () => this.checks.forEach((check) => check());
    node.on("head", checkAll);
    node.on("finalized", checkAll);
  }

  /** Each is looked at after every block, so a call that finds no room is answered at once. */
  haveRoomFor(origin: string): boolean {
    return this.room.fits(origin, 1);
  }

  async forBlock(
    { origin, presence }: { origin: string; presence: Presence },
    hasCome: () => boolean,
    millis: number,
  ): Promise<void> {
    this.room.take(origin, 1);
    await this.until(presence, hasCome, millis);
    this.room.take(origin, -1);
  }

  /** Settles once the head or F has moved so that this holds, or the client has gone, or else after so long. */
  until(presence: Presence, holds: () => boolean, millis: number): Promise<void> {
    return new Promise((resolve) => {
      const end = () => {
        clearTimeout(timer);
        this.checks.delete(check);
        forget();
        resolve();
      };
      const check = () => holds() && end();
      const timer = setTimeout(end, millis).unref();
      const forget = presence.atEnd(end);
      this.checks.add(check);
    });
  }
}
