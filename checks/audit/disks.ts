// What the story left on Kestrel's disks must verify, and rebuild a node (docs/operating.md).

import { cpSync, rmSync } from "node:fs";
import type { Node } from "./network.js";
import { Operator } from "./operator.js";
import type { History } from "./record.js";

export async function examineDisks(nodes: Node[], history: History): Promise<void> {
  const kestrels = nodes.filter(({ client }) => client === "kestrel");
  const examine = async (node: Node) => {
    const operator = new Operator(node.folder, history);
    await operator.isRefused("kestrel status --config node.toml");
    await operator.succeeds("kestrel db verify --config node.toml");
    const before = finalizedIn(await operator.succeeds("kestrel db inspect --config node.toml"));
    const exportAll = "kestrel db export --config node.toml --file blocks --from 1";
    if (node.joinedAt > 0) return operator.isRefused(exportAll);

    await operator.succeeds(exportAll);
    const copy = new Operator(`${node.folder}-copy`, history);
    cpSync(node.config, `${copy.folder}/node.toml`);
    await copy.succeeds(
      "kestrel db import --config node.toml --file",
      /^/,
      `${node.folder}/blocks`,
    );
    const after = finalizedIn(await copy.succeeds("kestrel db inspect --config node.toml"));
    operator.expect(
      before !== undefined && before === after,
      `exported ${before}, imported ${after}`,
    );
    return rmSync(copy.folder, { recursive: true });
  };
  await Promise.all(kestrels.map(examine));
}

function finalizedIn(inspection: string): string | undefined {
  return /#\d+ 0x\w+/.exec(inspection)?.[0];
}
