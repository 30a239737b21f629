// The network that `peer.ts` fuzzes, and what an honest listener has heard of it.

import { Peer } from "../../attacks/harness/peer.js";
import { type Header, readAnnounce, Tag } from "../../attacks/protocol/wire.js";
import { Site } from "../../bugs/harness/site.js";
import { hex, type Hex, unhex } from "../../history/scale.js";
import { client, PAYERS } from "./common.js";

export const MEMBERS = 4;
/** The index of the key that no node holds. With `--member` the fuzzer signs with it. */
export const SPARE = 3;

export const site = await Site.open({ validators: MEMBERS, accounts: PAYERS });
const settings = { "network.discovery": true };
export const victim = site.add(client, { keys: site.keys.slice(0, 2), settings }).start();
const otherClient = client === "ordo" ? "kestrel" : "ordo";
export const other = site
  .add(otherClient, { keys: [site.keys[2]], peers: [victim], settings })
  .start();
await Promise.all([victim.reach(3), other.reach(3)]);

export const stateKeys: Hex[] = await victim.ask("state_getKeysPaged", "0x", 200);
export const real = {
  headers: [] as Header[],
  justifications: [] as Buffer[],
  /** Announcements, votes and heartbeats. */
  messages: [] as Buffer[],
};

const listener = await Peer.open(other.endpoint, site.genesis, {
  from: site.strangerAt(0),
  onMessage(message) {
    if (message[0] === Tag.Announce) real.headers.push(readAnnounce(message));
    if ([Tag.Announce, Tag.Votes, Tag.Heartbeats].includes(message[0])) real.messages.push(message);
  },
});

export interface Id {
  hash: Buffer;
  number: number;
}

/** Where the honest network stands, by its last Status (spec N3). */
export function present() {
  const status = listener!.status!;
  const idAt = (at: number): Id => {
    return { hash: status.subarray(at, at + 32), number: status.readUInt32LE(at + 32) };
  };
  return {
    head: idAt(1),
    finalized: idAt(37),
    set: status.readBigUInt64LE(73),
    round: status.readBigUInt64LE(81),
    slot: real.headers.at(-1)?.slot ?? 0,
  };
}

setInterval(async () => {
  const justification = await other.ask("tessera_justification", hex(present().finalized.hash));
  if (justification) real.justifications.push(unhex(justification));
}, 1500);
