// The guide to launching, followed word for word with the two archives and nothing else.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { after, before, describe, test } from "node:test";
import { Checkout, Guide, type Terminal } from "./guide.js";
import { ROOT } from "./repository.js";
import { person } from "./wallet.js";

const FOUNDERS = ["acme", "birch", "cedar", "delta"];

describe("four organisations that have only the archives", () => {
  const outside = new Checkout();
  const guide = new Guide("docs/launching.md");
  let terminal: Terminal;
  const run = (words: string) => terminal.run(guide.block(words));

  before(async () => {
    const packages = `${outside.folder}/packages`;
    execFileSync(`${ROOT}bin/package`, [packages]);
    for (const archive of readdirSync(packages).filter((name) => name.endsWith(".tar.gz"))) {
      copyFileSync(`${packages}/${archive}`, `${outside.folder}/${archive}`);
    }
    await outside.isolate();
    terminal = outside.terminal();
    await run("tar -xzf");
  });
  after(() => outside.close());

  test("launch a mixed network with their own keys, and pay", async () => {
    await run("declare -A HOST");
    await run("genesis entry");
    await run("cat > entries/network.toml");
    await run("genesis build");
    const files = FOUNDERS.map((name) => readFileSync(`${outside.folder}/${name}/genesis.bin`));
    assert.ok(files.every((file) => file.equals(files[0])));
    assert.match(await run("genesis show"), /Harbour, with the token HBR/);

    await run("genesis launch");
    await terminal.repeat(guide.block("kestrel status"), /Voters +4 in the last round/);
    await run("validator transfer");
    // Delta also gets a part of the fee, if it made that block.
    await terminal.repeat(
      "kestrel validator status ${ACCOUNT[delta]} --rpc 127.0.0.14:9944",
      /Free +750(\.000\d+)? HBR/,
    );

    for (const host of ["127.0.0.11", "127.0.0.14"]) {
      const ask = (method: string) =>
        terminal.run(
          `curl --silent --json '{"jsonrpc":"2.0","id":1,"method":"${method}"}' ${host}:9944`,
        );
      assert.match(await ask("system_chain"), /"Harbour"/);
      assert.match(await ask("system_properties"), /"tokenSymbol":"HBR"/);
    }

    // A rehearsal needs a payment from someone who is not on the council.
    await terminal.run(`CUSTOMER=$(kestrel validator new-account --account customer.pem)
      kestrel validator transfer $CUSTOMER 5 --account acme/account.pem --config acme/node.toml
      kestrel validator transfer \${ACCOUNT[birch]} 1 --account customer.pem --config acme/node.toml`);
    const metrics = await terminal.run(
      "curl --silent 127.0.0.11:9615/metrics | grep ^kestrel_key_",
    );
    const key = /^key = "(.*)"/m.exec(
      readFileSync(`${outside.folder}/entries/acme.entry`, "utf8"),
    )![1];
    assert.ok(metrics.includes(`kestrel_key_standing{key="${key}",state="voting"} 1`), metrics);
    assert.match(metrics, /kestrel_key_stake_tsr\{.*\} 10000\.0/);
    await terminal.repeat("kestrel status --safe-to-stop --config acme/node.toml", /is safe/);
    const level = (to: string) => terminal.run(`kestrel log-level ${to} --config acme/node.toml`);
    assert.match(await level("debug"), /was info/);
    assert.match(await level("info"), /was debug/);
    await assert.rejects(level("loud"), /one of error, warn, info, debug/);

    const rehearsed = await terminal.run(
      "kestrel rehearse --config acme/node.toml --code kestrel/share/tessera.wasm --substitute --blocks 100",
    );
    assert.match(rehearsed, /Passed/);
  });

  test("one moves its key to another machine under load, though both are killed midway", async () => {
    const read = (path: string) => readFileSync(`${outside.folder}/${path}`, "utf8");
    const metrics = (host: number) =>
      `curl --silent 127.0.0.${host}:9615/metrics | grep ^kestrel_key_`;
    const kill = (name: string) => `for pid in $(jobs -p); do
      if grep -qs ${name}/node.toml /proc/$pid/cmdline; then kill -9 $pid; wait $pid || echo killed; fi; done`;
    const start = (name: string) =>
      `kestrel run --config ${name}/node.toml >> ${name}/node.log 2>&1 &`;

    await terminal.run(guide.block("mkdir annex"));
    await terminal.run(`kestrel validator transfer ${person("till").id} 5000 --account acme/account.pem --rpc 127.0.0.12:9944
      node '${ROOT}checks/dist/clients/steady-payer.js' 127.0.0.12:9944 till &`);
    await terminal.repeat("curl --silent 127.0.0.15:9615/health", /"no_keys"/);

    // The old machine dies once the key has stopped there, and before anything is written out.
    await terminal.run(
      "kestrel history export --config acme/node.toml --key $KEY --file /dev/null",
    );
    assert.match(await terminal.run(kill("acme")), /killed/);
    await terminal.run(guide.block("keys remove"));
    await terminal.run(start("acme"));
    // The new one dies as the key claims its place.
    assert.match(await terminal.run(guide.block("keys import") + kill("annex")), /killed/);
    assert.match(read("annex/node.log"), /The key 0x\w+ has been added/);
    await terminal.run(start("annex"));
    await terminal.repeat(metrics(15), /kestrel_key_standing/);
    await terminal.run(guide.block("keys import"));
    guide.assertFollowed();

    await terminal.repeat(metrics(15), /kestrel_key_rewards_tsr_total\{.*\} (?!0\.0\n)/);
    assert.match(await terminal.run(metrics(15)), /kestrel_key_slashed_tsr\{.*\} 0\.0\n/);
    await terminal.repeat("kestrel status --config birch/node.toml", /Voters +4 in the last round/);
    await terminal.repeat("curl --silent 127.0.0.11:9615/health", /"no_keys"/);
    for (const name of ["acme", "annex", "birch", "cedar"]) {
      assert.doesNotMatch(read(`${name}/node.log`), /IN USE ELSEWHERE|signed twice/);
    }
  });

  test("can tell which commit they run", async () => {
    const commit = existsSync(`${ROOT}.git`) ? / \([0-9a-f]{8}/ : /\n| \(/;
    const said = await terminal.run("kestrel --version");
    assert.match(said, new RegExp(`kestrel \\d+\\.\\d+\\.\\d+(${commit.source})`));
  });

  test("find no dead link in the documents", () => {
    const home = `${outside.folder}/kestrel`;
    const pages = readdirSync(home, { recursive: true, encoding: "utf8" }).filter(
      (name) => name.endsWith(".md") && !name.startsWith("runtime/legal"),
    );
    const links = pages.flatMap((page) =>
      [...readFileSync(`${home}/${page}`, "utf8").matchAll(/\]\(([^)#:\s]+)(#[^)]*)?\)/g)].map(
        ([, target]) => ({ page, target }),
      ),
    );
    assert.ok(links.length > 300);
    assert.deepEqual(
      links.filter(({ page, target }) => !existsSync(resolve(home, dirname(page), target))),
      [],
    );
  });
});
