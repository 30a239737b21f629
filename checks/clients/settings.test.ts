// A node that is set up wrongly must say what is wrong and stop, and never repeat a secret.

import assert from "node:assert/strict";
import { createServer } from "node:net";
import { describe, test } from "node:test";
import { hexToU8a } from "@polkadot/util";
import { makeGenesis } from "./genesis.js";
import { claimPorts } from "./ports.js";
import { type Client, CLIENTS } from "./repository.js";
import { type Settings, Shell, SIDE_BY_SIDE } from "./shell.js";
import { person } from "./wallet.js";

const TAKEN_PORT = await claimPorts();
const validator = person("validator");
const shell = Shell.temporary();

/** A name for the case, the settings that differ, and what the refusal must mention. */
type Mistake = [string, Settings, RegExp];

function mistakes(port: number): Mistake[] {
  const taken = `"127.0.0.1:${TAKEN_PORT}"`;
  const inUse = new RegExp(`${TAKEN_PORT}`);
  return [
    ["not-toml", { name: "= =" }, /toml|line/i],
    ["misspelt", { "validator.auto_resum": "false" }, /auto_resum/],
    ["quoted-bool", { "validator.auto_resume": `"false"` }, /auto_resume/],
    ["no-genesis", { genesis: undefined }, /genesis/],
    ["lost-genesis", { genesis: `"nothing.bin"` }, /nothing\.bin/],
    ["cut-genesis", { genesis: `"../cut.bin"` }, /genesis|cut\.bin/],
    ["altered-genesis", { genesis: `"../altered.bin"` }, /genesis|altered\.bin/],
    ["data-is-a-file", { data: `"node.toml"` }, /node\.toml/],
    ["no-port", { "rpc.listen": `"127.0.0.1"` }, /listen|127/],
    ["huge-port", { "network.listen": `"127.0.0.1:70000"` }, /listen|70000/],
    ["foreign-address", { "rpc.listen": `"192.0.2.1:${port}"` }, /192\.0\.2\.1/],
    ["bad-boot-node", { "network.boot_nodes": `["nowhere"]` }, /boot_nodes|nowhere/],
    ["negative-peers", { "network.max_peers": "-1" }, /max_peers/],
    ["taken-rpc", { "rpc.listen": taken }, inUse],
    ["taken-peers", { "network.listen": taken }, inUse],
    ["lost-seeds", { "validator.seed_file": `"nothing.txt"` }, /nothing\.txt/],
    ["cut-seed", { "validator.seed_file": `"../cut-seed.txt"` }, /seed/],
    ["mirror-in-data", { "validator.mirror": `"data/mirror"` }, /mirror/],
  ];
}

async function genesisFile(genesisMillis: number): Promise<Uint8Array> {
  return hexToU8a((await makeGenesis([validator], [], { genesisMillis, slotMillis: 1000 })).file);
}

const file = await genesisFile(1);
shell.write("genesis.bin", file);
shell.write("other.bin", await genesisFile(2));
shell.write("cut.bin", file.subarray(0, -9));
shell.write("altered.bin", file.with(-1, file.at(-1)! ^ 1));
shell.write("seeds.txt", `${validator.seed}\n`);
shell.write("cut-seed.txt", `${validator.seed.slice(0, -1)}\n`);
createServer().listen(TAKEN_PORT, "127.0.0.1").unref();

const portOf = (client: Client) => TAKEN_PORT + 1 + 3 * CLIENTS.indexOf(client);

function configure(client: Client, name: string, changes: Settings): string {
  const keys = { "validator.seed_file": `"../seeds.txt"`, "validator.mirror": `"mirror"` };
  return shell.configure(`${client}-${name}`, portOf(client), { ...keys, ...changes });
}

async function isRefused(line: string, says?: RegExp): Promise<void> {
  const output = await shell.isRefused(line, says);
  assert.ok(!output.includes(validator.seed.slice(2, 14)), `it shows a seed: ${output}`);
}

function refuses(client: Client, [name, changes, says]: Mistake): Promise<void> {
  return isRefused(`${client} run ${configure(client, name, changes)}`, says);
}

describe("a wrong setting is refused", SIDE_BY_SIDE, () => {
  for (const client of CLIENTS) {
    test(`by ${client}`, async (t) => {
      for (const mistake of mistakes(portOf(client))) {
        await t.test(mistake[0], () => refuses(client, mistake));
      }
      await t.test("a seed file for a configuration", () =>
        isRefused(`${client} run --config seeds.txt`),
      );
    });
  }
});

test("Kestrel has no setting that lets a client move its clock", async () => {
  await refuses("kestrel", ["clock", { "test.clock_skips": "true" }, /test is not a setting/]);
});

test("a signer says what is wrong too, though it has fewer classes", async () => {
  const misspelt = configure("kestrel", "signer", { "signer.lisen": `"127.0.0.1:1"` });
  await isRefused(`kestrel signer ${misspelt}`, /signer/);
});

test("a folder serves one chain and one client", async () => {
  for (const client of CLIENTS) {
    const used = configure(client, "used", {});
    await shell.succeeds(`${client} init ${used}`);
    await isRefused(`${client} history import ${used} --file genesis.bin`, /text|history/);
    await refuses(client, ["used", { genesis: `"../other.bin"` }, /chain|genesis/]);
  }
  for (const [client, other] of [CLIENTS, CLIENTS.toReversed()]) {
    await refuses(client, ["stranger", { data: `"../${other}-used/data"` }, /chain|data/]);
  }
});
