/** The conformance target (C1): one JSON request a line, and one answer for each. */

import { once } from "node:events";
import type { Readable, Writable } from "node:stream";
import type { Request } from "./request.js";
import { runScript, type Script } from "./script.js";
import { ChainSession } from "./session.js";
import { STATELESS } from "./stateless.js";

const ON_A_CHAIN = [
  "build",
  "import",
  "finalize",
  "reopen",
  "read",
  "keys",
  "prove",
  "witness",
] as const;

export class Target {
  private session: ChainSession | undefined;

  private readonly operations = new Map<unknown, (request: Request) => object>([
    ...Object.entries(STATELESS),
    ...ON_A_CHAIN.map((op) => [op, (request: Request) => this.chain()[op](request)] as const),
    ["init", (request) => this.init(request)],
    ["script", (request) => runScript(request as unknown as Script)],
  ]);

  async answer(line: string): Promise<string> {
    try {
      const request: Request = JSON.parse(line);
      const operation = this.operations.get(request.op);
      if (!operation) throw new Error("there is no such op");
      const answer = await operation(request);
      await this.session?.store.keepUp();
      return JSON.stringify(answer);
    } catch (error) {
      return JSON.stringify({ error: error instanceof Error ? error.message : String(error) });
    }
  }

  async close(): Promise<void> {
    const { session } = this;
    this.session = undefined;
    await session?.close();
  }

  private async init(request: Request) {
    await this.close();
    this.session = await ChainSession.open(request);
    const { genesis, finalized } = this.session.store;
    return { hash: genesis.hash, root: genesis.stateRoot, finalized: finalized.hash };
  }

  private chain(): ChainSession {
    if (!this.session) throw new Error("there is no chain: send init first");
    return this.session;
  }
}

/** Unlike node:readline, this reads no further ahead than its consumer. */
async function* lines(input: Readable): AsyncGenerator<string> {
  let line = "";
  for await (const chunk of input.setEncoding("utf8") as AsyncIterable<string>) {
    const [first, ...others] = chunk.split("\n");
    line += first;
    for (const next of others) {
      yield line;
      line = next;
    }
  }
  if (line) yield line;
}

export async function conform(input: Readable, output: Writable): Promise<void> {
  const target = new Target();
  try {
    for await (const line of lines(input)) {
      if (!output.write((await target.answer(line)) + "\n")) await once(output, "drain");
    }
  } finally {
    await target.close();
  }
}
