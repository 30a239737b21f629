/**
 * Loaded into a node before it starts. While the file that STUCK_DISK names holds a pattern, no sync
 * of a path that matches it ends. Each sync is told on standard output.
 */

import { ClassicLevel } from "classic-level";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const { fdatasync, fsync, openSync } = fs;
const paths = new Map<number, string>();

function isStuck(path: string): boolean {
  const pattern = fs.readFileSync(process.env.STUCK_DISK!, "utf8");
  return !!pattern && new RegExp(pattern).test(path);
}

async function turnOf(path: string): Promise<void> {
  // Asked only once, or a sync that was told as under way could then hang, and no test would know.
  const hangs = isStuck(path);
  console.log(`${hangs ? "stuck" : "syncing"} ${path}`);
  while (hangs && isStuck(path)) await sleep(20);
}

Object.assign(fs, {
  openSync(...args: Parameters<typeof openSync>) {
    const file = openSync(...args);
    paths.set(file, String(args[0]));
    return file;
  },
  fdatasync: (file: number, done: fs.NoParamCallback) =>
    turnOf(paths.get(file)!).then(() => fdatasync(file, done)),
  fsync: (file: number, done: fs.NoParamCallback) =>
    turnOf(paths.get(file)!).then(() => fsync(file, done)),
});
syncBuiltinESMExports();

const { batch } = ClassicLevel.prototype;
Object.assign(ClassicLevel.prototype, {
  batch(this: ClassicLevel) {
    const chained = Reflect.apply(batch, this, []);
    const write = chained.write.bind(chained);
    chained.write = (options: { sync?: boolean } = {}) =>
      options.sync ? turnOf(this.location).then(() => write(options)) : write(options);
    return chained;
  },
});
