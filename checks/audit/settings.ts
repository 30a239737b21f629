// A node that is set up wrongly must say what is wrong and stop, and never repeat a secret.

import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { hexToU8a } from "@polkadot/util";
import { type Client, CLIENTS } from "../clients/repository.js";
import { Cast } from "./cast.js";
import type { Operator } from "./operator.js";

/** A name for the case, the settings that differ, and what the refusal must mention. */
type Mistake = [string, Record<string, string | undefined>, RegExp];

function mistakes(port: number): Mistake[] {
  const taken = `"127.0.0.1:${port + 3}"`;
  const inUse = new RegExp(`${port + 3}`);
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

export async function auditSettings(operator: Operator, seed: string, port: number) {
  const cast = new Cast(seed);
  const secret = cast.validators[0].seed;
  const write = (file: string, contents: string | Uint8Array) =>
    writeFileSync(`${operator.folder}/${file}`, contents, { mode: 0o600 });
  const genesis = async (genesisMillis: number) =>
    hexToU8a((await cast.genesis({ genesisMillis, slotMillis: 1000 })).file);
  const file = await genesis(1);
  write("genesis.bin", file);
  write("other.bin", await genesis(2));
  write("cut.bin", file.subarray(0, -9));
  write("altered.bin", file.with(-1, file.at(-1)! ^ 1));
  write("seeds.txt", `${secret}\n`);
  write("cut-seed.txt", `${secret.slice(0, -1)}\n`);

  const configure = (client: Client, name: string, changes: Mistake[1]) => {
    const settings = {
      genesis: `"../genesis.bin"`,
      data: `"data"`,
      "network.listen": `"127.0.0.1:${port}"`,
      "rpc.listen": `"127.0.0.1:${port + 1}"`,
      "http.listen": `"127.0.0.1:${port + 2}"`,
      "validator.seed_file": `"../seeds.txt"`,
      "validator.mirror": `"mirror"`,
      ...changes,
    };
    const lines = Object.entries(settings).filter(([, value]) => value !== undefined);
    mkdirSync(`${operator.folder}/${client}-${name}`, { recursive: true });
    write(`${client}-${name}/node.toml`, lines.map((line) => `${line.join(" = ")}\n`).join(""));
    return `--config ${client}-${name}/node.toml`;
  };
  const isRefused = async (client: Client, [name, changes, says]: Mistake) => {
    const output = await operator.isRefused(
      `${client} run ${configure(client, name, changes)}`,
      says,
    );
    operator.expect(!output.includes(secret.slice(2, 14)), `${client} shows a seed for ${name}`);
  };

  const squatter = createServer().listen(port + 3, "127.0.0.1");
  for (const client of CLIENTS) {
    for (const mistake of mistakes(port)) await isRefused(client, mistake);
    const output = await operator.isRefused(`${client} run --config seeds.txt`);
    operator.expect(
      !output.includes(secret.slice(2, 14)),
      `${client} shows a seed file: ${output}`,
    );
    const used = configure(client, "used", {});
    await operator.succeeds(`${client} init ${used}`);
    await operator.isRefused(`${client} history import ${used} --file genesis.bin`, /text|history/);
    await isRefused(client, ["used", { genesis: `"../other.bin"` }, /chain|genesis/]);
  }
  for (const host of ["0.0.0.0", "[::]"]) {
    const settings = { "test.clock_skips": "true", "rpc.listen": `"${host}:${port + 1}"` };
    await isRefused("kestrel", ["public-clock", settings, /clock_skips/]);
  }
  for (const [client, other] of [CLIENTS, CLIENTS.toReversed()]) {
    await isRefused(client, ["stranger", { data: `"../${other}-used/data"` }, /chain|data/]);
  }
  await once(squatter.close(), "close");
}
