/** Whether the chain carries so many payments that every hop queues, and each message saved counts. */

import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";

const BUSY_UNITS = 4;

export class BusyChain {
  private untilMillis = -Infinity;

  constructor(
    node: Pick<Node, "consensus" | "store" | "on">,
    private readonly now = attentiveMillis,
  ) {
    node.on("whole", (_, { length }) => {
      const { perUnit, U } = node.consensus.slots;
      if (perUnit > 1 && 2 * length > node.store.params.maxTransactions)
        this.untilMillis = now() + BUSY_UNITS * U;
    });
  }

  get isBusy(): boolean {
    return this.now() < this.untilMillis;
  }
}
