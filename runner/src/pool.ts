import { existsSync, readFileSync } from "node:fs";

const QUOTA = "/sys/fs/cgroup/cpu.max";

/** The cores of a list such as `0-3,8`, but no more than a quota such as `200000 100000` pays for. */
export function coresOf(list: string, quota = "max"): number[] {
  const cores = list.split(",").flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
  const [allowed, period] = quota.split(" ").map(Number);
  return quota.startsWith("max") ? cores : cores.slice(0, Math.ceil(allowed / period));
}

export function coresOfThisProcess(): number[] {
  const [, list] = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync("/proc/self/status", "utf8"))!;
  return coresOf(list, existsSync(QUOTA) ? readFileSync(QUOTA, "utf8") : undefined);
}

export interface Need {
  cores: number;
  /** A guess at how long the work takes. It decides only the order. */
  seconds: number;
  /** Nothing in it reads the real clock, so it can live on the time that other work leaves idle. */
  isPatient?: boolean;
}

/**
 * Lends each core to one piece of work at a time. The longest goes first, and nothing passes it
 * while it waits for cores, or small work would keep it waiting until the end.
 */
export class Pool {
  private readonly size: number;
  private readonly free: number[];
  private readonly waiting: (Need & { grant(cores: number[]): void })[] = [];

  constructor(cores: number[]) {
    this.size = cores.length;
    this.free = [...cores];
  }

  /** Work that needs more cores than there are gets them all. */
  async lend<T>(need: Need, work: (cores: number[]) => Promise<T>): Promise<T> {
    const cores = await new Promise<number[]>((grant) => {
      this.waiting.push({ cores: Math.min(need.cores, this.size), seconds: need.seconds, grant });
      this.serveSoon();
    });
    try {
      return await work(cores);
    } finally {
      this.free.push(...cores);
      this.serveSoon();
    }
  }

  /** Not at once, so that whatever waited for a build has joined the queue by then. */
  private serveSoon(): void {
    setImmediate(() => {
      this.waiting.sort((one, other) => other.seconds - one.seconds);
      this.free.sort((one, other) => one - other);
      while (this.waiting.length > 0 && this.waiting[0].cores <= this.free.length) {
        const next = this.waiting.shift()!;
        next.grant(this.free.splice(0, next.cores));
      }
    });
  }
}
