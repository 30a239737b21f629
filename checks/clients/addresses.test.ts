// A node that restarts while its boot node is down finds a peer that it once knew (docs/operating.md).

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { hexToU8a } from "@polkadot/util";
import { makeGenesis } from "./genesis.js";
import { Node } from "./network.js";
import { claimPorts } from "./ports.js";
import type { Client } from "./repository.js";
import { eventually, type Settings, Shell } from "./shell.js";
import { person } from "./wallet.js";

/** Longer than the back-off of spec N5. */
const ALONE_MILLIS = 8_000;
const PORT = await claimPorts();
const shell = Shell.temporary();

test("Kestrel finds its peers again without its boot node", async (t) => {
  const clock = { genesisMillis: Date.now(), slotMillis: 1000 };
  shell.write("genesis.bin", hexToU8a((await makeGenesis([person("absent")], [], clock)).file));
  const booted = { "network.boot_nodes": `["127.0.0.1:${PORT}"]` };
  function start(client: Client, name: string, port: number, settings: Settings): Node {
    shell.configure(name, port, settings);
    const node = new Node(client, `${shell.folder}/${name}`, port + 1);
    t.after(() => node.kill());
    return node;
  }
  // Nobody can dial it, so any peer is one that it found.
  const startSubject = () =>
    start("kestrel", "subject", PORT + 6, { ...booted, "network.advertise": `"127.0.0.1:1"` });

  const boot = start("kestrel", "boot", PORT, {});
  start("ordo", "other", PORT + 3, booted);
  let subject = startSubject();
  const peers = async () => (await subject.rpc("system_health")).peers;
  await eventually("it met both nodes", async () => (await peers()) === 2);
  await boot.kill();
  for (const signal of ["SIGTERM", "SIGKILL"] as const) {
    await subject.kill(signal);
    subject = startSubject();
    await eventually(`it found a peer after ${signal}`, async () => (await peers()) === 1);
  }

  await subject.kill();
  rmSync(`${subject.folder}/data/addresses`, { recursive: true });
  subject = startSubject();
  await eventually("it answered", async () => (await peers()) >= 0);
  await sleep(ALONE_MILLIS);
  assert.equal(await peers(), 0, "it was the addresses that did it");
});
