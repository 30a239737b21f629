// Stages the stalls of docs/recovery.md ("When finality stops") and docs/limits.md, one after
// another. In each, /health must name the way out, and that way must bring finality back.

import { appendFileSync, cpSync, rmSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TSR } from "../../attacks/protocol/transactions.js";
import { CODE } from "../../clients/genesis.js";
import { chosenParts } from "../../clients/parts.js";
import { ROOT } from "../../clients/repository.js";
import { abortingAfter, programWith } from "../../clients/small-program.js";
import { elections } from "../../clients/stake.js";
import { type Person, person, soleCouncillor, tx, Wallet } from "../../clients/wallet.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged } from "../harness/staging.js";
import { LAYOUTS } from "./layouts.js";
import { Scene } from "./scene.js";

type Stalls = Record<string, (scene: Scene, site: Site) => Promise<void>>;

const LOCK_SLOTS = 60;
const NOTICE_BLOCKS = 10;
const STAKE = 1000n * TSR;
const TERMS = { period: 50, epoch: 10_000, lock: LOCK_SLOTS, seats: 4, minStake: STAKE };
const COUNCILLOR = person("payer 0");

const remove = (node: Node, path: string) => rmSync(`${node.home}/${path}`, { recursive: true });
const copy = (node: Node, from: string, to: string) =>
  cpSync(`${node.home}/${from}`, `${node.home}/${to}`, { recursive: true });

/** Each operator in turn gets its data folder from before its last restart. */
async function restoreEach(scene: Scene, afterwards: (holder: Node) => Promise<void>) {
  await scene.restart(scene.holders, (node) => copy(node, "data", "backup"));
  await scene.finalityReturns();
  for (const holder of scene.holders) {
    await scene.restart([holder], () => {
      remove(holder, "data");
      copy(holder, "backup", "data");
    });
    await afterwards(holder);
  }
}

const OF_THE_GUIDE: Stalls = {
  async "a node has no peers"(scene) {
    const [peer] = [...scene.ours.sentries, ...scene.theirs.voters];
    peer.process!.kill("SIGSTOP");
    await scene.healthSays(/cut_off/, /boot_nodes/);
    peer.process!.kill("SIGCONT");
  },

  async "validators are down, and resume by themselves"(scene) {
    await scene.restart(scene.theirs.voters, () =>
      scene.healthSays(/stalled|cut_off/, /validators that are missing|boot_nodes/),
    );
  },

  async "the clients disagree"(scene) {
    const { holder, voters } = scene.ours;
    const ordo = scene.voters.find((node) => node.client === "ordo")!;
    const plant = (name?: string) =>
      scene.restart([ordo], () => ordo.configure({ "test.plant": name }));
    await plant(`wrong-root@${(await ordo.finalized()) + (voters.includes(ordo) ? 25 : 5)}`);
    if (voters.includes(ordo)) {
      await scene.healthSays(/dispute/, /--choose/);
      await holder.command("signer", "--choose", "kestrel");
      await scene.kestrel.reach((await scene.kestrel.finalized()) + 3);
      await plant();
      await holder.command("signer", "--choose", "both");
    } else {
      await scene.healthSays(/alarm/, /One client has a bug/);
      await plant();
    }
  },
};

const WITH_NO_OPERATOR: Stalls = {
  async "all are restored to before their last restart"(scene) {
    await restoreEach(scene, () => scene.finalityReturns("after the restore, finality"));
  },
};

const OF_LOGS: Stalls = {
  async "all are restored to before their last restart, and then trusted"(scene) {
    await restoreEach(scene, async (holder) => {
      await scene.standstill();
      await scene.healthSays(/stalled|catching_up/, /history trust/);
      await scene.restart([holder], (node) => node.command("history", "trust"));
      await scene.finalityReturns();
    });
  },

  async "the logs are untrusted"(scene) {
    await scene.restart(scene.holders, (node) => remove(node, "mirror"));
    await scene.healthSays(/stalled|catching_up/, /history trust/);
    await scene.standstill();
    await scene.restart(scene.holders, (node) => node.command("history", "trust"));
  },

  async "the logs are lost, so the round is skipped"(scene) {
    await scene.restart(scene.holders, (node) => {
      remove(node, "data/signing");
      remove(node, "mirror");
    });
    await scene.healthSays(/stalled|catching_up/, /history skip/);
    const last = `${await scene.standstill()}`;
    await scene.restart([...new Set([...scene.voters, ...scene.holders])], async (node) => {
      if (scene.voters.includes(node)) {
        await node.command("history", "skip", "--round", "1000000", "--give-up-above", last);
      }
      if (scene.holders.includes(node)) await node.command("history", "trust");
    });
  },
};

const OF_THE_LIMITS: Stalls = {
  // Kestrel ships with no setting for its clock. The next stall puts it in the same state.
  async "clocks are ahead by more than the lock"(scene) {
    const ordos = scene.voters.filter((node) => node.client === "ordo");
    const setClocks = (offset?: number) =>
      scene.restart(ordos, (node) => node.configure({ "test.clock_offset_millis": offset }));
    await setClocks(10 * LOCK_SLOTS * 1000);
    for (const ordo of ordos)
      await staged("it expires", async () => (await ordo.status())?.expired);
    await setClocks();
  },

  async "an outage lasts as long as the lock"(scene) {
    const [set, block, endSlot] = (await scene.kestrel.status()).checkpoint.split(":");
    await scene.restart(scene.all, () => sleep(LOCK_SLOTS * 1000));
    await scene.healthSays(/expired/, /Check the clock. Then set checkpoint/);
    const checkpoint = [set, block, Number(endSlot) + 86_400].join(":");
    await scene.restart(scene.nodes, (node) => node.configure({ checkpoint }));
  },

  async "a program aborts in a later block"(scene, site) {
    const { kestrel } = scene;
    const last = (await kestrel.finalized()) + NOTICE_BLOCKS + 1;
    const call = tx.upgrade.schedule(await programWith(abortingAfter(last)), last - 1);
    const transaction = new Wallet(site.genesis).sign(COUNCILLOR, call);
    await staged("the schedule is taken", async () => !(await kestrel.submit(transaction)));
    await Promise.all(scene.nodes.map((node) => node.reach(last)));
    const replaces = await kestrel.ask("state_getStorageHash", CODE);
    const code = `${ROOT}runtime/build/tessera-test.wasm`;
    const entry = `[[substitutes]]\nfrom = ${last}\nreplaces = "${replaces}"\ncode = "${code}"\n`;
    await scene.restart(scene.nodes, (node) => appendFileSync(node.config, entry));
  },
};

const withALock = (members: Person[]) => [
  soleCouncillor(COUNCILLOR),
  ...elections(
    TERMS,
    members.map((member) => [member, STAKE]),
    STAKE,
  ),
];

const KINDS = [
  {
    kind: "a restore",
    stalls: WITH_NO_OPERATOR,
    todo: "known bug old-folders-halt-the-chain: after the restore, finality stays",
  },
  { kind: "outages", stalls: OF_THE_GUIDE },
  { kind: "old and lost logs", stalls: OF_LOGS },
  { kind: "the limits", stalls: OF_THE_LIMITS, state: withALock },
];
const PARTS = KINDS.flatMap((each) =>
  Object.entries(LAYOUTS).map(([layout, layOut]) => ({
    ...each,
    name: `${each.kind} ${layout}`,
    layOut,
  })),
);

for (const { name, stalls, state, todo, layOut } of chosenParts(PARTS, (part) => [part.name])) {
  test(`finality comes back from ${name}`, { todo }, async (t) => {
    Site.expectsFailure = !!todo;
    const site = await Site.open({ validators: 4, state });
    t.after(() => site.watch?.end());
    const scene = new Scene(await layOut(site));
    t.after(() => Promise.all(scene.all.map((node) => node.stop())));
    scene.all.forEach((node) => node.start());
    await scene.finalityReturns();
    for (const [stall, stage] of Object.entries(stalls)) {
      t.diagnostic(`${new Date().toISOString()} ${stall}`);
      await stage(scene, site);
      await scene.finalityReturns();
    }
  });
}
