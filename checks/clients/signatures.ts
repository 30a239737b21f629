// An expected failure must not hide a second signature, so each one of real nodes runs beside this.

import { setTimeout as sleep } from "node:timers/promises";
import type { Endpoint } from "../attacks/harness/peer.js";
import { isSigned } from "../history/crypto.js";
import { PRECOMMIT } from "../promises/common/headers.js";
import { listen, type Listener } from "../promises/common/listener.js";
import { getOrAdd } from "../promises/common/maps.js";
import type { Hex } from "./repository.js";

const REDIAL_MILLIS = 200;

export class SignatureWatch {
  /** A test in which a second signature is the bug itself excuses just that one. */
  excuses = (_deed: string) => false;
  private readonly choices = new Map<string, Hex>();
  private hasEnded = false;

  constructor(
    private readonly genesis: Hex,
    private readonly authors: Hex[],
  ) {}

  /** Follows the node across its restarts, from each address in turn. It counts that as one more peer. */
  async listenTo(node: Endpoint, addresses = [node.host]): Promise<void> {
    const listener: Listener = {
      mustLeave: () => this.hasEnded,
      onVote: ({ set, round, kind, target }, member) => {
        const deed = `voted for two blocks in set ${set}, round ${round}, kind ${kind}`;
        if (kind <= PRECOMMIT) this.hear(`${member}`, deed, target);
      },
      onHeader: ({ hash, slot, sealed, seal }) => {
        const author = seal && this.authors.find((key) => isSigned(key, sealed, seal));
        if (author) this.hear(author, `sealed two blocks in slot ${slot}`, hash);
      },
    };
    for (let dials = 0; !this.hasEnded; dials++) {
      await listen(node, this.genesis, addresses[dials % addresses.length], listener);
      await sleep(REDIAL_MILLIS);
    }
  }

  end(): void {
    this.hasEnded = true;
  }

  /** What it throws is no assertion, so no known bug excuses it. */
  private hear(signer: string, deed: string, choice: Hex): void {
    const first = getOrAdd(this.choices, `${signer} ${deed}`, () => choice);
    if (first !== choice && !this.excuses(deed)) throw new Error(`a key ${deed}`);
  }
}
