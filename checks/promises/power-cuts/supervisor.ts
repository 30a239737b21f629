// `bin/promises power-cuts`: runs `main.ts` in mount and process namespaces of its own. When that
// ends, however it does, the kernel ends the nodes and frees the mounts and loop devices.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { fileURLToPath } from "node:url";

const NAMESPACES = ["--mount", "--pid", "--fork", "--kill-child", "--mount-proc"];
const MAIN = fileURLToPath(new URL("main.js", import.meta.url));
const [HELD, BROKEN] = [0, 10];

const words = process.argv.slice(2);
const folder = mkdtempSync(`${tmpdir()}/tessera-power-cuts-`);
const child = spawn("unshare", [...NAMESPACES, process.execPath, MAIN, folder, ...words], {
  stdio: ["pipe", "inherit", "inherit"],
  detached: true,
});
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) {
  process.on(signal, () => child.kill("SIGKILL"));
}

const [code] = await once(child, "exit");
if (code === BROKEN || words.includes("--keep")) {
  console.log(`The nodes' logs and disks are in ${folder}`);
} else {
  rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
}
process.exit(code === HELD ? 0 : code === BROKEN ? 1 : 2);
