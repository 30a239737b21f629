// What an operator may and may not do with a node's folder (docs/recovery.md).

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import type { Node } from "./network.js";
import { Shell } from "./shell.js";

export async function refusesItsFolderToOthers({ client, folder }: Node): Promise<void> {
  const commands = ["run", "init", "history export --file taken.json"];
  if (client === "kestrel") commands.push("join");
  for (const command of commands) {
    await new Shell(folder).isRefused(`${client} ${command} --config node.toml`);
  }
}

/** For a Kestrel node that has stopped. */
export async function verifiesAndRebuilds({ folder }: Node): Promise<void> {
  const [shell, copy] = [new Shell(folder), new Shell(`${folder}-copy`)];
  const finalizedIn = async (shell: Shell) =>
    /#[1-9]\d* 0x\w+/.exec(await shell.succeeds("kestrel db inspect --config node.toml"))![0];

  await shell.isRefused("kestrel status --config node.toml");
  await shell.succeeds("kestrel db verify --config node.toml");
  await shell.succeeds("kestrel db export --config node.toml --file blocks --from 1");
  cpSync(`${folder}/node.toml`, `${copy.folder}/node.toml`);
  await copy.succeeds("kestrel db import --config node.toml --file", `${folder}/blocks`);
  assert.equal(await finalizedIn(copy), await finalizedIn(shell));
}
