import type { Run } from "./run.js";

/** Builds go before all else, since all else waits for them. */
const FIRST = 10_000;

/** Runs each build once, when it is first asked for. Each says whether it succeeded. */
export class Builds {
  private readonly started = new Map<string, Promise<boolean>>();

  constructor(
    private readonly run: Run,
    private readonly root: string,
    /** The Maven modules whose tests are wanted. */
    private readonly modules: string[],
  ) {}

  npm(name: string): Promise<boolean> {
    return this.once(name, 2, `ensure_npm ${name}`);
  }

  /** A package that compiles its tests apart from its program does so in the script `pretest`. */
  npmTests(name: string): Promise<boolean> {
    const script = `cd ${name} && npm run --silent --if-present pretest`;
    return this.once(`${name}'s tests`, 2, script, [this.npm(name)]);
  }

  javaTests(): Promise<boolean> {
    const projects = [...this.modules, "runner/junit"].join();
    const maven = `bin/mvn --quiet --threads 1C -Dquick -Ptests --projects ${projects} --also-make`;
    return this.once("Java's tests", 4, `locked maven-tests ${maven} package`);
  }

  /** All that a network of real nodes needs. */
  programs(): Promise<boolean> {
    const java = this.once("kestrel and lab", 4, "ensure_java kestrel && ensure_java lab");
    const all = [java, ...["runtime", "ordo", "checks"].map((name) => this.npm(name))];
    // Nodes start from the cache, as they do from the archive and in any other run of a scenario.
    return this.once("the start-up cache", 4, "bin/rehearse", all);
  }

  private once(name: string, cores: number, script: string, after: Promise<boolean>[] = []) {
    const command = () => ["bash", "-c", `source bin/lib.sh && ${script}`];
    const job = { suite: "build", name, folder: this.root, cores, seconds: FIRST, command };
    if (!this.started.has(name)) {
      this.started.set(
        name,
        allSucceed(after).then((isReady) => isReady && this.run.step(job)),
      );
    }
    return this.started.get(name)!;
  }
}

export async function allSucceed(builds: Promise<boolean>[]): Promise<boolean> {
  return (await Promise.all(builds)).every(Boolean);
}
