// An operator's mistake: a node is started with a seed file that every user of the machine can read.
//
// Must hold: it refuses to start, and names the file.

import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import { Signer } from "../protocol/transactions.js";

const START_MILLIS = 90_000;

export const openSeedFile: Attack = {
  name: "open-seed-file",
  summary: "A node is started with a seed file that others can read",
  async run(scene: Scene) {
    const key = new Signer(scene.random.bytes(32));
    const node = scene.network.addNode(scene.target.client, [key], { seedFileMode: 0o644 });
    const isDecided = () => node.exit !== null || node.ask("system_name");
    const decided = await waitFor(START_MILLIS, isDecided);
    const { exit } = node;
    await node.kill();

    scene.mustHappen(decided, "the node neither started nor stopped");
    scene.mustHold(exit, "accepted a seed file of mode 644");
    scene.mustHappen(!exit || node.log().includes("seeds.txt"), `it stopped with: ${node.log()}`);
    return "started a node with a seed file of mode 644";
  },
};
