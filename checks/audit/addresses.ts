// A node that restarts while its boot node is down finds a peer that it once knew (docs/operating.md).

import { setTimeout as sleep } from "node:timers/promises";
import { Cast } from "./cast.js";
import { found, type Plan } from "./network.js";
import { History } from "./record.js";
import { eventually } from "./shell.js";

const DEADLINE_MILLIS = 60_000;
/** Longer than the back-off of spec N5. */
const ALONE_MILLIS = 8_000;

export async function auditAddresses(seed: string, folder: string, port: number, history: History) {
  const plans: Plan[] = [
    { name: "boot", client: "kestrel", seeds: [] },
    { name: "other", client: "ordo", seeds: [] },
    { name: "subject", client: "kestrel", seeds: [] },
  ];
  const { network } = await found(new Cast(seed), plans, folder, port, new History());
  const [boot, other, subject] = network.nodes;
  boot.configure([], { discovery: true, known: true });
  other.configure([boot.port], { discovery: true, known: true });
  // Nobody can dial it, so any peer is one that it found.
  subject.configure([boot.port], { discovery: true });
  const hasPeers = async (count: number, what: string) => {
    const peers = async () => (await subject.ask("system_health"))?.peers;
    const has = await eventually(DEADLINE_MILLIS, async () => (await peers()) === count);
    history.probe("addresses", has, `${what}, it had ${await peers()} peers and not ${count}`);
  };
  const gone = new AbortController();
  void subject.attend(gone.signal, () => {});
  try {
    network.nodes.forEach((node) => node.start());
    await hasPeers(2, "at first");
    await boot.stop();
    for (const signal of ["SIGTERM", "SIGKILL"] as const) {
      await subject.stop(signal);
      subject.start();
      await hasPeers(1, `after ${signal}`);
    }

    await subject.stop();
    subject.wipe("data/addresses");
    subject.start();
    await sleep(ALONE_MILLIS);
    await hasPeers(0, "without its addresses");
  } finally {
    gone.abort();
    await network.stop();
  }
}
