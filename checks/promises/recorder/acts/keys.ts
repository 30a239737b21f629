// A key that moves between two running Kestrels, and what its blocks pay (spec S11.1; docs/keys.md).

import { existsSync, readFileSync, statSync } from "node:fs";
import { accountKey, readAccount, type Signer } from "../../../attacks/protocol/transactions.js";
import { launcher } from "../../../clients/repository.js";
import type { Hex } from "../../../history/scale.js";
import { command } from "../../common/layout.js";
import { now, until } from "../../common/time.js";
import { type Act, answering, seated, start, START_MILLIS, stop, withQuorum } from "../faults.js";
import { genesis } from "../genesis.js";
import type { Machine } from "../machine.js";
import { ask } from "../requests.js";
import { folder, notStaged, plan, record, slots } from "../run.js";

const SCRAPES = 12;

let moves = 0;

/** `victim` is killed during its command, which is then run again. */
async function move(key: Signer, from: Machine, to: Machine, victim?: Machine): Promise<void> {
  const [since, path] = [now(), `${folder}/move-${++moves}`];
  const files = ["--file", `${path}.pem`, "--history", `${path}.json`];
  const said: string[] = [];
  const run = async (node: Machine, words: string[], hasBegun: () => boolean) => {
    const attempt = () =>
      command(launcher("kestrel"), "keys", ...words, ...files, "--config", node.config).then(
        (text) => said.push(text),
        ({ stderr }) => void said.push(stderr),
      );
    if (node === victim) {
      await Promise.all([attempt(), until(hasBegun, START_MILLIS).then(() => stop([node]))]);
      start([node]);
      await answering([node]);
    }
    if (!(await attempt())) notStaged(`keys ${words[0]} failed: ${said.at(-1)}`);
    return now();
  };
  const secret = key.seed.slice(2);
  const hasArrived = () => readFileSync(`${to.home}/seeds.txt`, "utf8").includes(secret);
  const removed = await run(from, ["remove", "--key", key.id], () => existsSync(`${path}.pem`));
  await run(to, ["import"], hasArrived);
  await until(() => to.status?.keys.some((it: any) => it.key === key.id && it.voting), 90_000);
  await slots(8);

  const logs = [from, to].map(({ home }) => readFileSync(`${home}/node.log`, "utf8"));
  record("moved", {
    key: key.id,
    from: from.name,
    to: to.name,
    victim: victim?.name,
    since,
    removed,
    portModes: [from, to].map(({ home }) => statSync(`${home}/data/key-port`).mode & 0o777),
    isSecretTold: [...logs, ...said].some((text) => text.includes(secret)),
  });
}

/** The metric is read between two finalized balances of its keys' accounts. */
async function scrapeRewards(node: Machine): Promise<void> {
  const owners = genesis.validators
    .filter(({ key }: any) => node.keys.some(({ id }) => id === key))
    .map(({ account }: any) => accountKey(account));
  const balance = async () => {
    const block = await ask(node, "chain_getFinalizedHead");
    const [{ changes }] = await ask(node, "state_queryStorageAt", owners, block);
    return `${changes.reduce((sum: bigint, [, value]: Hex[]) => sum + readAccount(value).free, 0n)}`;
  };
  const before = await balance();
  const paid = await node.metric("kestrel_key_rewards_tsr_total");
  await slots(1);
  record("rewards", { node: node.name, run: node.run, before, paid, after: await balance() });
}

export const KEYS: Record<string, Act> = {
  "move-key": withQuorum(async () => {
    const [home, away] = plan.shuffle(seated("kestrel"));
    await move(home.key!, home, away);
    await move(home.key!, away, home, plan.pick([home, away]));
  }),

  rewards: withQuorum(async () => {
    const isFounder = ({ key }: Machine) =>
      genesis.validators.some(({ seed }: any) => seed === key!.seed);
    for (let i = 0; i < SCRAPES; i++) {
      await Promise.all(seated("kestrel").filter(isFounder).map(scrapeRewards));
    }
  }),
};
