// Follows a guide as a reader would: its shell blocks, word for word, at a real terminal.

import assert from "node:assert/strict";
import { type ChildProcessWithoutNullStreams, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { temporaryFolder } from "./folders.js";
import { ROOT } from "./repository.js";
import { eventually } from "./shell.js";

/** The reader's answer whenever a command asks for a password. */
export const PASSWORD = "typed at the terminal";
const ASKS_FOR_PASSWORD = /(Password of the keys|Once more): $/;
const FAILED = "<failed>";
const ENDED = "<ended>";
/** Only so that a hang ends. */
const DEADLINE_MILLIS = 300_000;
const RETRY_MILLIS = 500;

/** The blocks of one Markdown page that are in one language. */
export class Guide {
  private readonly blocks: string[];
  private readonly taken = new Set<string>();

  constructor(
    readonly page: string,
    language = "sh",
  ) {
    const fence = new RegExp(`^( *)\`\`\`${language}\\n(.*?)^\\1\`\`\`$`, "gms");
    const fenced = readFileSync(`${ROOT}${page}`, "utf8").matchAll(fence);
    this.blocks = [...fenced].map(([, indent, text]) =>
      text.replace(new RegExp(`^${indent}`, "gm"), ""),
    );
  }

  /** The first block that has these words. */
  block(words: string): string {
    const block = this.blocks.find((text) => text.includes(words));
    assert.ok(block, `no block of ${this.page} has "${words}"`);
    this.taken.add(block);
    return block;
  }

  /** So that a block which is added to the page must be added to its test. */
  assertFollowed(): void {
    const left = this.blocks.filter((block) => !this.taken.has(block));
    assert.deepEqual(left, [], `these blocks of ${this.page} were not run`);
  }
}

/**
 * A stand-in for the reader's checkout. Guides name fixed ports, so it has a loopback of its own
 * where the system allows one.
 */
export class Checkout {
  readonly folder = temporaryFolder("tessera-guide-");
  private readonly terminals: Terminal[] = [];
  private loopback?: ChildProcessWithoutNullStreams;

  /** Runs a guide's `bin/lab up`. The flags are added to it, to make the network small and quick. */
  async startNetwork(block: string, flags: string): Promise<void> {
    mkdirSync(`${this.folder}/bin`);
    for (const path of ["bin/kestrel", "bin/ordo", "bin/mvn", "runtime"]) {
      symlinkSync(`${ROOT}${path}`, `${this.folder}/${path}`);
    }
    const lab = `#!/bin/sh\nexec '${ROOT}bin/lab' "$@" --dir '${this.folder}/runs/up' ${flags}\n`;
    writeFileSync(`${this.folder}/bin/lab`, lab, { mode: 0o700 });

    await this.isolate();
    const terminal = this.terminal();
    terminal.start(block);
    const isUp = () => existsSync(`${this.folder}/runs/up/network.json`);
    await eventually("lab up started or failed", () => isUp() || terminal.hasEnded());
    assert.ok(isUp(), terminal.screen);
  }

  /** Gives the terminals that are opened from now on a loopback of their own. */
  async isolate(): Promise<void> {
    const isolate = ["--map-root-user", "--net", "sh", "-c", "ip link set lo up && echo && cat"];
    if (spawnSync("unshare", isolate).status === 0) {
      this.loopback = spawn("unshare", isolate);
      await once(this.loopback.stdout, "data");
    }
  }

  /** Opens another terminal, at the root. */
  terminal(): Terminal {
    const enter = this.loopback
      ? ["nsenter", `--target=${this.loopback.pid}`, "--user", "--net", "--preserve-credentials"]
      : [];
    const terminal = new Terminal(this.folder, enter, `${this.folder}/${this.terminals.length}.sh`);
    this.terminals.push(terminal);
    return terminal;
  }

  async close(): Promise<void> {
    await Promise.all(this.terminals.map((terminal) => terminal.close()));
    this.loopback?.stdin.end();
  }
}

/** One interactive Bash, whose variables, folder and background jobs last from block to block. */
export class Terminal {
  /** What has been shown since the latest block began. */
  screen = "";
  private readonly script: ChildProcessWithoutNullStreams;
  private readonly closed: Promise<unknown>;

  constructor(
    folder: string,
    enter: string[],
    private readonly blockFile: string,
  ) {
    const settings = [
      `PS1= HISTFILE=`,
      `trap 'echo "${FAILED} $BASH_COMMAND"' ERR`,
      `trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT`,
      `PROMPT_COMMAND='[[ -z $began ]] || echo "${ENDED}"; began='`,
    ];
    writeFileSync(`${blockFile}rc`, settings.join("\n"));
    const bash = `exec bash --noediting --rcfile '${blockFile}rc'`;
    const [program, ...args] = [...enter, "script", "--quiet", "--command", bash, "/dev/null"];
    this.script = spawn(program, args, { cwd: folder, env: { ...process.env, SHELL: "/bin/sh" } });
    this.closed = once(this.script, "close");
    this.script.stdin.on("error", () => this.script.stdin.destroy());
    this.script.stdout.setEncoding("utf8").on("data", (text: string) => {
      this.screen += text.replaceAll("\r", "");
      if (ASKS_FOR_PASSWORD.test(this.screen)) this.script.stdin.write(`${PASSWORD}\n`);
    });
  }

  /** Does not wait, and so suits a block that keeps the terminal. */
  start(block: string): void {
    writeFileSync(this.blockFile, block);
    this.screen = "";
    this.script.stdin.write(`began=1; source '${this.blockFile}'\n`);
  }

  hasEnded(): boolean {
    return this.screen.includes(ENDED) || this.script.exitCode !== null;
  }

  /** Gives what the block showed. Every command in it must succeed. */
  async run(block: string): Promise<string> {
    assert.ok(await this.succeeds(block), `${block}\n${this.screen}`);
    return this.screen;
  }

  /** Runs the block again and again, until it succeeds and shows this. */
  async repeat(block: string, shows: RegExp): Promise<string> {
    const deadline = Date.now() + DEADLINE_MILLIS;
    while (!(await this.succeeds(block)) || !shows.test(this.screen)) {
      assert.ok(Date.now() < deadline, `${block} never showed ${shows}:\n${this.screen}`);
      await sleep(RETRY_MILLIS);
    }
    return this.screen;
  }

  /** Presses Ctrl-C if a block is still running, and ends the background jobs. */
  async close(): Promise<void> {
    if (!this.hasEnded()) {
      this.script.stdin.write("\x03");
      await eventually("Ctrl-C ended the block", () => this.hasEnded());
    }
    this.script.stdin.write("exit\n");
    await this.closed;
  }

  private async succeeds(block: string): Promise<boolean> {
    this.start(block);
    await eventually(`this ended: ${block}`, () => this.hasEnded());
    return this.screen.includes(ENDED) && !this.screen.includes(FAILED);
  }
}
