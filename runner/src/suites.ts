// Turns what was chosen into jobs, each of which starts as soon as the builds that it needs are done.

import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { fileURLToPath } from "node:url";
import { allSucceed, Builds } from "./builds.js";
import type { Choice } from "./catalogue.js";
import { needsOf } from "./needs.js";
import type { Job, Run } from "./run.js";

const REPORTER = fileURLToPath(new URL("node-reporter.js", import.meta.url));
/** A listing holds up the jobs that come of it, so it goes before any test. */
const LISTING = { cores: 1, seconds: 5000 };

/** Node's flags that write the log for people, and the report. */
export function nodeCommand(report: string, ...rest: string[]): string[] {
  return [
    process.execPath,
    ...["--test-reporter=spec", "--test-reporter-destination=stdout"],
    ...[`--test-reporter=${REPORTER}`, `--test-reporter-destination=${report}`],
    ...rest,
  ];
}

export class Suites {
  private readonly builds: Builds;

  constructor(
    private readonly run: Run,
    private readonly root: string,
    private readonly chosen: Choice[],
  ) {
    const classes = chosen.filter(({ kind }) => kind === "class");
    this.builds = new Builds(run, root, [...new Set(classes.map(({ home }) => home))]);
  }

  async runAll(): Promise<void> {
    const modules = this.chosen.filter(({ kind }) => kind === "module").map(({ path }) => path);
    await Promise.all([
      modules.length > 0 && this.checkModules(modules),
      ...this.chosen.map((choice) => this.runOne(choice)),
    ]);
  }

  private runOne(choice: Choice): Promise<unknown> | null {
    switch (choice.kind) {
      case "module":
        return null; // Maven checks them all together.
      case "scripts":
        return this.check(
          "shell",
          "shellcheck --external-sources bin/* .ci/run packaging/kestrel packaging/ordo packaging/debian/p*",
        );
      case "package":
        return this.checkPackage(choice);
      case "class":
        return this.testClass(choice);
      case "file":
        return this.testFile(choice);
    }
  }

  private checkModules(modules: string[]): Promise<unknown> {
    const maven = "bin/mvn --fail-at-end --threads 1C -DskipTests --also-make";
    return this.check("java", `${maven} --projects ${modules.join()} verify`);
  }

  private async checkPackage({ suite, home }: Choice): Promise<void> {
    if (await this.builds.npm(home)) await this.check(suite, `cd ${home} && npm run lint`);
  }

  private check(suite: string, script: string): Promise<unknown> {
    const name = `static checks of ${suite}`;
    const command = () => ["bash", "-c", script];
    return this.run.step({ suite, name, folder: this.root, ...needsOf(name), command });
  }

  private async testClass(choice: Choice): Promise<void> {
    if (!(await this.isBuilt(choice, this.builds.javaTests()))) return;
    const { suite, home, path, parts } = choice;
    const className = path.replace(/^.*src\/test\/java\/|\.java$/g, "").replaceAll("/", ".");
    const folder = `${this.root}/${home}`;
    const java = (...form: string[]) => ({
      suite,
      folder,
      command: (report: string) => [
        `${process.env.JAVA_HOME}/bin/java`,
        `@${this.root}/runner/junit/jvm.options`,
        `-Drepository.root=${this.root}`,
        `-Djqwik.database=${folder}/target/tests/${className}.jqwik`,
        ...["-cp", [folder, `${this.root}/runner/junit`].map(classPathOf).join(":")],
        ...["runner.Main", report, ...form],
      ],
    });
    const name = `${home}/${basename(path, ".java")}`;
    if (parts.length === 0 && !needsOf(path).isSplit) {
      return this.run.test({ name, ...needsOf(path), ...java("class", className) });
    }
    await this.testParts(choice, name, java("list", className), (id) => java("part", id));
  }

  private async testFile(choice: Choice): Promise<void> {
    const { suite, home, path } = choice;
    if (!(await this.isBuilt(choice, this.builds.npmTests(home)))) return;
    const output = home === "ordo" ? "build" : "dist";
    const script = `${output}${path.slice(home.length).replace(/ts$/, "js")}`;
    const place = { suite, folder: `${this.root}/${home}` };
    if (!needsOf(path).isSplit) {
      if (choice.parts.length > 0) return this.run.fail(suite, path, "this file runs only whole");
      const command = (report: string) => nodeCommand(report, "--test", script);
      return this.run.test({ name: path, ...needsOf(path), ...place, command });
    }
    await this.testParts(
      choice,
      suite === "bugs" ? suite : path,
      { ...place, command: (report) => [process.execPath, script, "--list", report] },
      (id) => ({ ...place, command: (report) => nodeCommand(report, script, id) }),
    );
  }

  /** Lists a target's parts, and runs each as a job of its own. */
  private async testParts(
    { suite, path, parts }: Choice,
    name: string,
    listing: Start,
    startOf: (id: string) => Start,
  ): Promise<void> {
    const listed = await this.run.list({ name: `list ${name}`, ...LISTING, ...listing });
    for (const word of parts.filter((word) => !listed.some(([, part]) => part.includes(word)))) {
      this.run.fail(suite, `${name}#${word}`, "no test has that in its name");
    }
    await Promise.all(
      listed
        .filter(([, part]) => parts.length === 0 || parts.some((word) => part.includes(word)))
        .map(([id, part]) =>
          this.run.test({ name: `${name}#${part}`, ...needsOf(`${path}#${part}`), ...startOf(id) }),
        ),
    );
  }

  /** If it is not, the build's own failure fails the run. */
  private isBuilt({ path }: Choice, tests: Promise<boolean>): Promise<boolean> {
    const { uses } = needsOf(path);
    const others = uses.map((use) =>
      use === "programs" ? this.builds.programs() : this.builds.npm(use),
    );
    return allSucceed([tests, ...others]);
  }
}

type Start = Pick<Job, "suite" | "folder" | "command">;

/** As the root's pom leaves it, in the profile `tests`. */
function classPathOf(module: string): string {
  const built = `${module}/target/tests/target`;
  return `${built}/test-classes:${built}/classes:${readFileSync(`${built}/test-classpath`, "utf8")}`;
}
