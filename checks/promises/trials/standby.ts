// Again and again, the process that votes with a key is frozen, and the key is started on a new
// machine with no log. The old process wakes just as the new one begins to vote.

import { setTimeout as sleep } from "node:timers/promises";
import type { Node } from "../../bugs/harness/node.js";
import { Site } from "../../bugs/harness/site.js";
import { staged } from "../../bugs/harness/staging.js";
import { isSigned } from "../../history/crypto.js";
import { choiceOf, placeOf, type Signed } from "../common/headers.js";
import { listen, type Listener } from "../common/listener.js";
import { getOrAdd } from "../common/maps.js";
import { otherThan, type Trial } from "./trial.js";

const TURNS = 3;
const BLOCKS_SIDE_BY_SIDE = 8;

export const standby: Trial = {
  name: "standby",
  promise: 13,
  async play(client, hold) {
    const site = await Site.open({ validators: 4 });
    const [key, ...otherKeys] = site.keys;
    const rest = site.add(otherThan(client), { keys: otherKeys }).start();
    const choices = new Map<string, Set<string>>();
    const hear = (it: Signed) => getOrAdd(choices, placeOf(it), () => new Set()).add(choiceOf(it));
    const listener: Listener = {
      onVote: (vote, member) => member === 0 && hear(vote),
      onHeader: ({ seal, sealed, slot, hash }) =>
        seal && isSigned(key.id, sealed, seal) && hear({ slot, target: hash }),
    };
    const isVoting = async (node: Node) => (await node.status())?.keys[0].voting;
    const startKey = async (turn: number) => {
      const node = site
        .add(turn % 2 ? rest.client : client, { keys: [key], peers: [rest] })
        .start();
      await staged("the key's node answers", () => node.status());
      listen(node.endpoint, site.genesis, site.strangerAt(turn), listener);
      await staged("the key votes", () => isVoting(node));
      return node;
    };

    let old = await startKey(0);
    for (let turn = 1; turn <= TURNS; turn++) {
      await rest.reach((await rest.finalized()) + 3);
      old.process!.kill("SIGSTOP");
      const next = await startKey(turn);
      await sleep(1000 * Math.random());
      old.process!.kill("SIGCONT");
      await rest.reach((await rest.finalized()) + BLOCKS_SIDE_BY_SIDE);
      hold(!(await isVoting(old)) || !(await isVoting(next)), "one of the two gives the key up");
      await old.stop();
      old = next;
      if (await isVoting(next)) continue;
      await next.stop();
      await staged("the key votes again", () => isVoting(next.isRunning ? next : next.start()));
    }
    for (const [place, signed] of choices) hold(signed.size === 1, `it signs once in ${place}`);
  },
};
