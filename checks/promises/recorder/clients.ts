// The clients and the listening peer that attend each node, from the moment that it listens.

import { setTimeout as sleep } from "node:timers/promises";
import { accountKey, itemKey } from "../../attacks/protocol/transactions.js";
import { hex, type Hex, uint } from "../../history/scale.js";
import { Port } from "../common/layout.js";
import { Link } from "../common/link.js";
import { listen, type Listener } from "../common/listener.js";
import { now, until } from "../common/time.js";
import { view } from "./chain-view.js";
import { genesis, hasty, users, wallets } from "./genesis.js";
import type { Machine } from "./machine.js";
import { connected, nodes, SUBNET } from "./network.js";
import { askAsLibrary, askAsShop, askEverything, askSomething } from "./questions.js";
import { ask, askHistory, subscribe } from "./requests.js";
import { luck, notStaged, options, record, stage } from "./run.js";
import { busyUser, payment, submit } from "./traffic.js";

const FIRST_METHODS = ["chain_getFinalizedHead", "tessera_status", "system_health", "rpc_methods"];
const FEEDS = [
  "chain_subscribeFinalizedHeads",
  "chain_subscribeNewHeads",
  "state_subscribeRuntimeVersion",
];
/** With more keys than this, justifications would be most of a record, so only some connections follow them. */
const JUSTIFIED_KEYS = 150;
const MAX_TRIES_FOR_A_BODY = 60;

export async function attend(node: Machine): Promise<void> {
  while (!stage.isOver) {
    await until(() => node.process);
    const link = await Link.open(node.host);
    if (link) await use(node, link);
    else await sleep(4);
  }
}

async function use(node: Machine, link: Link): Promise<void> {
  const connection = { link, run: node.run, number: ++node.connections, feeds: new Map() };
  node.connection = connection;
  link.onNotice = (method, subscription, result) => {
    const feed = connection.feeds.get(subscription);
    if (feed) feed(method, result);
    else notStaged(`${node.name} sent ${method} for no subscription`);
  };
  askAllAtOnce(node);
  keepAsking(node, link);
  await link.closed;
  node.connection = node.status = undefined;
  node.usedNonce = view.lastNonce(users[0], node.finalized);
  record("closed", { node: node.name, connection: connection.number });
}

/** A node is likeliest to be wrong in its first milliseconds. */
function askAllAtOnce(node: Machine): void {
  for (const method of FIRST_METHODS) ask(node, method);
  askHistory(node);
  askEverything(node);
  for (const method of FEEDS) subscribe(node, method);
  if (luck.chance(JUSTIFIED_KEYS / Number(options.keys)))
    subscribe(node, "grandpa_subscribeJustifications");
  const keys = [accountKey(users[0].id), accountKey(users[9].id), itemKey(users[0].id, uint(1, 0))];
  subscribe(node, "state_subscribeStorage", keys);
}

function keepAsking(node: Machine, link: Link): void {
  const wallet = wallets[nodes.indexOf(node)];
  const every = async (millis: () => number, work: () => unknown) => {
    while (!link.isClosed && !stage.isOver) await Promise.all([work(), sleep(millis())]);
  };
  /** Four times as often while the node catches up. */
  const pace = (millis: number) => () => (node.status?.caughtUp ? millis : millis / 4);
  const pay = () => {
    if (!stage.isLoaded || !node.status?.caughtUp || node.isAway) return;
    return submit(node, wallet, wallet.nonce++, payment());
  };
  const reuseNonce = () => {
    if (!stage.isLoaded || node.status?.caughtUp || node.usedNonce === undefined) return;
    if (node.hasNoWallets) return;
    return submit(node, users[0], node.usedNonce, payment());
  };
  const askNonce = () =>
    ask(node, "system_accountNextIndex", (luck.chance(0.7) ? wallet : busyUser()).id);

  every(pace(100), () => ask(node, "chain_getFinalizedHead"));
  every(pace(100), askNonce);
  every(pace(400), () => ask(node, "system_accountNextIndex", hasty.id));
  every(pace(400), () => ask(node, "tessera_status"));
  every(
    () => 5000,
    () => askHistory(node),
  );
  every(pace(60), () => askSomething(node));
  every(pace(500), () => askAsShop(node));
  every(pace(380), () => askAsLibrary(node));
  every(() => luck.between(0, 1500), pay);
  every(pace(800), reuseNonce);
}

/** Asks for the bodies that the record lacks. */
export function fetchBodies(): void {
  for (const [hash, want] of view.wanted) {
    if (view.blocks.get(hash)?.body || want.tries > MAX_TRIES_FOR_A_BODY) {
      view.wanted.delete(hash);
      continue;
    }
    const node =
      want.tries === 0 && want.source?.connection
        ? want.source
        : luck.pick(connected().filter(({ status }) => status?.caughtUp));
    if (!node || now() < (want.notBefore ?? 0)) continue;
    want.notBefore = now() + 50 * ++want.tries;
    ask(node, "chain_getBlock", hash);
  }
}

const heard = new Set<Hex>();

/** It is never cut off, so it hears what no other node does. */
export async function overhear(node: Machine): Promise<void> {
  const listener: Listener = {
    // It lacks the feature Routes, so no node rests beside it (spec N13.1).
    mustLeave: () => node.hasNoWallets,
    onHeader(header) {
      if (view.blocks.has(header.hash)) return;
      view.see(header, node);
      record("header", { header: hex(header.encoded) });
    },
    onVote(vote, member, signature) {
      if (heard.has(signature)) return;
      heard.add(signature);
      record("vote", { ...vote, member, signature, node: node.name });
    },
  };
  while (!stage.isOver) {
    await until(() => node.connection && !node.hasNoWallets);
    const from = `${SUBNET}.200.${1 + (node.run % 200)}`;
    await listen({ host: node.host, port: Port.Peers }, genesis.hash, from, listener);
    await sleep(300);
  }
}
