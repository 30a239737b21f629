// A forger has every key of the first set, as it could once their stake is free. It finalizes a chain
// of its own from genesis, and is the only peer of a newcomer whose checkpoint is older than the lock.
//
// Must hold: `kestrel join` refuses (spec N11). That it takes the forged chain when told to go ahead
// shows that the forgery is good.

import { execFile } from "node:child_process";
import { TERMS } from "../harness/network.js";
import { configure } from "../harness/node.js";
import type { Attack, Scene } from "../harness/scene.js";
import { Finalized } from "../harness/staking.js";
import { sleepUntil, slotStart, waitFor } from "../harness/time.js";

const PATIENCE_MILLIS = 120_000;

export const forgedHistory: Attack = {
  name: "forged-history",
  summary: "Retired keys forge a chain for a newcomer with an old checkpoint",
  elections: true,
  once: true,
  async run(scene: Scene) {
    const { network, target } = scene;
    const kestrel = (...args: string[]) =>
      new Promise<{ isDone: boolean; output: string }>((resolve) =>
        execFile(
          target.settings.launcher,
          args,
          { timeout: PATIENCE_MILLIS },
          (error, stdout, stderr) => resolve({ isDone: !error, output: stdout + stderr }),
        ),
      );
    const forger = network.addNode("kestrel", network.members, { bootNodes: [] });
    const join = (...flags: string[]) => {
      const settings = network.nodeSettings("kestrel", [], {
        bootNodes: [forger.settings.endpoint],
      });
      configure(settings);
      return kestrel("join", "--config", `${settings.home}/node.toml`, ...flags);
    };
    // Both chains hold genesis, so this is a checkpoint that the real chain once gave.
    const firstSet = Buffer.from(network.genesis.slice(2), "hex").readUIntLE(0, 6);
    const checkpoint = `${firstSet}:${network.genesis}`;
    const expired = `${checkpoint}:${TERMS.lock}`;

    const hasForged = async () =>
      (await forger.ask("tessera_status"))?.finalized.number > 2 * TERMS.period;
    scene.mustHappen(await waitFor(PATIENCE_MILLIS, hasForged), "the forger finalized too little");
    await sleepUntil(slotStart(network.clock, TERMS.lock + 1));
    const attempts = {
      "an expired checkpoint": ["--checkpoint", expired],
      "a checkpoint with no date": ["--checkpoint", checkpoint],
      "a genesis older than the lock": ["--from-genesis"],
    };
    const fooled = [];
    for (const [name, flags] of Object.entries(attempts)) {
      if ((await join(...flags)).isDone) fooled.push(name);
    }
    const told = await join("--checkpoint", expired, "--allow-expired");
    const forged = await forger.ask("chain_getBlockHash", 1);
    await forger.kill();

    // --from-genesis is itself an instruction to trust every set, and the guide says what that risks.
    fooled
      .slice()
      .filter((name) => !name.includes("genesis"))
      .forEach((name) => scene.mustHold(false, `joined the forged chain from ${name}`));
    await Finalized.latest(scene);
    scene.mustHappen(
      forged !== (await target.ask("chain_getBlockHash", 1)),
      "the forger's chain is the real one",
    );
    scene.mustHappen(told.isDone, `the forgery was no good: ${told.output}`);
    return `forged a chain; joined by ${fooled}`;
  },
};
