// One network, from its genesis to the last question.

import { Random } from "../clients/random.js";
import { Cast } from "./cast.js";
import { Crowd } from "./crowd.js";
import { examineDisks } from "./disks.js";
import { BYSTANDERS } from "./ledger.js";
import { found } from "./network.js";
import { probeNode } from "./probes.js";
import type { History } from "./record.js";
import { Story } from "./story.js";

export async function auditFaults(seed: string, folder: string, port: number, history: History) {
  const cast = new Cast(seed, BYSTANDERS);
  const { network, genesisHash } = await found(cast, cast.plans(), folder, port, history);
  const { nodes } = network;
  const crowd = new Crowd(genesisHash, cast.users, nodes, history, new Random(`${seed} crowd`));
  try {
    crowd.arrive();
    await new Story(cast, network, crowd, history, new Random(`${seed} story`)).play();
    for (const node of nodes.filter(({ running }) => running)) {
      console.log(`Probing ${node.name}`);
      await crowd.askForEveryJustification(node);
      await probeNode(node, cast, history);
    }
    await network.stop();
    await examineDisks(nodes, history);
  } finally {
    crowd.leave();
    await network.stop();
  }
}
