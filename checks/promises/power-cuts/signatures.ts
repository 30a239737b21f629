// Nothing is signed twice. Every signature that was heard is in the signing history after a cut, or
// barred by it, and the log is still trusted (spec S3, S4, S10).

import { mkdirSync, readFileSync, rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { launcher } from "../../clients/repository.js";
import { isSigned } from "../../history/crypto.js";
import { hex, type Hex, unhex } from "../../history/scale.js";
import { isBarredByLog, isInLog } from "../common/answers.js";
import { choiceOf, type Header, placeOf, type Signed, voteMessage } from "../common/headers.js";
import { command, Port } from "../common/layout.js";
import { listen, type Listener } from "../common/listener.js";
import { append, getOrAdd } from "../common/maps.js";
import { until } from "../common/time.js";
import type { Machine } from "./machine.js";
import { holderOf, machines, signer, SUBNET } from "./network.js";
import { count, fail, folder, genesis } from "./run.js";

/** The latest signatures are audited again each time, since a later cut could lose what an earlier one left. */
const AUDITED_AGAIN = 12;

const keys: Hex[] = genesis.validators.map(({ key }: { key: Hex }) => key);
const heard = new Set<Hex>();
const choices = new Map<string, string>();
const unaudited = new Map<Hex, Signed[]>();
export const signerAudits: Promise<void>[] = [];

function enter(key: Hex, signed: Signed): void {
  const first = getOrAdd(choices, `${key} ${placeOf(signed)}`, () => choiceOf(signed));
  if (first === choiceOf(signed)) return;
  fail("signed twice", holderOf(key).name, `${placeOf(signed)}: ${first} and ${choiceOf(signed)}`);
}

function hear(signed: Signed, message: Buffer, signature: Hex, likelyKey = keys[0]): void {
  if (heard.has(signature)) return;
  heard.add(signature);
  const key = [likelyKey, ...keys].find((it) => it && isSigned(it, message, unhex(signature)));
  if (!key) return fail("a signature of no member", "wire", JSON.stringify(signed));
  for (const machine of machines.filter(({ validator }) => validator.key === key)) {
    machine.hasLetOut(signed.slot ? "seal" : "vote");
  }
  count(signed.slot ? "seals heard" : "votes heard");
  enter(key, signed);
  append(unaudited, key, signed);
}

export function hearHeader({ slot, hash, sealed, seal }: Header): void {
  if (seal) hear({ slot, target: hash }, sealed, hex(seal));
}

/** It is never cut off, so it hears what no other node does. */
export async function overhear(node: Machine): Promise<void> {
  const listener: Listener = {
    onHeader: hearHeader,
    onVote: (vote, member, signature) => hear(vote, voteMessage(vote), signature, keys[member]),
  };
  for (;;) {
    await until(() => node.link);
    const from = `${SUBNET}.200.${1 + (node.run % 200)}`;
    await listen({ host: node.host, port: Port.Peers }, genesis.hash, from, listener);
    await sleep(100);
  }
}

/** Notes what the machine's log must hold by now, and gives the check of a history that is read later. */
export function beginAudit({ name, validator: { key }, wasTrusted }: Machine) {
  const due = [...(unaudited.get(key) ?? [])];
  return (history: any) => {
    const audited = new Set(due.slice(0, -AUDITED_AGAIN));
    const rest = (unaudited.get(key) ?? []).filter((signed) => !audited.has(signed));
    unaudited.set(key, rest);

    const log = history.logs.find((it: any) => it.key === key);
    const show = JSON.stringify({ ...log, key: undefined, votes: log.votes.map(placeOf) });
    count("histories audited");
    if (wasTrusted && !log.trusted) fail("the log is no longer trusted", name, show);
    for (const vote of log.votes) enter(key, { ...vote, target: vote.hash });
    for (const signed of due) {
      if (isInLog(log, signed)) count("signatures found in a log");
      else if (isBarredByLog(log, signed)) count("signatures barred by a floor");
      else fail("a signature was forgotten", name, `${placeOf(signed)} is not in ${show}`);
    }
  };
}

/** A signer has no RPC, and an export retires the log. So a copy of its disks is exported. */
export async function auditSigner(): Promise<void> {
  if (!signer.wasTrusted) return;
  const copy = `${folder}/signer-copy-${signerAudits.length}`;
  mkdirSync(copy);
  const parts = ["disk", "other", "seeds.txt", "node.toml"].map((it) => `${signer.home}/${it}`);
  await command("cp", "-a", ...parts, copy);
  const audit = beginAudit(signer);
  const words = ["--config", `${copy}/node.toml`, "--file", `${copy}/history.json`];
  const onExported = () => {
    audit(JSON.parse(readFileSync(`${copy}/history.json`, "utf8")));
    rmSync(copy, { recursive: true });
  };
  const onFailed = ({ stderr }: any) => fail("the history cannot be read", signer.name, stderr);
  const exported = command(launcher("kestrel"), "history", "export", ...words);
  signerAudits.push(exported.then(onExported, onFailed));
}
