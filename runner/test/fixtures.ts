import { existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

/** A folder with these files, which lasts as long as the test. */
export function folderWith(t: TestContext, files: Record<string, string>): string {
  const folder = mkdtempSync(`${tmpdir()}/tessera-runner-`);
  t.after(() => rmSync(folder, { recursive: true }));
  for (const [path, text] of Object.entries(files)) {
    mkdirSync(dirname(`${folder}/${path}`), { recursive: true });
    writeFileSync(`${folder}/${path}`, text);
  }
  return folder;
}

/** Leaves two processes behind, one in another session and one with no environment. */
export const LITTER = `setsid sleep 600 & echo $! >next; env -i sleep 600 & echo $! >>next; mv next pids`;

export async function eventually(holds: () => boolean): Promise<void> {
  for (const deadline = Date.now() + 60_000; !holds(); await sleep(20)) {
    if (Date.now() > deadline) throw new Error(`it never happened that ${holds}`);
  }
}

export function isLitterGone(folder: string): boolean {
  const pids = readFileSync(`${folder}/pids`, "utf8").trim().split("\n");
  return pids.every((pid) => !existsSync(`/proc/${pid}/cwd`));
}
