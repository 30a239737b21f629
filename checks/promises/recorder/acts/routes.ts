// Full nodes that carry a validator's votes, full nodes that rest, and the trees (spec N5.1, N13.1, N17).

import { Peer } from "../../../attacks/harness/peer.js";
import { Tag } from "../../../attacks/protocol/wire.js";
import { RECOVERY_MILLIS } from "../../checker/progress.js";
import { Port, relayedNode } from "../../common/layout.js";
import { now, until } from "../../common/time.js";
import { view } from "../chain-view.js";
import { type Act, bounce, next, oneOfEach, overAThird, start, stop } from "../faults.js";
import { apart, cut, heal, pause, seated, START_MILLIS, withQuorum } from "../faults.js";
import { genesis } from "../genesis.js";
import type { Machine } from "../machine.js";
import { hosts, kFull, machines, nodes, oFull, others, pair, signer, SUBNET } from "../network.js";
import { need, notStaged, plan, record, SLOT_MILLIS, slots } from "../run.js";

const fullNodes = [kFull, oFull];
/** A need lasts 20U, and a node may relay for 5U more. Payments from before the start still count. */
const SLOTS_UNTIL_REST = 32;
const ROUND_IN_STATUS = 81;
/** A member takes a role only once it has run for 8U, and by chance. */
const TREE_MILLIS = 180_000;

function caughtUp(list: Machine[]): Promise<void> {
  const haveAll = () => list.every(({ status }) => status?.caughtUp);
  return need(`${list.map(({ name }) => name)} did not catch up`, haveAll, START_MILLIS);
}

/** It outwaits the longest pause that the checker allows. */
async function someFinality(): Promise<void> {
  const from = view.height;
  await until(() => view.height > from + 6, START_MILLIS);
}

/** A node that rests gives round 0 in its first Status (spec N3). */
async function mustRest({ name, host }: Machine): Promise<void> {
  let round: bigint | undefined;
  const onMessage = (message: Buffer) => {
    if (message[0] === Tag.Status) round ??= message.readBigUInt64LE(ROUND_IN_STATUS);
  };
  const from = `${SUBNET}.201.1`;
  (await Peer.open({ host, port: Port.Peers }, genesis.hash, { from, onMessage }))?.close();
  if (round !== 0n) notStaged(`${name} did not rest: its round is ${round}`);
}

async function hide(list: Machine[]): Promise<void> {
  const pinOf = async (node: Machine) => `${await node.identity()}@${node.host}:${Port.Relay}`;
  const sentries = await Promise.all(fullNodes.map(pinOf));
  const hidden = await Promise.all(list.map((node) => node.identity()));
  for (const node of fullNodes) node.configure({ "network.pinned": hidden });
  for (const node of list) {
    node.configure({
      "network.pinned": sentries,
      "network.pinned_only": true,
      "network.boot_nodes": undefined,
      "network.advertise": undefined,
    });
  }
}

function meetEveryone(node: Machine): void {
  const noPins = { "network.pinned": undefined, "network.pinned_only": undefined };
  node.configure({ ...relayedNode(node.host, hosts), ...noPins });
}

function isVoting({ status }: Machine): boolean {
  return status?.caughtUp && status.keys.every(({ voting }: any) => voting);
}

async function restThenPay(): Promise<void> {
  await slots(SLOTS_UNTIL_REST);
  await Promise.all(fullNodes.map(mustRest));
  await stop(fullNodes);
  start(fullNodes);
  await caughtUp(fullNodes);
  await slots(8);
  await Promise.all(fullNodes.map(mustRest));
  for (const node of fullNodes) node.isAway = node.hasNoWallets = false;
  await Promise.all(fullNodes.map((it) => next(it, "onAccepted").then(() => stop([it]))));
  await slots(4);
}

async function placeOf(node: Machine) {
  const [role, fed] = await Promise.all(
    ["role", "fed"].map((name) => node.metric(`kestrel_tree_${name}`)),
  );
  return { node, role, fed };
}

async function mustKeepToMesh(list: Machine[]): Promise<void> {
  for (const { node, role, fed } of await Promise.all(list.map(placeOf))) {
    record("keeps-to-mesh", { node: node.name, role, fed });
  }
}

/** The roots and hubs, once some node relies on them: at most two, so that a quorum is left. */
async function carriersAmong(list: Machine[]): Promise<Machine[]> {
  for (const last = now() + TREE_MILLIS; now() < last; await slots(1)) {
    const places = await Promise.all(list.map(placeOf));
    const carriers = places.filter(({ role }) => role > 0).sort((a, b) => b.role - a.role);
    if (carriers.length > 0 && places.some(({ role, fed }) => fed && role < 2)) {
      return carriers.slice(0, 2).map(({ node }) => node);
    }
  }
  notStaged("no tree formed");
  return [];
}

const TREE_FAULTS: ((carriers: Machine[]) => Promise<unknown>)[] = [
  (list) => stop(list).then(someFinality),
  (list) => pause(list, 8 * SLOT_MILLIS, someFinality),
  async (list) => {
    cut(apart(list));
    await Promise.all([slots(8), someFinality()]);
  },
];

export const ROUTES: Record<string, Act> = {
  // Two other validators are down, so that finality needs both hidden ones.
  sentries: async () => {
    const hidden = oneOfEach();
    const changed = [...hidden, ...fullNodes];
    await hide(hidden);
    await bounce(changed);
    await caughtUp(changed);
    await stop(overAThird(...hidden).slice(0, 2));
    await withQuorum(async () => {
      for (const sentry of plan.shuffle(fullNodes)) {
        await next(plan.pick(hidden), "onAccepted");
        await stop([sentry]);
        await someFinality();
        start([sentry]);
        await caughtUp([sentry]);
      }
    }, 70)();
    await stop(changed);
    changed.forEach(meetEveryone);
  },

  // Every validator is hidden. One restarts, then over a third with the signer, then everything.
  "hidden-restarts": async () => {
    const hidden = others(fullNodes);
    await hide(hidden);
    for (const list of [
      machines,
      [plan.pick(seated())],
      [...oneOfEach(), ...pair, signer],
      machines,
    ]) {
      await bounce(list);
      record("healed");
      await until(() => hidden.every(isVoting), RECOVERY_MILLIS);
      await someFinality();
    }
    await stop(nodes);
    nodes.forEach(meetEveryone);
  },

  // A member may ask its boot nodes to relay, and a key with no seat asks every peer.
  "rest-then-pay": async () => {
    const keyed = others(fullNodes);
    const keyedHosts = keyed.map(({ host }) => host);
    await stop(nodes);
    for (const node of nodes) node.configure(relayedNode(node.host, keyedHosts));
    for (const node of fullNodes) node.hasNoWallets = true;
    const running = nodes.filter(({ key }) => !key || view.isSeated(key));
    start(running);
    await caughtUp(running);
    await withQuorum(restThenPay, 71)();
    nodes.forEach(meetEveryone);
  },
};

/** A node takes a role only if it has time to spare, so crowded cores cannot stage this. */
export const TREES: Record<string, Act> = {
  // Three validators hide behind sentries, so that the others lack a quorum among their peers.
  trees: async () => {
    await slots(12);
    await mustKeepToMesh(seated("kestrel"));
    const hidden = [...seated("ordo"), ...seated("kestrel")].slice(0, 3);
    const kestrels = others([...hidden, ...fullNodes]).filter(({ client }) => client === "kestrel");
    const abstainer = plan.pick(seated("kestrel").filter((node) => !hidden.includes(node)));
    const changed = [...hidden, ...fullNodes, abstainer];
    await hide(hidden);
    abstainer.configure({ "network.trees": false });
    await bounce(changed);
    for (const fault of plan.shuffle(TREE_FAULTS)) {
      await caughtUp(nodes);
      const carriers = await carriersAmong(kestrels);
      if (carriers.length === 0) break;
      await mustKeepToMesh([abstainer, ...hidden].filter(({ client }) => client === "kestrel"));
      await withQuorum(async () => void (await fault(carriers)), 420)();
      heal();
      start(carriers);
    }
    await stop(changed);
    abstainer.configure({ "network.trees": undefined });
    changed.forEach(meetEveryone);
  },
};
