// Has both clients' conformance targets, with no plant, execute the blocks of a record.

import { CLIENTS, type Client } from "../clients/repository.js";
import { Target } from "../clients/target.js";
import { distinctBy } from "./collections.js";
import { readBlock } from "./formats.js";
import type { LineTypes, RunRecord } from "./record.js";
import { Cursor, hex, unhex } from "./scale.js";

/** This takes as long as importing the chain, so it is for records that cannot be judged without it. */
export function needsExecutions({ manifest, lines }: RunRecord): boolean {
  const isWanted = lines.start.some(({ plant }) => plant) || manifest.require?.["same-execution"];
  return Boolean(isWanted) && lines.execution.length === 0;
}

export async function execute(record: RunRecord): Promise<LineTypes["execution"][]> {
  return (await Promise.all(CLIENTS.map((client) => executeOn(client, record)))).flat();
}

async function executeOn(client: Client, { genesis, lines }: RunRecord) {
  const blocks = distinctBy(lines.block, ({ block }) => block).flatMap(({ block }) => {
    const decoded = Cursor.decode(unhex(block), readBlock);
    return decoded?.body ? [{ ...decoded.header, block }] : [];
  });
  const executions: LineTypes["execution"][] = [];
  const target = new Target(client);
  try {
    await target.ask("init", { genesis: hex(genesis), seeds: [] });
    for (const { hash, block } of blocks.sort((a, b) => a.number - b.number)) {
      const result = await target.ask("import", { block });
      if (result.rule !== "parent") executions.push({ client, hash, result });
    }
  } finally {
    await target.close();
  }
  return executions;
}
