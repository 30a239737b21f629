// However many clients call, a node keeps files to sign and to store with (P22).

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { connect } from "node:net";
import { test } from "node:test";
import { hexToU8a } from "@polkadot/util";
import { makeGenesis } from "./genesis.js";
import { claimPorts } from "./ports.js";
import { launcher } from "./repository.js";
import { eventually, Shell } from "./shell.js";
import { person } from "./wallet.js";

const LIMIT = 1024;
const PORT = await claimPorts();
const shell = Shell.temporary();

/** Ends once the node has answered the caller, or has turned it away. */
function call() {
  const socket = connect(PORT + 1, "127.0.0.1").on("error", () => {});
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "system_name" });
  socket.write(
    `POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  const isAnswered = new Promise<boolean>((done) =>
    socket.on("data", () => done(true)).on("close", () => done(false)),
  );
  return { socket, isAnswered };
}

test("Kestrel takes no more clients than its limit on open files leaves room for", async (t) => {
  const clock = { genesisMillis: Date.now(), slotMillis: 1000 };
  shell.write("genesis.bin", hexToU8a((await makeGenesis([person("absent")], [], clock)).file));
  shell.configure("node", PORT, { "rpc.connections": "8192" });
  const script = `ulimit -n ${LIMIT} && exec "$0" run --config node/node.toml`;
  const node = spawn("sh", ["-c", script, launcher("kestrel")], {
    cwd: shell.folder,
    stdio: "ignore",
  });
  const exited = once(node, "exit");
  t.after(() => (node.kill("SIGKILL"), exited));
  await eventually("the node listens", () => call().isAnswered);

  for (let count = 0; count < LIMIT + 100; count++) {
    const { socket, isAnswered } = call();
    t.after(() => socket.destroy());
    assert.ok(await isAnswered);
    assert.ok(readdirSync(`/proc/${node.pid}/fd`).length < 0.75 * LIMIT, "it is short of files");
  }
});
