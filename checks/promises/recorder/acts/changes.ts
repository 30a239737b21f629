// Upgrades, elections, reorgs, a planted bug, and what operators do.

import { bytes, call, TSR } from "../../../attacks/protocol/transactions.js";
import { launcher } from "../../../clients/repository.js";
import { blake256 } from "../../../history/crypto.js";
import { concat, uint } from "../../../history/scale.js";
import { command, Port } from "../../common/layout.js";
import { Call } from "../../common/program.js";
import { until } from "../../common/time.js";
import { view } from "../chain-view.js";
import { type Act, answering, apart, bounce, cut, heal, oneOfEach, pause } from "../faults.js";
import { seated, start, START_MILLIS, stop, victims, withQuorum } from "../faults.js";
import { backUp, quiet, restore } from "../faults.js";
import { candidate, council, EPOCH_BLOCKS, genesis, leaver, programs } from "../genesis.js";
import { staker, type User, users } from "../genesis.js";
import type { Machine } from "../machine.js";
import { connected, k0, k1, k2, kCandidate, kFull, nodes, o0, o1, o2 } from "../network.js";
import { need, notStaged, plan, record, SLOT_MILLIS, slots } from "../run.js";
import { submit, TOO_MUCH } from "../traffic.js";

const ORDER_MILLIS = 60_000;
const STAKE = 2n * 10n ** 15n;

let upgrades = 0;

function highestHead(): number {
  return Math.max(...nodes.map(({ head }) => head));
}

function kestrel(...words: string[]): Promise<string> {
  return command(launcher("kestrel"), ...words);
}

/** Sends a call, and waits until it is final. */
function order(user: User, action: Buffer): Promise<void> {
  const nonce = user.nonce++;
  submit(plan.pick(connected()), user, nonce, action);
  return need("an order was not finalized", () => user.finalNonce > nonce, ORDER_MILLIS);
}

function approve(code: Buffer): Promise<void> {
  return order(council[0], concat(Call.Approve, blake256(code)));
}

function schedule(code: Buffer, number: number): Buffer {
  return concat(Call.Schedule, bytes(code), uint(4, number));
}

async function switchClient(node: Machine): Promise<void> {
  const [from, wasKestrel] = [node.config, node.client === "kestrel"];
  node.home += "+";
  node.client = wasKestrel ? "ordo" : "kestrel";
  node.furnish("");
  const words = wasKestrel
    ? ["to-ordo", "--config", from, "--ordo-config", node.config]
    : ["from-ordo", "--config", node.config, "--ordo-config", from];
  await kestrel("switch", ...words).catch(({ stderr }) => notStaged(`no switch: ${stderr}`));
  node.lost.push("switched");
}

export const CHANGES: Record<string, Act> = {
  upgrade: withQuorum(async () => {
    const code = programs[++upgrades];
    if (!code) return notStaged("there is no newer program");
    await approve(code);
    const at = highestHead() + 14;
    await order(council[1], schedule(code, at));
    await need("the upgrade's block did not come", () => highestHead() >= at - 1, ORDER_MILLIS);
    await stop([...oneOfEach(), kCandidate]);
    await until(() => highestHead() > at, 20_000);
  }),

  // Each side is short of a quorum. The smaller enacts an upgrade, and is held back so that it loses.
  reorg: async () => {
    const [side, code] = [victims(), programs[upgrades + 1]];
    if (!code) return notStaged("there is no newer program");
    side.push(plan.pick(seated().filter((node) => !side.includes(node))));
    await approve(code);
    cut(apart(side));
    await slots(3);
    const from = view.height;
    submit(side[0], council[1], council[1].nonce++, schedule(code, from + 25));
    await slots(30);
    await pause(side, 5 * SLOT_MILLIS);
    const haveGrown = () => nodes.every(({ head }) => head > from + 56);
    await need("the sides did not grow", haveGrown, 150 * SLOT_MILLIS);
    heal();
    await slots(0, 3);
    if (plan.chance(0.5)) await bounce([plan.pick(side)]);
  },

  join: withQuorum(async () => {
    const node = plan.pick([k2, kFull]);
    const checkpoint = await kestrel("checkpoint", "--rpc", `${k0.host}:${Port.Rpc}`);
    await stop([node]);
    node.empty("chain");
    node.lost.push("joined");
    try {
      const words = ["--config", node.config, "--checkpoint", checkpoint, "--allow-expired"];
      const [, number] = /Ready to run from #(\d+)/.exec(await kestrel("join", ...words))!;
      record("joined", { node: node.name, number: Number(number) });
    } catch (error: any) {
      notStaged(`no join: ${error.stderr ?? error}`);
    }
  }),

  // A validator of each client accepts payments while cut off, is killed, and comes back as the other client.
  "switch-client": withQuorum(async () => {
    const list = [k1, o1];
    cut(apart(list));
    await slots(5);
    await stop(list);
    heal();
    await Promise.all(list.map(switchClient));
  }),

  // A failing batch shows the bug that is planted in one Kestrel. It is restarted with the bug, and then without.
  divergence: withQuorum(async () => {
    await bounce([k2], () => k2.setPlant("failed-writes-kept"));
    await until(() => k2.status?.caughtUp, START_MILLIS);
    await slots(4);
    const transfers = [TSR, TOO_MUCH].map((value) => call.transfer(users[0].id, value));
    await order(users[1], call.batch(transfers));
    await slots(10);
    await bounce([k2]);
    await answering([k2]);
    await slots(8);
    await bounce([k2], () => k2.setPlant(undefined));
  }),

  // One validator is down at each epoch's end. Then two machines are put back to before the change.
  "set-change": withQuorum(async () => {
    if (view.isSeated(candidate)) return;
    const restored = [plan.pick([k0, k1, k2]), plan.pick([o0, o1])];
    await backUp(restored);
    await order(staker, call.bond(STAKE));
    await order(staker, call.register(genesis.hash, staker.id, candidate));
    await order(leaver, call.stepDown());
    const hasChanged = () => view.isSeated(candidate) && !view.isSeated(o2.key);
    for (let epochs = 0; epochs < 6 && !hasChanged(); epochs++) {
      const end = EPOCH_BLOCKS * Math.floor(view.height / EPOCH_BLOCKS + 1);
      const list = [plan.pick(seated())];
      await until(() => highestHead() >= end - 1, 60 * SLOT_MILLIS);
      await stop(list);
      await until(() => view.height > end, 30 * SLOT_MILLIS);
      start(list);
    }
    if (!hasChanged()) notStaged("the set did not change");
    await until(() => nodes.every(({ status }) => status?.caughtUp), START_MILLIS);
    await quiet(restored);
    await bounce(restored, () => restore(restored, "data", "mirror"));
  }, 50),
};
