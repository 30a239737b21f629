/** The file that docs/configuration.md describes. Tables that Ordo does not use are ignored. */

import { readFileSync } from "node:fs";
import { homedir } from "node:os";
import { dirname, resolve } from "node:path";
import { parse } from "smol-toml";
import { fromHex } from "../codec/scale.js";
import { KeyPair } from "../crypto.js";
import { parseAddress } from "../network/addresses.js";

export type Config = ReturnType<typeof readConfig>;

export function readConfig(file: string) {
  const toml = parse(readFileSync(file, "utf8")) as Record<string, any>;

  /** The default also gives the type. */
  function setting<T>(name: string, fallback: T): T {
    const value = name.split(".").reduce((table, key) => table?.[key], toml) ?? fallback;
    const sameType = Object.getPrototypeOf(value) === Object.getPrototypeOf(fallback);
    if (!sameType) throw new Error(`${file}: ${name} must be like ${JSON.stringify(fallback)}`);
    return value as T;
  }
  function path(name: string, fallback = ""): string {
    const value = setting(name, fallback);
    if (!value) throw new Error(`${file}: ${name} is required`);
    return resolve(dirname(file), value.replace(/^~(?=\/|$)/, homedir()));
  }
  function address(name: string, fallback: string) {
    const parsed = parseAddress(setting(name, fallback));
    if (!parsed) throw new Error(`${file}: ${name} must be host:port`);
    return parsed;
  }

  return {
    name: setting("name", "node"),
    genesis: path("genesis"),
    data: path("data"),
    listen: address("network.listen", "0.0.0.0:30333"),
    advertise: setting("network.advertise", ""),
    bootNodes: setting<string[]>("network.boot_nodes", []),
    maxPeers: setting("network.max_peers", 25),
    validatorPeers: setting("network.validator_peers", 10),
    discovery: setting("network.discovery", true),
    rpc: address("rpc.listen", "127.0.0.1:9944"),
    pairs: toml.validator ? readSeeds(path("validator.seed_file", "seeds.txt")) : [],
    mirror: path("validator.mirror", "~/.local/state/ordo/mirror"),
    autoResume: setting("validator.auto_resume", true),
    clockOffsetMillis: setting("test.clock_offset_millis", 0),
    plant: setting("test.plant", ""),
  };
}

function readSeeds(file: string): KeyPair[] {
  const lines = readFileSync(file, "utf8").toLowerCase().split("\n");
  const seeds = new Set(lines.map((line) => line.replace(/#.*/, "").trim()).filter(Boolean));
  return [...seeds].map((seed) => {
    if (!/^0x[0-9a-f]{64}$/.test(seed)) throw new Error(`${file}: a seed is 0x and 64 hex digits`);
    return new KeyPair(fromHex(seed));
  });
}
