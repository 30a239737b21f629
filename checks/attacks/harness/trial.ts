import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { Random } from "../../clients/random.js";
import type { Client } from "../../clients/repository.js";
import { Bench, type BenchSettings, type BlockAttack, type Cost, type Row } from "./bench.js";
import type { Measurements, Plan } from "./honest-user.js";
import type { Network } from "./network.js";
import { type Attack, megabytes, NotStaged, Scene } from "./scene.js";
import { sleepUntil } from "./time.js";
import { excessCosts, missedTargets, type Verdict, verdictOf, wrongOutcomes } from "./verdict.js";

export const FORMS = {
  full: {
    slotMillis: 6000,
    leadMillis: 12_000,
    slots: 6,
    // With the middle, these are the 12 peers that each end of a line would dial.
    relays: 11,
    paymentsPerSecond: 20,
    patienceMillis: 15_000,
  },
  short: {
    slotMillis: 1000,
    leadMillis: 25_000,
    slots: 3,
    relays: 0,
    paymentsPerSecond: 5,
    patienceMillis: 60_000,
  },
};

const HONEST_SENDERS = 24;
/** One slot of the full form. */
const REDIAL_MILLIS = 6000;

export interface TrialSettings {
  form: keyof typeof FORMS;
  clients: Client[];
  seed: string;
}

export interface Result {
  name: string;
  verdict: Verdict;
  /** What the attacker did to each node. */
  staged: string[];
  notStaged: string[];
  breaches: string[];
  /** By the honest user of a network. */
  measured?: Measurements;
  /** By an attack that needs no network. */
  rows?: Row[];
}

/** Runs one attack on a node of each chosen client, while an honest user measures the network. */
export async function trial(attack: Attack, network: Network, settings: TrialSettings) {
  const { slots, slotMillis } = FORMS[settings.form];
  const isShort = settings.form === "short";
  const scenes = (attack.once ? ["kestrel"] : settings.clients).map((client) => {
    const target = network.nodes.find((node) => node.client === client)!;
    const random = new Random(`${settings.seed}/${attack.name}/${client}`);
    return new Scene(network, target, random, slots, isShort);
  });
  const staged: string[] = [];
  const notStaged: string[] = [];
  const play = async (scene: Scene) => {
    try {
      staged.push(`${scene.target.client}: ${await attack.run(scene)}`);
    } catch (error) {
      if (!(error instanceof NotStaged)) throw error;
      notStaged.push(`${scene.target.client}: ${error.message}`);
    } finally {
      scene.end();
    }
  };

  const measured = await measureDuring(honestPlan(attack, network, settings), async () => {
    const earliestEnd = Date.now() + slots * slotMillis;
    if (attack.oneTargetAtATime) for (const scene of scenes) await play(scene);
    else await Promise.all(scenes.map(play));
    await sleepUntil(earliestEnd);
  });
  const breaches = [
    ...deaths(network),
    ...scenes.flatMap((scene) => scene.breaches),
    ...wrongOutcomes(measured),
    ...(isShort || attack.stallsFinality ? [] : missedTargets(measured, slotMillis)),
  ];
  const verdict = verdictOf(breaches, notStaged);
  return { name: attack.name, verdict, staged, notStaged, breaches, measured } satisfies Result;
}

/** Has each chosen client import an attack's blocks. A short form asks only that all accept them. */
export async function blockTrial(attack: BlockAttack, settings: BenchSettings): Promise<Result> {
  const bench = new Bench(settings);
  await attack.build(bench).finally(() => bench.close());
  const { rows, notStaged } = bench;
  const judged = rows.filter(({ block }) => !attack.unjudged?.includes(block));
  const breaches = settings.isShort ? [] : judged.flatMap(excessCosts);
  const staged = rows.map(describeRow);
  return {
    name: attack.name,
    verdict: verdictOf(breaches, notStaged),
    staged,
    notStaged,
    breaches,
    rows,
  };
}

function describeRow({
  block,
  client,
  transactions,
  fuel,
  worstMillis,
  transfers,
  ...cost
}: Row): string {
  const costs = ({ millis, diskBytes, keptBytes }: Cost) =>
    `${Math.round(millis)} ms, ${megabytes(keptBytes)} kept, ${megabytes(diskBytes)} written`;
  const size = `${transactions} transactions, ${Math.round(fuel / 1e6)} M fuel`;
  const beside = transfers ? `; transfers ${costs(transfers)}` : "";
  return `${client}: ${block} (${size}): ${costs(cost)}, at worst ${Math.round(worstMillis)} ms${beside}`;
}

function honestPlan(attack: Attack, network: Network, { form, seed }: TrialSettings): Plan {
  const { genesis, clock, nodes, members } = network;
  const { paymentsPerSecond, patienceMillis } = FORMS[form];
  // Votes are heard by their members' indices, which elections change.
  const kestrels = nodes.filter(({ client }) => client === "kestrel" && !attack.elections);
  return {
    genesis,
    clock,
    nodes: nodes.map(({ url, settings }) => ({ url, endpoint: settings.endpoint })),
    kestrelMembers: kestrels.flatMap(({ settings }) =>
      settings.keys.map((key) => members.indexOf(key)),
    ),
    paused: attack.stallsFinality
      ? { index: nodes.length - 1, redialMillis: REDIAL_MILLIS }
      : undefined,
    senderSeeds: network.takeAccounts(HONEST_SENDERS).map((sender) => sender.seed),
    address: `${network.takeSubnet()}.0.1`,
    seed: `${seed}/${attack.name}`,
    paymentsPerSecond,
    patienceMillis,
  };
}

async function measureDuring(plan: Plan, action: () => Promise<void>): Promise<Measurements> {
  const user = new Worker(new URL("honest-user.js", import.meta.url), { workerData: plan });
  try {
    await once(user, "message");
    await action();
    user.postMessage("over");
    return (await once(user, "message"))[0];
  } finally {
    await user.terminate();
  }
}

function deaths({ nodes }: Network): string[] {
  return nodes
    .filter((node) => node.exit !== null)
    .map(
      (node) => `${node.name} exited (${node.exit}): ${node.log().match(/.*Error.*/)?.[0] ?? ""}`,
    );
}
