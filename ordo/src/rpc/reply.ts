/** An answer may wait for the disk and a peer (R5). Only its own subscriptions' notices wait with it. */

import type { Client } from "./clients.js";

export class Reply {
  /** Until the answer has been sent. */
  private backlog?: (() => void)[] = [];

  constructor(private readonly client: Client) {}

  /** Sends a notice now, or in its order once the answer has gone. */
  follow({ length }: string, send: () => void): void {
    if (!this.backlog) return send();
    this.client.keptBytes += length;
    this.client.clients.spend(length);
    this.backlog.push(() => {
      this.client.keptBytes -= length;
      send();
    });
  }

  /** Counts a part of the answer against the budget, until all has gone. */
  hold(part: string): void {
    this.follow(part, () => {});
  }

  noteSent(): void {
    for (const send of this.backlog ?? []) send();
    this.backlog = undefined;
  }
}
