// The commands that outside scripts rely on: their flags, report fields and refusals.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { chmodSync, mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:net";
import { describe, test } from "node:test";
import { claimPorts } from "./ports.js";
import { CLIENTS, ROOT } from "./repository.js";
import { Shell, SIDE_BY_SIDE } from "./shell.js";

/** Negative, and beyond 64 bits. */
const SEED = "-123456789012345678901234567890";
const PORT = await claimPorts();
const shell = Shell.temporary();

const HELPED = [
  ...["test", "lab", "lab up", "lab diff", "lab sim", "lab run", "lab bench import"],
  ...CLIENTS.flatMap((client) => [client, `${client} run`, `${client} conform`]),
];

const REFUSED = [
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

const REPORTS = {
  "lab diff --transactions 1": "transactions blocks mismatches",
  "lab sim --runs 2": "runs violations",
  // Kestrel's report has the same form, but warming it up takes minutes.
  "lab bench import --accounts 5000 --blocks 5 --cores 2 --client ordo":
    "state_bytes unseen_p99_ms catch_up_blocks_per_s peak_rss_bytes wrong_roots",
};

describe("commands", SIDE_BY_SIDE, () => {
  for (const [index, [command, fields]] of Object.entries(REPORTS).entries()) {
    test(`${command} takes any seed, and reports into a new folder`, async () => {
      const file = `new-${index}/report.json`;
      await shell.succeeds(`${command} --seed ${SEED} --report ${file}`);
      const report = JSON.parse(readFileSync(`${shell.folder}/${file}`, "utf8"));
      fields.split(" ").forEach((field) => assert.equal(typeof report[field], "number", field));
      // Ordo is timed with no pool, so that figure must be null and not a guess.
      if (command.endsWith("ordo")) assert.equal(report.pooled_p99_ms, null);
    });
  }

  test("lab run takes any seed", async () => {
    await shell.succeeds(`lab run --dry-run --seed ${SEED}`, `${ROOT}lab/scenarios/steady.toml`);
  });

  for (const command of HELPED) {
    test(`${command} has help`, async () =>
      assert.match(await shell.succeeds(`${command} --help`), /usage/i));
  }

  for (const command of REFUSED) {
    test(`${command} is refused`, async () => void (await shell.isRefused(command)));
  }

  test("lab up refuses a port that is taken", async () => {
    createServer()
      .listen(PORT + 11, "127.0.0.1")
      .unref();
    const ports = `--peer-port ${PORT} --rpc-port ${PORT + 10} --http-port ${PORT + 20}`;
    await shell.isRefused(
      `lab up --kestrel 1 --ordo 1 --dir up ${ports}`,
      new RegExp(`${PORT + 11}`),
    );
  });

  for (const client of CLIENTS) {
    test(`${client} conform answers every line, however malformed`, async () => {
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
      const { child, exit } = shell.launch(`${client} conform`);
      child.stdin.end(script.map(([line]) => line).join("\n"));
      const answers = (await exit).output.split("\n");
      script.forEach(([, wanted], index) => assert.match(answers[index], wanted));
    });
  }
});

test("a new key is refused in a folder that cannot be listed, and not put elsewhere", () => {
  const cwd = `${shell.folder}/unlisted`;
  mkdirSync(cwd, 0o300);
  const asUser =
    process.getuid!() === 0 ? ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] : [];
  const [program, ...words] = [...asUser, `${ROOT}bin/kestrel`, "validator", "new-account"];
  shell.write("password", "a long enough password");
  const flags = ["--account", "new.key", "--password-file", `${shell.folder}/password`];
  const { status, stderr } = spawnSync(program, [...words, ...flags], { cwd, encoding: "utf8" });
  chmodSync(cwd, 0o700);
  assert.equal(status, 1);
  assert.match(stderr, /unlisted/);
});
