// Has both clients' conformance targets, with no plant, execute the blocks of a record.

import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { CLIENTS, type Client } from "../clients/repository.js";
import { Target } from "../clients/target.js";
import { distinctBy } from "./collections.js";
import { readBlock } from "./formats.js";
import type { LineTypes, RunRecord } from "./record.js";
import { Cursor, type Hex, unhex } from "./scale.js";

type Encoded = { hash: Hex; block: Hex };

/** Unless a record needs all of its blocks executed, only the first are, up to so many transactions. */
const SAMPLE_TRANSACTIONS = 20_000;

function needsAll({ manifest, lines }: RunRecord): boolean {
  return lines.start.some(({ plant }) => plant) || "same-execution" in (manifest.require ?? {});
}

export async function execute(record: RunRecord): Promise<LineTypes["execution"][]> {
  const blocks = blocksToExecute(record);
  const folder = await mkdtemp(`${tmpdir()}/tessera-genesis-`);
  try {
    const genesis = `${folder}/genesis.bin`;
    await writeFile(genesis, record.genesis);
    return (await Promise.all(CLIENTS.map((client) => executeOn(client, genesis, blocks)))).flat();
  } finally {
    await rm(folder, { recursive: true });
  }
}

/** Parents come before their children. */
function blocksToExecute(record: RunRecord): Encoded[] {
  const blocks = distinctBy(record.lines.block, ({ block }) => block).flatMap(({ block }) => {
    const decoded = Cursor.decode(unhex(block), readBlock);
    return decoded?.body ? [{ ...decoded.header, block, size: decoded.body.length }] : [];
  });
  let left = needsAll(record) ? Infinity : SAMPLE_TRANSACTIONS;
  return blocks.sort((a, b) => a.number - b.number).filter(({ size }) => (left -= size) + size > 0);
}

async function executeOn(client: Client, genesis_file: string, blocks: Encoded[]) {
  const executions: LineTypes["execution"][] = [];
  const target = new Target(client);
  try {
    await target.ask("init", { genesis_file, seeds: [] });
    for (const { hash, block } of blocks) {
      const result = await target.ask("import", { block });
      if (result.rule !== "parent") executions.push({ client, hash, result });
    }
  } finally {
    await target.close();
  }
  return executions;
}
