import type { Block } from "../chain.js";
import { distinctBy, groupBy } from "../collections.js";
import type { History } from "../history.js";

export interface HeadChange {
  node: string;
  t: number;
  from: Block;
  to: Block;
  /** Whether a restart or a fault, such as a clock that was set back, may have caused it. */
  disturbed: boolean;
}

/** Each honest node's moves from one recorded head to the next. */
export function* headChanges({ heads, chain, timeline }: History): Generator<HeadChange> {
  for (const [node, all] of groupBy(heads, (head) => head.node)) {
    const notices = distinctBy(all, ({ t, hash }) => `${t} ${hash}`);
    for (const [index, { t, hash }] of notices.slice(1).entries()) {
      const earlier = notices[index];
      const [from, to] = [chain.get(earlier.hash), chain.get(hash)];
      const disturbed = !timeline.isUndisturbed(node, earlier.t - chain.genesis.unitMillis, t);
      if (from && to && from !== to) yield { node, t, from, to, disturbed };
    }
  }
}
