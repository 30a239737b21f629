// The commands that outside scripts rely on: their flags, report fields and refusals.

import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { once } from "node:events";
import { createServer } from "node:net";
import { CLIENTS, ROOT } from "../clients/repository.js";
import { Connection } from "./connection.js";
import { accountKey, ENDOWMENT } from "./ledger.js";
import { Operator } from "./operator.js";
import { History } from "./record.js";
import { auditSettings } from "./settings.js";
import { describe, eventually, launch, run } from "./shell.js";
import { hexToU8a, u8aToBigInt, u8aToHex } from "@polkadot/util";
import { ed25519PairFromSeed } from "@polkadot/util-crypto";

const HUGE = "123456789012345678901234567890";
const START_MILLIS = 120_000;
const SCENARIO = `${ROOT}lab/scenarios/steady.toml`;

export async function auditCommands(seed: string, folder: string, port: number, history: History) {
  // Scripts meet folders with spaces in their names.
  const operator = new Operator(`${folder}/some place`, history);
  mkdirSync(operator.folder, { recursive: true });
  const parts = { help, reports, badFlags, conform, labUp, settings: auditSettings };
  for (const [name, part] of Object.entries(parts)) {
    console.log(`Commands: ${name}`);
    await part(operator, seed, port);
  }
}

async function help(operator: Operator): Promise<void> {
  const commands = ["test", "lab", "lab up", "lab diff", "lab sim", "lab run", "lab bench import"];
  const ofNodes = CLIENTS.flatMap((client) => [client, `${client} run`, `${client} conform`]);
  for (const command of [...commands, ...ofNodes]) {
    await operator.succeeds(`${command} --help`, /usage/i);
  }
}

async function reports(operator: Operator, seed: string, port: number): Promise<void> {
  const report = async (command: string, fields: string, ...more: string[]) => {
    const file = `new/${command.replaceAll(/\W+/g, "-")}.json`;
    await operator.succeeds(`${command} --report ${file}`, /./, ...more);
    const written = JSON.parse(operator.read(file) || "{}");
    for (const field of fields.split(" ")) {
      const type = typeof written[field];
      // Ordo is timed with no pool, so that figure must be null and not a guess.
      const isUnmeasured = command.endsWith("ordo") && field === "pooled_p99_ms";
      const isRight = isUnmeasured ? written[field] === null : ["number", "boolean"].includes(type);
      operator.expect(isRight, `${command}: ${field} is ${written[field]}`);
    }
  };
  for (const odd of [`-${seed.replace("-", "")}`, HUGE]) {
    await report(`lab diff --seed ${odd} --transactions 1`, "transactions blocks mismatches");
    await report(`lab sim --seed ${odd} --runs 2`, "runs violations");
    await operator.succeeds(`lab run --dry-run --seed ${odd}`, /./, SCENARIO);
  }
  const figures =
    "state_bytes pooled_p99_ms unseen_p99_ms catch_up_blocks_per_s peak_rss_bytes wrong_roots";
  const bench = `lab bench import --accounts 5000 --blocks 5 --cores 2`;
  await report(`${bench} --seed -${HUGE}`, figures);
  await report(`${bench} --seed ${seed} --client ordo`, figures);

  const tiny = ["[run]", `duration = "15 slots"`, "[chain]", "slot_millis = 1000"];
  const parts = ["[groups.validator]", "count = 4", "[streams.load]", "rate = 10"];
  writeFileSync(`${operator.folder}/tiny.toml`, [...tiny, ...parts].join("\n"));
  await report(
    `lab run tiny.toml --seed -${HUGE} --dir tiny --port ${port + 150}`,
    "passed violations processes finality_p99_s",
  );
}

async function badFlags(operator: Operator): Promise<void> {
  const commands = [
    "test nothing",
    "lab nothing",
    "lab diff --seed x",
    "lab diff --transactions -5",
    "lab diff --transactions 1 --first false",
    "lab sim --runs 0",
    "lab sim --runs -1",
    "lab sim --runs 1 --report /dev/null/report.json",
    "lab run nothing.toml",
    "lab run .",
    "lab bench import --accounts 0 --blocks 4",
    "lab bench import --accounts 5000 --blocks 0",
    "lab bench import --accounts 5000 --blocks 4 --cores 0",
    "lab bench import --client nothing",
    "lab up --dir bad --kestrel 0 --ordo 0",
    "lab up --dir bad --kestrel -1",
    "lab up --dir bad --slot-millis 0",
    "lab up --dir bad --rate -1",
    "lab up --dir /dev/null/up",
    ...CLIENTS.flatMap((client) => [`${client} nothing`, `${client} run`]),
    ...CLIENTS.flatMap((client) => [`${client} run --config nothing`, `${client} run --config .`]),
  ];
  for (const command of commands) await operator.isRefused(command);
}

async function conform(operator: Operator): Promise<void> {
  const failure = /^\{"error": ?"/;
  const script: [string, RegExp][] = [
    ...[
      "{",
      "[]",
      "7",
      "null",
      "{}",
      `{"op":"nothing"}`,
      `{"op":"trie_root"}`,
      "[".repeat(50_000),
    ].map((line): [string, RegExp] => [line, failure]),
    [`{"op":"trie_root","pairs":[["0x1","0x"]]}`, failure],
    [`{"op":"trie_root","pairs":[["0x01"]]}`, failure],
    [`{"op":"verify","key":7,"message":"0x","signature":"0x"}`, failure],
    [`{"op":"verify","key":"0x","message":"0x","signature":"0x00"}`, /"valid": ?false/],
    [`{"op":"check_code","code":"0x"}`, /^(?=.*"valid": ?false).*"reason"/],
    [`{"op":"trie_root","pairs":[["0x${"00".repeat(5_000)}","0x"],["0x","0x"]]}\r`, /"root"/],
    [
      `{"op":"trie_root","pairs":[]}`,
      /0x03170a2e7597b7b7e3d84c05391d139a62b157e78786d8c082f29dcf4c111314/,
    ],
  ];
  for (const client of CLIENTS) {
    const input = script.map(([line]) => line).join("\n");
    const answers = (await run(operator.folder, [client, "conform"], input)).output.split("\n");
    script.forEach(([line, wanted], index) => {
      const what = `${client} conform answered ${line.slice(0, 80)} with ${answers[index]}`;
      operator.expect(wanted.test(answers[index]), what);
    });
  }
}

async function labUp(operator: Operator, _: string, port: number): Promise<void> {
  const ports = `--peer-port ${port + 100} --rpc-port ${port + 110} --http-port ${port + 120}`;
  const command = `lab up --kestrel 1 --ordo 1 --slot-millis 1000 --rate 5 --dir up ${ports}`;
  const squatter = createServer().listen(port + 111, "127.0.0.1");
  await operator.isRefused(command);
  await once(squatter.close(), "close");

  // The second run finds the folder of the first.
  for (const signal of ["SIGTERM", "SIGINT"] as const) {
    const started = Date.now();
    const { child, exit } = launch(operator.folder, command.split(" "));
    const isUp = await eventually(
      START_MILLIS,
      () => operator.writtenAt("up/network.json") > started,
    );
    const { nodes = [], accounts = [] } = JSON.parse(
      isUp ? operator.read("up/network.json") : "{}",
    );
    for (const node of nodes) await visit(operator, node, accounts[0].seed);
    if (isUp && signal === "SIGINT") {
      await operator.isRefused(command);
      operator.expect(
        existsSync(`${operator.folder}/up/network.json`),
        "a second lab up took the folder",
      );
    }
    child.kill(signal);
    const left = describe([command], await exit);
    operator.expect(isUp, left);
    for (const { pid } of nodes)
      operator.expect(!isAlive(pid), `${pid} outlived ${signal}: ${left}`);
  }
}

/** What a script does the moment that `network.json` appears. */
async function visit(operator: Operator, node: any, seed: string): Promise<void> {
  const source = () => ({ node: node.name, life: 1 });
  const connection = await Connection.open(node.rpc, new History(), source);
  const key = accountKey(u8aToHex(ed25519PairFromSeed(hexToU8a(seed)).publicKey));
  const call = await connection?.call("state_getStorage", key);
  connection?.close();
  const free = u8aToBigInt(hexToU8a(call?.result).subarray(16, 32));
  operator.expect(
    free >= ENDOWMENT,
    `${node.name} gave ${JSON.stringify(call)} for a funded account`,
  );
  operator.expect(isAlive(node.pid), `${node.name} is not process ${node.pid}`);
  for (const page of node.client === "kestrel" ? ["", "metrics", "health"] : []) {
    const response = await fetch(`${node.http}/${page}`);
    operator.expect(response.ok, `${node.name} gave ${response.status} for /${page}`);
  }
}

function isAlive(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
