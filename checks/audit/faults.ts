// One network, from its genesis to the last question.

import { mkdirSync, writeFileSync } from "node:fs";
import { hexToU8a } from "@polkadot/util";
import { Random } from "../clients/random.js";
import { Cast } from "./cast.js";
import { Crowd } from "./crowd.js";
import { examineDisks } from "./disks.js";
import { Network } from "./network.js";
import { probeNode } from "./probes.js";
import type { History } from "./record.js";
import { Story } from "./story.js";

const SLOT_MILLIS = 500;
/** Nodes with new logs vote only if they were up before slot 0 (spec S2). */
const LEAD_MILLIS = 25_000;

export async function auditFaults(seed: string, folder: string, port: number, history: History) {
  const cast = new Cast(seed);
  const clock = { genesisMillis: Date.now() + LEAD_MILLIS, slotMillis: SLOT_MILLIS };
  const genesis = await cast.genesis(clock);
  mkdirSync(folder);
  writeFileSync(`${folder}/genesis.bin`, hexToU8a(genesis.file));
  const users = cast.users.map(({ id }) => id);
  history.add({ kind: "setup", genesisHash: genesis.hash, ...clock, users });

  const network = new Network(cast.plans(), folder, port, history);
  const { nodes } = network;
  const crowd = new Crowd(genesis.hash, cast.users, nodes, history, new Random(`${seed} crowd`));
  for (const signal of ["SIGINT", "SIGTERM"]) {
    process.once(signal, () => network.stop().then(() => process.exit(2)));
  }
  try {
    crowd.arrive();
    await new Story(cast, network, crowd, history, new Random(`${seed} story`)).play();
    for (const node of nodes.filter(({ running }) => running)) {
      console.log(`Probing ${node.name}`);
      await probeNode(node, cast, history);
    }
    await network.stop();
    await examineDisks(nodes, history);
  } finally {
    crowd.leave();
    await network.stop();
  }
}
