// The operator's own tools, pointed at a node: a browser, and a Prometheus with the shipped alerts.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import type { TestContext } from "node:test";
import { ROOT } from "./repository.js";
import { eventually } from "./shell.js";

const ALERTS = `${ROOT}monitoring/alerts.yml`;

export const needs = (program: string) => ({
  skip: spawnSync(program, ["--version"]).error ? `${program} is not installed` : false,
});

export function browserFlags(folder: string): string[] {
  const flags = [
    "--headless",
    "--disable-gpu",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-first-run",
    `--user-data-dir=${folder}/browser`,
  ];
  if (process.getuid?.() === 0) flags.push("--no-sandbox");
  return flags;
}

/** The page's text once its script has run. */
export function textInBrowser(url: string, folder: string): string {
  const flags = [...browserFlags(folder), "--virtual-time-budget=900"];
  const html = execFileSync("chromium", [...flags, "--dump-dom", url], { stdio: "pipe" });
  return html
    .toString()
    .replace(/<[^>]*>/g, " ")
    .replace(/\s+/g, " ");
}

/** A quiet alert has no result, so it is the series that it names that must exist. */
export function seriesOfAlerts(of: "node" | "signer"): string[] {
  const all = readFileSync(ALERTS, "utf8").match(/kestrel_\w+(\{.*?\})?/g)!;
  return all.filter((series) => series.startsWith("kestrel_signer_") === (of === "signer"));
}

export async function startPrometheus(
  t: TestContext,
  folder: string,
  port: number,
  urls: string[],
) {
  const address = `127.0.0.1:${port}`;
  const targets = urls.map((url) => new URL(url).host);
  const config = {
    global: { scrape_interval: "1s", evaluation_interval: "1s" },
    rule_files: [ALERTS],
    scrape_configs: [{ job_name: "kestrel", static_configs: [{ targets }] }],
  };
  writeFileSync(`${folder}/prometheus.yml`, JSON.stringify(config));
  const prometheus = spawn(
    "prometheus",
    [
      `--config.file=${folder}/prometheus.yml`,
      `--storage.tsdb.path=${folder}/series`,
      `--web.listen-address=${address}`,
    ],
    { stdio: "ignore" },
  );
  t.after(() => prometheus.kill("SIGKILL"));
  const ask = async (path: string) =>
    (await (await fetch(`http://${address}/api/v1/${path}`)).json()).data;
  await eventually("Prometheus loaded the rules", async () =>
    (await ask("rules")).groups[0].rules.every((rule: any) => rule.health === "ok"),
  );
  return {
    findsData: (query: string) =>
      eventually(
        `${query} had a result`,
        async () => (await ask(`query?query=${encodeURIComponent(query)}`)).result.length > 0,
      ),
  };
}
