import { mkdirSync, rmSync } from "node:fs";
import { dirname } from "node:path";
import { type Need, Pool } from "./pool.js";
import { execute } from "./processes.js";
import { readReport, type Test, testOf } from "./report.js";

/** Only so that a hang ends. It is stretched for a job that has fewer cores than it needs. */
const LIMIT_MILLIS = 20 * 60_000;
const LONGEST_FILE_NAME = 120;

/** One process, and all that it starts. */
export interface Job extends Need {
  suite: string;
  name: string;
  folder: string;
  /** It is told where to write its report. */
  command(report: string): string[];
}

export interface Result {
  job: Job;
  log: string;
  /** Counted from the start of the run, as the next is. */
  startMillis: number;
  endMillis: number;
  cores: number;
  tests: Test[];
  /** What went wrong, if anything did. */
  fault?: string;
}

/** Runs jobs on cores, and keeps their results. A core has one patient job and one other at most. */
export class Run {
  readonly results: Result[] = [];
  private readonly started = performance.now();
  private readonly stems = new Set<string>();
  private readonly pool: Pool;
  private readonly idleTime: Pool;

  constructor(
    cores: number[],
    private readonly logs: string,
    private readonly onResult: (result: Result) => void,
    private readonly limitMillis = LIMIT_MILLIS,
  ) {
    this.pool = new Pool(cores);
    this.idleTime = new Pool(cores);
  }

  /** A build or a static check, which may need to download. Says whether it succeeded. */
  async step(job: Job): Promise<boolean> {
    const { result } = await this.start(job, false);
    return this.record(result);
  }

  /** Gives the rows that the job lists, or none if it failed. */
  async list(job: Job): Promise<string[][]> {
    const { result, rows } = await this.start(job, true);
    return this.record(result) ? rows : [];
  }

  async test(job: Job): Promise<void> {
    const { result, rows } = await this.start(job, true);
    const tests = rows.map(testOf);
    const failed = tests.filter(({ outcome }) => outcome === "failed");
    const fault =
      failed.length > 0
        ? failed.map(({ name, note }) => (note ? `${name} (${note})` : name)).join("; ")
        : result.fault;
    this.record({ ...result, tests, fault });
  }

  /** For what could not even be started. */
  fail(suite: string, name: string, fault: string): void {
    const job = { suite, name, folder: "", cores: 0, seconds: 0, command: () => [] };
    const now = this.millis();
    this.record({ job, log: "", startMillis: now, endMillis: now, cores: 0, tests: [], fault });
  }

  private millis(): number {
    return performance.now() - this.started;
  }

  private record(result: Result): boolean {
    this.results.push(result);
    this.onResult(result);
    return !result.fault;
  }

  private start(job: Job, isOfTests: boolean): Promise<{ result: Result; rows: string[][] }> {
    const stem = this.newStem(job);
    const [log, report] = [`${stem}.log`, `${stem}.tsv`];
    return (job.isPatient ? this.idleTime : this.pool).lend(job, async (cores) => {
      mkdirSync(dirname(stem), { recursive: true });
      rmSync(report, { force: true });
      const startMillis = this.millis();
      let fault = await execute({
        command: job.command(report),
        folder: job.folder,
        cores,
        isIsolated: isOfTests,
        givesWay: job.isPatient === true,
        environment: isOfTests ? { TESSERA_NO_BUILD: "1" } : {},
        log,
        limitMillis: (this.limitMillis * job.cores) / cores.length,
      });
      const { rows, isWhole } = readReport(report);
      if (isOfTests && !isWhole) fault ??= "it ended before its tests did";
      if (isOfTests && rows.length === 0) fault ??= "it found no test";
      const times = { startMillis, endMillis: this.millis() };
      return { result: { job, log, ...times, cores: cores.length, tests: [], fault }, rows };
    });
  }

  /** Two names may come to the same file's, and one job must not be judged by another's report. */
  private newStem({ suite, name }: Job): string {
    let stem = `${this.logs}/${suite}/${name.replace(/[^\w.]+/g, "-").slice(0, LONGEST_FILE_NAME)}`;
    while (this.stems.has(stem)) stem += "+";
    this.stems.add(stem);
    return stem;
  }
}
