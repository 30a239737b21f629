import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { chosenParts } from "../clients/parts.js";
import { ROOT } from "../clients/repository.js";
import { ATTACKS } from "./catalogue/index.js";
import { NO_NAMESPACE } from "./catalogue/private-addresses.js";
import { byNetwork } from "./harness/sharing.js";

async function withstand(t: TestContext, names: string[]): Promise<void> {
  const folder = mkdtempSync(`${tmpdir()}/tessera-checks-`);
  t.after(() => rmSync(folder, { recursive: true }));
  const flags = [...names, "--short", "--report", `${folder}/report.json`];
  const run = spawnSync(`${ROOT}bin/attack`, flags, { encoding: "utf8" });
  assert.match(run.stdout, /attacks were withstood/, `${run.stdout}${run.stderr}`);

  const { attacks } = JSON.parse(readFileSync(`${folder}/report.json`, "utf8"));
  assert.equal(attacks.length, names.length);
  for (const result of attacks) {
    const skip = result.verdict === "void" && result.not_staged[0].endsWith(NO_NAMESPACE);
    await t.test(result.name, { skip }, (t) => {
      t.diagnostic(`${result.staged.join("; ")}; payments' p99 ${result.payments_p99_s} s`);
      assert.equal(result.verdict, "withstood", JSON.stringify(result, null, 2));
    });
  }
}

const groups = byNetwork(ATTACKS).map((group) => group.map(({ name }) => name));
for (const names of chosenParts(groups, (group) => [`from ${group[0]}`])) {
  test(`both clients withstand the attacks' short forms, from ${names[0]}`, (t) =>
    withstand(t, names));
}
