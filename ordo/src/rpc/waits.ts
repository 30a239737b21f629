/** Calls that are made again once the node knows more (R1.1, R3.1, R3.2, R5.7). */

import type { Node } from "../node/node.js";

/** A method throws this, having changed nothing. It is called again once `until` has settled. */
export class Postponed {
  constructor(
    readonly until: Promise<void>,
    /** In which the program first refused it, by the wall clock, if that is why it waits. */
    readonly slot?: number,
  ) {}
}

export class Waits {
  private readonly checks = new Set<() => void>();

  constructor(node: Pick<Node, "on">) {
    node.on("finalized", () => this.checks.forEach((check) => check()));
  }

  /** Settles once F has moved so that this holds, or else after so long. */
  until(holds: () => boolean, millis: number): Promise<void> {
    return new Promise((resolve) => {
      const end = () => {
        clearTimeout(timer);
        this.checks.delete(check);
        resolve();
      };
      const check = () => holds() && end();
      const timer = setTimeout(end, millis).unref();
      this.checks.add(check);
    });
  }
}
