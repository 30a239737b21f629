import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { type Client, type Hex, launcher } from "./repository.js";

/** Spec C3. */
export interface Receipt {
  outcome: number;
  admit_fuel: number;
  dispatch_fuel: number;
  output: Hex;
}

export interface BuiltBlock {
  block: Hex;
  hash: Hex;
  root: Hex;
  begin_fuel: number;
  end_fuel: number;
  receipts: Receipt[];
}

export enum Outcome {
  Succeeded,
  Failed,
  Aborted,
}

/** A node's conformance target (spec C1), in a process of its own. Ask one thing at a time. */
export class Target {
  private readonly process;
  private readonly exited;
  private readonly answers;
  private answeredBytes = 0;

  constructor(
    readonly client: Client,
    command = launcher(client),
  ) {
    this.process = spawn(command, ["conform"], { stdio: ["pipe", "pipe", "inherit"] });
    this.exited = once(this.process, "exit");
    this.answers = createInterface(this.process.stdout)[Symbol.asyncIterator]();
    // A target that has died is reported by `ask`, when no answer comes.
    this.process.stdin.on("error", () => {});
  }

  async ask(op: string, fields: object): Promise<any> {
    this.process.stdin.write(`${JSON.stringify({ op, ...fields })}\n`);
    const line = await this.answers.next();
    if (line.done) throw new Error(`${this.client} exited without answering ${op}`);
    this.answeredBytes += line.value.length + 1;
    const answer = JSON.parse(line.value);
    if (answer.error) throw new Error(`${this.client} answered ${op} with: ${answer.error}`);
    return answer;
  }

  async build(parent: Hex, slot: number, transactions: Hex[]): Promise<BuiltBlock> {
    const answer = await this.ask("build", { parent, slot, rank: 0, transactions });
    if (answer.verdict !== "valid")
      throw new Error(`${this.client} built no block: ${answer.rule}`);
    return answer;
  }

  /** What it has written to files so far, by Linux's count. */
  bytesWritten(): number {
    const counts = readFileSync(`/proc/${this.process.pid}/io`, "utf8");
    return Number(/^wchar: (\d+)/m.exec(counts)![1]) - this.answeredBytes;
  }

  async close(): Promise<void> {
    this.process.stdin.end();
    await this.exited;
  }
}
