/** Calls that are made again once the node knows more (R3.1, R3.2). */

import type { Node } from "../node/node.js";

/** A method throws this, having changed nothing. It is called again once `until` has settled. */
export class Postponed {
  constructor(
    readonly until: Promise<void>,
    /** In which the call came, by the wall clock. */
    readonly slot = 0,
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
