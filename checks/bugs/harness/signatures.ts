import { setTimeout as sleep } from "node:timers/promises";
import type { Hex } from "../../clients/repository.js";
import { isSigned } from "../../history/crypto.js";
import { PRECOMMIT } from "../../promises/common/headers.js";
import { listen, type Listener } from "../../promises/common/listener.js";
import { getOrAdd } from "../../promises/common/maps.js";
import type { Node } from "./node.js";
import type { Site } from "./site.js";

const LISTENERS_BLOCK = 99;

/** It is no assertion, so no known bug excuses it. */
export function failRun(deed: string): never {
  throw new Error(`a key ${deed}`);
}

/** Listens for second signatures until this process ends. The node counts that as one more peer. */
export async function watchSignatures(
  site: Site,
  node: Node,
  onSecond: (deed: string) => void = failRun,
): Promise<void> {
  const choices = new Map<string, Hex>();
  function hear(signer: string, deed: string, choice: Hex): void {
    if (getOrAdd(choices, `${signer} ${deed}`, () => choice) !== choice) onSecond(deed);
  }
  const listener: Listener = {
    onVote({ set, round, kind, target }, member) {
      const deed = `voted for two blocks in set ${set}, round ${round}, kind ${kind}`;
      if (kind <= PRECOMMIT) hear(`${member}`, deed, target);
    },
    onHeader({ hash, slot, sealed, seal }) {
      const author = seal && site.keys.find(({ id }) => isSigned(id, sealed, seal));
      if (author) hear(author.id, `sealed two blocks in slot ${slot}`, hash);
    },
  };
  for (let host = 0; ; host = (host + 1) % 250) {
    await listen(node.endpoint, site.genesis, site.strangerAt(LISTENERS_BLOCK, host), listener);
    await sleep(200);
  }
}
