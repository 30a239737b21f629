// Parity's REST service, run as its operators run it: a process of its own, told only a node's address.

import { spawn } from "node:child_process";
import type { TestContext } from "node:test";
import type { Node } from "./network.js";
import { claimPorts } from "./ports.js";
import { ROOT } from "./repository.js";
import { eventually } from "./shell.js";

/** Gets a path, or posts to it if there is a body. */
export type Sidecar = (path: string, body?: object) => Promise<any>;

export async function startSidecar(t: TestContext, node: Node): Promise<Sidecar> {
  const port = await claimPorts();
  const child = spawn(process.execPath, [`${ROOT}checks/node_modules/.bin/substrate-api-sidecar`], {
    env: { SAS_SUBSTRATE_URL: node.url, SAS_EXPRESS_PORT: String(port) },
    stdio: "ignore",
  });
  t.after(() => child.kill());

  const ask: Sidecar = async (path, body) => {
    const headers = { "content-type": "application/json" };
    const request = body && { method: "POST", headers, body: JSON.stringify(body) };
    const response = await fetch(`http://127.0.0.1:${port}/${path}`, request);
    if (!response.ok) throw new Error(`Sidecar answered ${path} with ${await response.text()}`);
    return response.json();
  };
  await eventually("Sidecar listened", () => ask("node/version"));
  return ask;
}
