// Commands that fail on an ordinary machine, or succeed and leave their operator with nothing.

import assert from "node:assert/strict";
import * as fs from "node:fs";
import { dirname } from "node:path";
import { launcher } from "../../clients/repository.js";
import { ENVIRONMENT } from "../../promises/common/layout.js";
import type { Case } from "../harness/case.js";
import { type Node, Port } from "../harness/node.js";
import { kestrel, outcomeOf } from "../harness/outcome.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const KESTREL = launcher("kestrel");
const NOBODY = 65534;
const HOUR_MILLIS = 3_600_000;
const IS_ROOT = process.getuid!() === 0;

const genesisOf = ({ home }: Node) => `${dirname(home)}/genesis.bin`;

function writeSecret(path: string, text: string): string {
  fs.writeFileSync(path, `${text}\n`, { mode: 0o600 });
  return path;
}

const pipedPassword: Case = {
  bug: "password-from-pipe-is-unreadable",
  failsWith: "no account was made",
  title: "a password may come through a pipe",
  clients: ["kestrel"],
  async play(client) {
    const { home } = (await Site.open()).add(client);
    const script = `"$0" validator new-account --account "$1" --password-file <(echo a password)`;
    const made = await outcomeOf("bash", ["-c", script, KESTREL, `${home}/account.pem`]);
    assert.ok(made.hasSucceeded, `no account was made: ${made.said}`);
  },
};

const shortLock: Case = {
  bug: "short-lock-genesis-never-launches",
  failsWith: "it built a genesis",
  title: "a lock that runs out before the first block is final is refused",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open();
    const node = site.add(client, { keys: site.keys, settings: { genesis: "genesis.bin" } });
    const owners = site.payers.map(({ id }) => id);
    const founder = ["--network", "Harbour", "--name", "Alpha", "--owner", owners[0]];
    fs.writeFileSync(`${node.home}/entry`, await node.command("genesis", "entry", ...founder));
    function build(name: string, more = "") {
      const launch = new Date(Math.round((Date.now() + HOUR_MILLIS) / 1000) * 1000);
      const lines = [
        `name = "Harbour"\ntoken = "HBR"\npreset = "fast"\nlaunch = ${launch.toISOString()}`,
        `validators = [{ entry = "entry", stake = 10_000 }]`,
        `[council]\nmembers = ${JSON.stringify(owners)}`,
        `[balances]\n${owners.map((id) => `"${id}" = 1_000_000`).join("\n")}`,
        `[elections]\nepoch_blocks = 1\n${more}\n`,
      ];
      const file = `${node.home}/${name}`;
      fs.writeFileSync(`${file}.toml`, lines.join("\n"));
      return kestrel("genesis", "build", `${file}.toml`, "--output", `${file}.bin`);
    }
    const usual = await build("usual");
    if (!usual.hasSucceeded) throw new Error(usual.said);
    const short = await build("short", "lock_slots = 1");
    assert.ok(!short.hasSucceeded, "it built a genesis whose lock is one slot");
  },
};

const generatedKey: Case = {
  bug: "generated-key-locks-ordo-out",
  failsWith: "Ordo cannot use its folder",
  title: "a key that is generated for an Ordo leaves that Ordo able to open its logs",
  clients: ["ordo"],
  async play(client) {
    const settings = { "validator.seed_file": "seeds.txt" };
    const { config } = (await Site.open()).add(client, { settings });
    if (!(await kestrel("keys", "generate", "--config", config)).hasSucceeded) return;
    const opened = await outcomeOf(launcher(client), ["history", "trust", "--config", config]);
    assert.ok(opened.hasSucceeded, `Ordo cannot use its folder: ${opened.said}`);
  },
};

const namedNode: Case = {
  bug: "commands-miss-named-node",
  failsWith: "the command did not reach it",
  title: "status reaches a node by a name with an underscore, as containers have",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open();
    const names = ["shop-node", "shop_node"];
    const node = site.add(client, { keys: site.keys, settings: { "rpc.hosts": names } }).start();
    await node.reach(2);
    fs.writeFileSync(`${node.home}/hosts`, `${node.host} ${names.join(" ")}\n`);
    const KESTREL_OPTS = `${ENVIRONMENT.KESTREL_OPTS} -Djdk.net.hosts.file=${node.home}/hosts`;
    const [plain, odd] = await Promise.all(
      names.map((it) =>
        outcomeOf(KESTREL, ["status", "--rpc", `${it}:${Port.Rpc}`], { KESTREL_OPTS }),
      ),
    );
    if (!/finalized/i.test(plain.said)) throw new Error(plain.said);
    assert.ok(/finalized/i.test(odd.said), `the command did not reach it: ${odd.said}`);
  },
};

const unusedKey: Case = {
  bug: "imported-key-is-silently-unused",
  failsWith: "nothing says that the key is unused",
  title: "a key that is imported into a running full node is taken, or its operator is told",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ validators: 4, slotMillis: 500 });
    const [key, ...others] = site.keys;
    const validator = site.add("ordo", { keys: others }).start();
    const node = site.add(client, { peers: [validator] }).start();
    await node.reach(2);
    writeSecret(`${node.home}/password`, "a long password");
    node.configure({ "validator.keys": "keys", "validator.password_file": "password" });
    const file = writeSecret(`${node.home}/new.txt`, key.seed);
    const importing = () => kestrel("keys", "import", "--file", file, "--config", node.config);
    const first = await importing();
    const last = /same command again/.test(first.said) ? await importing() : first;
    if (!last.hasSucceeded || /restart/i.test(last.said)) return;
    if (/NOT in use/.test(await node.command("keys", "list"))) return;
    const isTaken = await within(5, async () => (await node.status()).keys.length > 0);
    assert.ok(isTaken, `nothing says that the key is unused: ${last.said}`);
  },
};

const tilde: Case = {
  bug: "tilde-ignores-home",
  failsWith: "it did not look under HOME",
  title: "~ in a setting is the folder that HOME names",
  clients: ["kestrel"],
  async play(client) {
    const node = (await Site.open()).add(client, { settings: { genesis: "~/only-here.bin" } });
    fs.copyFileSync(genesisOf(node), `${node.home}/only-here.bin`);
    const loaded = await outcomeOf(KESTREL, ["init", "--config", node.config], { HOME: node.home });
    assert.ok(loaded.hasSucceeded, `it did not look under HOME: ${loaded.said}`);
  },
};

const secondLaunch: Case = {
  bug: "not-launched-remedy-does-nothing",
  failsWith: "the key is still untrusted",
  title: "a second genesis launch mends a first start that had no keys, or says that it cannot",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ leadMillis: HOUR_MILLIS });
    const node = site.add(client, { keys: site.keys });
    async function statusAtStart() {
      const status = await staged("it answers", () => node.status());
      await node.stop("SIGTERM");
      return status;
    }
    node.configure({ "validator.seed_file": undefined, "validator.keys": "misspelt" });
    node.start();
    await statusAtStart();
    node.configure({ "validator.seed_file": "seeds.txt", "validator.keys": undefined });
    if (!(await kestrel("genesis", "launch", genesisOf(node))).hasSucceeded) return;
    node.start();
    const { keys, advice = "" } = await statusAtStart();
    const isHelped = keys[0].trusted || !advice.includes("genesis launch");
    assert.ok(isHelped, `the key is still untrusted, and the advice is the same: ${advice}`);
  },
};

const rootLaunch: Case = {
  bug: "root-launch-is-not-refused",
  failsWith: "the node's user cannot write",
  title: "root's genesis launch is refused, or serves the user who owns the folder",
  // Only root can play it.
  clients: IS_ROOT ? ["kestrel"] : [],
  async play(client) {
    const site = await Site.open({ leadMillis: HOUR_MILLIS });
    const node = site.add(client);
    const genesis = `${node.home}/genesis.bin`;
    fs.copyFileSync(genesisOf(node), genesis);
    for (const path of [node.home, genesis]) fs.chownSync(path, NOBODY, NOBODY);
    if (!(await kestrel("genesis", "launch", genesis)).hasSucceeded) return;
    const { uid } = fs.statSync(`${genesis}.launch`);
    assert.ok(uid === NOBODY, "the node's user cannot write the statement that root has made");
  },
};

const lostAndFound: Case = {
  bug: "inspect-fails-at-lost-and-found",
  failsWith: "it gave no size",
  title: "db inspect passes over the lost+found of a volume",
  clients: ["kestrel"],
  async play(client) {
    const node = (await Site.open()).add(client);
    await node.command("init");
    const closed = `${node.home}/data/chain/lost+found`;
    fs.mkdirSync(closed, { mode: 0 });
    // With no capabilities, root is bound by modes as any user is.
    const asUser = IS_ROOT ? ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] : [];
    const [program, ...words] = [...asUser, KESTREL, "db", "inspect", "--config", node.config];
    const { hasSucceeded, said } = await outcomeOf(program, words);
    fs.rmdirSync(closed);
    if (!hasSucceeded && !said.includes("lost+found")) throw new Error(said);
    assert.ok(hasSucceeded, `it gave no size: ${said}`);
  },
};

export const MISLEADING_COMMANDS = [
  unusedKey,
  namedNode,
  secondLaunch,
  shortLock,
  generatedKey,
  lostAndFound,
  pipedPassword,
  rootLaunch,
  tilde,
];
