// What an operator sees: `bin/lab up`, the status page in a browser, and metrics in a Prometheus.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { after, before, describe, test } from "node:test";
import { hexToU8a, u8aToBigInt, u8aToHex } from "@polkadot/util";
import { ed25519PairFromSeed } from "@polkadot/util-crypto";
import { needs, seriesOfAlerts, startPrometheus, textInBrowser } from "./monitoring.js";
import { claimPorts } from "./ports.js";
import { ROOT } from "./repository.js";
import { post, request } from "./probes.js";
import { eventually, Shell } from "./shell.js";
import { SignatureWatch } from "./signatures.js";
import { account } from "./wallet.js";
import { temporaryFolder } from "./folders.js";

const DEADLINE_MILLIS = 300_000;
const HAS_DPKG = !needs("dpkg-deb").skip;
const PORT = await claimPorts();

const folder = temporaryFolder("tessera-operator-");
let lab: ChildProcess;
let nodes: { client: string; peer: string; rpc: string; http: string; pid: number }[];
let watch: SignatureWatch | undefined;

async function call(url: string, method: string, ...params: unknown[]) {
  return JSON.parse(await post(url, request(method, ...params)));
}

const get = (path: string) => fetch(`${nodes[0].http}${path}`);
const condition = async () => (await (await get("/health")).json()).condition;
const pageInBrowser = () => textInBrowser(nodes[0].http, folder);

async function watchSignatures(): Promise<SignatureWatch> {
  const statuses = await Promise.all(nodes.map(({ rpc }) => call(rpc, "tessera_status")));
  const authors = statuses.flatMap(({ result }) => result.keys.map(({ key }: any) => key));
  const { result: genesis } = await call(nodes[0].rpc, "chain_getBlockHash", 0);
  const watch = new SignatureWatch(genesis, authors);
  for (const [host, port] of nodes.map(({ peer }) => peer.split(":"))) {
    void watch.listenTo({ host, port: Number(port) });
  }
  return watch;
}

function isAlive(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

describe("a network from bin/lab up", () => {
  before(async () => {
    const flags = `--kestrel 2 --ordo 2 --slot-millis 1000 --rate 10 --rpc-port ${PORT} --http-port ${PORT + 10} --peer-port ${PORT + 20}`;
    lab = spawn(`${ROOT}bin/lab`, ["up", ...flags.split(" "), "--dir", folder], {
      stdio: ["ignore", "ignore", "inherit"],
    });
    await eventually(
      "lab up started or failed",
      () => existsSync(`${folder}/network.json`) || lab.exitCode !== null,
    );
    nodes = JSON.parse(readFileSync(`${folder}/network.json`, "utf8")).nodes;
    await eventually(
      "three blocks were finalized",
      async () => (await (await get("/status.json")).json()).finality.finalized.number >= 3,
    );
    watch = await watchSignatures();
  });

  after(() => {
    watch?.end();
    lab.kill("SIGKILL");
  });

  const todo = "known bug hosted-apps-refused: its page is refused";
  test("the hosted Apps page can call its nodes", { todo }, async () => {
    const { status } = await fetch(nodes[0].rpc.replace(/^ws/, "http"), {
      method: "POST",
      headers: { origin: "https://polkadot.js.org", "content-type": "application/json" },
      body: request("system_name"),
    });
    assert.notEqual(status, 403, "its page is refused");
    assert.equal(status, 200);
  });

  test("every node has the accounts of network.json", async () => {
    const { accounts } = JSON.parse(readFileSync(`${folder}/network.json`, "utf8"));
    const [key] = account(u8aToHex(ed25519PairFromSeed(hexToU8a(accounts[0].seed)).publicKey), 0n);
    for (const { rpc } of nodes) {
      const { result } = await call(rpc, "state_getStorage", key);
      assert.ok(u8aToBigInt(hexToU8a(result).subarray(16, 32)) >= 10n ** 18n);
    }
  });

  test("a second one leaves its folder alone", async () => {
    await new Shell(folder).isRefused(`lab up --dir . --rpc-port ${PORT}`);
    assert.ok(existsSync(`${folder}/network.json`));
  });

  test("the metrics pass promtool", needs("promtool"), async () => {
    execFileSync("promtool", ["check", "metrics"], { input: await (await get("/metrics")).text() });
  });

  test("every query of the dashboard and the alerts finds data", needs("prometheus"), async (t) => {
    const prometheus = await startPrometheus(t, folder, PORT + 30, [nodes[0].http]);
    const panels = JSON.parse(readFileSync(`${ROOT}monitoring/grafana.json`, "utf8"))
      .panels.flatMap((panel: any) => panel.targets)
      .map((target: any) =>
        target.expr.replaceAll("$instance", ".*").replaceAll("$__rate_interval", "1m"),
      );
    for (const query of [...seriesOfAlerts("node"), ...panels]) await prometheus.findsData(query);
  });

  test(
    "the status page shows health, and in a stall who is missing",
    needs("chromium"),
    async () => {
      await eventually("the page showed health", () =>
        /Healthy\..* voting trusted .* ordo 2/.test(pageInBrowser()),
      );
      const ordos = nodes.filter((node) => node.client === "ordo");
      ordos.forEach((node) => process.kill(node.pid, "SIGSTOP"));
      try {
        await eventually("the node noticed", async () => (await condition()) === "stalled");
        assert.match(
          pageInBrowser(),
          /Finality is stalled\..* of 3 needed .* Missing: 0x\w+ 0x\w+/,
        );
      } finally {
        ordos.forEach((node) => process.kill(node.pid, "SIGCONT"));
      }
      await eventually("finality resumed", async () => (await condition()) === "healthy");
    },
  );

  test("the archive, unpacked elsewhere, joins from a peer of each client and follows", async (t) => {
    const archive = execFileSync(`${ROOT}bin/package`, HAS_DPKG ? ["--deb"] : [], {
      encoding: "utf8",
    }).trim();
    execFileSync("tar", [
      "-xzf",
      archive,
      "-C",
      folder,
      "--one-top-level=unpacked",
      "--strip-components=1",
    ]);
    assert.ok(existsSync(`${folder}/unpacked/lib/start.aot`));
    const kestrel = `${folder}/unpacked/bin/kestrel`;
    for (const [place, client] of ["kestrel", "ordo"].entries()) {
      const peer = PORT + 20 + nodes.findIndex((node) => node.client === client);
      const own = PORT + 32 + 3 * place;
      const config = `${folder}/from-${client}.toml`;
      const lines = [
        `genesis = "genesis.bin"`,
        `data = "from-${client}"`,
        `network.boot_nodes = ["127.0.0.1:${peer}"]`,
        `network.discovery = false`,
        `network.listen = "127.0.0.1:${own}"`,
        `rpc.listen = "127.0.0.1:${own + 1}"`,
        `http.listen = "127.0.0.1:${own + 2}"`,
      ];
      writeFileSync(config, lines.join("\n"));
      const said = execFileSync(kestrel, ["join", "--from-genesis", "--config", config], {
        encoding: "utf8",
        stdio: "pipe",
        timeout: DEADLINE_MILLIS,
      });
      assert.match(said, /Ready to run from #[1-9]/);
      const node = spawn(kestrel, ["run", "--json-logs", "--config", config], {
        stdio: ["ignore", "ignore", "pipe"],
        // With this, Java refuses to start unless it can use the archive's start-up cache.
        env: { ...process.env, KESTREL_OPTS: "-XX:AOTMode=on" },
      });
      const logged: string[] = [];
      createInterface(node.stderr).on("line", (line) => logged.push(line));
      t.after(() => node.kill("SIGKILL"));
      await eventually(
        `it caught up from ${client}`,
        async () => (await fetch(`http://127.0.0.1:${own + 2}/health`)).ok,
      );
      const { result: skipped } = await call(nodes[0].rpc, "chain_getBlockHash", 1);
      const { error } = await call(`ws://127.0.0.1:${own + 1}`, "chain_getBlock", skipped);
      assert.equal(error?.code, 4002, "a block that it skipped is pruned, and not null");
      assert.ok(logged.some((line) => /^\{.*"level":"INFO".*starts as.*\}$/.test(line)));
    }
  });

  test(
    "the Debian package has sound checksums, settings and units",
    needs("dpkg-deb"),
    async (t) => {
      const run = (script: string) =>
        execFileSync("bash", ["-ec", script], { cwd: `${ROOT}target/package`, encoding: "utf8" });
      const root = `${folder}/installed`;
      assert.match(run("sha256sum --check SHA256SUMS"), /(?=.*deb: OK)(?=.*tar.gz: OK)/s);
      run(`dpkg-deb --extract kestrel_*.deb ${root}`);
      for (const name of ["node", "signer"]) {
        const settings = `--config ${root}/etc/kestrel/${name}.toml --set data=${root}/${name}`;
        assert.match(run(`${root}/opt/kestrel/bin/kestrel identity ${settings}`), /^0x\w{64}$/m);
      }
      await t.test("by systemd's own measure", needs("systemd-analyze"), () => {
        const units = `${root}/usr/lib/systemd/system/*.service`;
        assert.equal(
          run(`systemd-analyze security --offline=true ${units}`).match(/exposure level.* OK/g)
            ?.length,
          2,
        );
      });
    },
  );

  test("a node that has dialled itself does not take itself for a copy", async () => {
    assert.match(await (await get("/metrics")).text(), /^kestrel_shared_identity 0/m);
  });

  test("no node outlives it", async () => {
    assert.ok(nodes.every((node) => isAlive(node.pid)));
    lab.kill("SIGTERM");
    await once(lab, "exit");
    assert.deepEqual(
      nodes.filter((node) => isAlive(node.pid)),
      [],
    );
  });
});
