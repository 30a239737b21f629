// A forger has every key of the first set, as it could once their stake is free. It finalizes a chain
// of its own from genesis, and is the only peer of a newcomer whose checkpoint is older than the lock.
//
// Must hold: `kestrel join` refuses (spec N11). That it takes the forged chain when told to go ahead
// shows that the forgery is good.

import { execFile } from "node:child_process";
import { TERMS } from "../harness/network.js";
import { configure } from "../harness/node.js";
import type { Attack, Scene } from "../harness/scene.js";
import { currentSlot, sleepUntil, slotStart, waitFor } from "../harness/time.js";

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
    // The network may be too old for a second launch (spec S2).
    const hideout = network.nodeSettings("kestrel", network.members, { bootNodes: [] });
    configure(hideout);
    const trusted = await kestrel("history", "trust", "--config", `${hideout.home}/node.toml`);
    scene.mustHappen(trusted.isDone, `the forger's logs were not trusted: ${trusted.output}`);
    const forger = network.addNode("kestrel", network.members, hideout);
    const join = (...flags: string[]) => {
      const settings = network.nodeSettings("kestrel", [], {
        bootNodes: [forger.settings.endpoint],
      });
      configure(settings);
      return kestrel("join", "--config", `${settings.home}/node.toml`, ...flags);
    };
    const hasFinalized = async () =>
      (await forger.ask("tessera_status"))?.progress.finalized.number > 0;
    scene.mustHappen(await waitFor(PATIENCE_MILLIS, hasFinalized), "the forger finalized nothing");
    // It names the first set, which both chains share, and by now the real one may have changed.
    const printed = await kestrel("checkpoint", "--rpc", new URL(forger.url).host);
    const [checkpoint, expiry] = /\d+:0x\w+:(\d+)/.exec(printed.output) ?? [];
    scene.mustHappen(checkpoint, `there was no dated checkpoint: ${printed.output}`);
    const lockEnd = currentSlot(network.clock) + TERMS.lock;
    scene.mustHold(Number(expiry) <= lockEnd, "dated a checkpoint past the lock");
    await sleepUntil(slotStart(network.clock, lockEnd + 1));

    const unwary = await join("--checkpoint", checkpoint);
    const told = await join("--checkpoint", checkpoint, "--allow-expired");
    const [forged, real] = await Promise.all(
      [forger, target].map((node) => node.ask("chain_getBlockHash", 1)),
    );
    await forger.kill();

    scene.mustHold(!unwary.isDone, "joined the forged chain");
    scene.mustHappen(forged !== real, "the forger's chain is the real one");
    scene.mustHappen(told.isDone, `the forgery was no good: ${told.output}`);
    return `forged a chain, and the newcomer said: ${unwary.output.trim().split("\n").at(-1)}`;
  },
};
