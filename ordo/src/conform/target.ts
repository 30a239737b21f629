/** The conformance target (C1): one JSON request a line, and one answer for each. */

import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";
import { text, type Request } from "./request.js";
import { runScript, type Script } from "./script.js";
import { ChainSession } from "./session.js";
import { STATELESS } from "./stateless.js";

const ON_A_CHAIN = "init build import finalize reopen read keys prove witness".split(" ");

export async function conform(input: Readable, output: Writable): Promise<void> {
  let session: ChainSession | undefined;

  async function answer(request: Request): Promise<object> {
    const op = text(request.op);
    if (op === "script") return runScript(request as unknown as Script);
    if (Object.hasOwn(STATELESS, op)) return STATELESS[op as keyof typeof STATELESS](request);
    if (!ON_A_CHAIN.includes(op)) throw new Error("there is no such op");
    if (op === "init") {
      await session?.close();
      session = new ChainSession();
    }
    if (!session) throw new Error("there is no chain: send init first");
    const result = await session[op as "init"](request);
    await session.chain.store.database.keepUp();
    return result;
  }

  for await (const line of createInterface({ input, crlfDelay: Infinity })) {
    let result;
    try {
      result = await answer(JSON.parse(line));
    } catch (error) {
      result = { error: error instanceof Error ? error.message : String(error) };
    }
    if (!output.write(JSON.stringify(result) + "\n")) await once(output, "drain");
  }
  await session?.close();
}
