// Starts a command on given cores, and sees to it that nothing of it is left afterwards.

import { spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { closeSync, openSync, readdirSync, readFileSync } from "node:fs";

/** A network with only a loopback device. Whoever is not root needs a namespace of users for it. */
const ISOLATE = [
  ...["unshare", "--net", ...(process.getuid!() === 0 ? [] : ["--map-root-user"])],
  ...["sh", "-c", 'ip link set lo up && exec "$@"', "sh"],
];

/** Linux may weigh whole sessions against each other, and then the policy alone gives no way. */
const GIVE_WAY = ["sh", "-c", 'echo 19 >/proc/self/autogroup; exec chrt --idle 0 "$@"', "sh"];

export const CAN_ISOLATE = spawnSync(ISOLATE[0], [...ISOLATE.slice(1), "true"]).status === 0;

export interface Launch {
  command: string[];
  folder: string;
  cores: number[];
  /** It gets a network of its own, if the machine allows. */
  isIsolated: boolean;
  /** It runs only while nothing else wants its cores. */
  givesWay: boolean;
  environment?: Record<string, string>;
  log: string;
  limitMillis: number;
}

/** For each running command, the variable that all its descendants inherit, and its session. */
const running = new Map<string, number | undefined>();

/** Gives what went wrong, if anything did. */
export async function execute(launch: Launch): Promise<string | undefined> {
  const mark = `TESSERA_JOB_${randomUUID().replaceAll("-", "")}`;
  const isolate = launch.isIsolated && CAN_ISOLATE ? ISOLATE : [];
  const log = openSync(launch.log, "w");
  const command = [...(launch.givesWay ? GIVE_WAY : []), ...isolate, ...launch.command];
  const child = spawn("taskset", ["-c", launch.cores.join(), ...command], {
    cwd: launch.folder,
    env: { ...process.env, ...launch.environment, [mark]: "1" },
    stdio: ["ignore", log, log],
    detached: true,
  });
  closeSync(log);
  running.set(mark, child.pid);

  let hasHung = false;
  const timer = setTimeout(() => {
    hasHung = true;
    kill(mark);
  }, launch.limitMillis);
  try {
    const [code, signal] = await once(child, "exit");
    if (hasHung) return `it was still running after ${launch.limitMillis / 1000} s`;
    if (signal) return `${signal} ended it`;
    return code === 0 ? undefined : `it exited with ${code}`;
  } catch (error) {
    return `it could not be started: ${error}`;
  } finally {
    clearTimeout(timer);
    kill(mark);
    running.delete(mark);
  }
}

export function killEverything(): void {
  for (const mark of running.keys()) kill(mark);
}

/** A process may leave the session or clear its environment, but seldom does both. */
function kill(mark: string): void {
  const killOwn = (pid: string) => {
    try {
      const [state, , , session] = read(pid, "stat").split(") ").at(-1)!.split(" ");
      const isOwn = Number(session) === running.get(mark) || read(pid, "environ").includes(mark);
      return isOwn && state !== "Z" && process.kill(Number(pid), "SIGKILL");
    } catch {
      return false; // It has ended, or is another user's.
    }
  };
  const killed = new Set<string>();
  // One may start another before it dies, so this looks until it finds no more.
  for (let before = -1; killed.size > before;) {
    before = killed.size;
    const pids = readdirSync("/proc").filter((name) => /^\d+$/.test(name));
    pids.filter(killOwn).forEach((pid) => killed.add(pid));
  }
}

function read(pid: string, file: string): string {
  return readFileSync(`/proc/${pid}/${file}`, "latin1");
}
