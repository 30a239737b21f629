// Of seven keys, an Ordo with a bug has four and a Kestrel two. The seventh prevotes once as the Ordo
// does, and dies. So a quorum has prevoted a bad block, and nobody has finalized it. The Ordo is then
// mended. Six of seven now agree, but nobody may precommit while the ghost is invalid (spec F9).

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Peer } from "../../attacks/harness/peer.js";
import { heartbeatsIn, PREVOTE, readVotes, Tag, voteAlike } from "../../attacks/protocol/wire.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const MEMBERS = 7;
const ORDO_KEYS = 4;
const SEVENTH = MEMBERS - 1;
const SECONDS_TO_WAIT = 45;

export const badGhost: Case = {
  bug: "bad-ghost-outlasts-the-patch",
  failsWith: "six keys of seven vote, and finality stays",
  title: "finality comes back once the faulty client is mended",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ validators: MEMBERS, slotMillis: 700 });
    const settings = { "test.plant": "wrong-root@12" };
    const faulty = site.add("ordo", { keys: site.keys.slice(0, ORDO_KEYS), settings }).start();
    const keys = site.keys.slice(ORDO_KEYS, SEVENTH);
    const sound = site.add(client, { keys, peers: [faulty] }).start();
    await staged("the clients disagree", async () => (await sound.status())?.alarm);

    const { round } = await sound.status();
    let hasVoted = false;
    let lastBeatSlot = 0;
    const onMessage = (message: Buffer, peer: Peer) => {
      lastBeatSlot = Math.max(lastBeatSlot, ...heartbeatsIn(message).map(({ slot }) => slot));
      if (hasVoted || message[0] !== Tag.Votes) return;
      hasVoted = readVotes(message).some(
        ({ kind, member, position }) =>
          kind === PREVOTE && member < ORDO_KEYS && position.endsWith(`/${round + 3}`),
      );
      if (hasVoted) peer.send(voteAlike(message, site.keys[SEVENTH], SEVENTH, MEMBERS));
    };
    await Peer.open(faulty.endpoint, site.genesis, { from: site.strangerAt(0), onMessage });
    await staged("the seventh key prevotes", () => hasVoted);
    await sleep(3000);

    await faulty.stop("SIGTERM");
    faulty.configure({ "test.plant": undefined });
    faulty.start();
    const stalledAt = await sound.finalized();
    // In the round where it restarted a key only passes, which its status does not call voting.
    const takesPart = async () => {
      const [mended, other] = await Promise.all([faulty.status(), sound.status()]);
      const maySign = mended?.keys.every((key: any) => key.trusted && !key.contested);
      // One peer is the listener for second signatures.
      return maySign && mended.peers > 1 && mended.round === other.round;
    };
    await staged("the mended node is in the round, with its keys trusted", takesPart);
    await hearKeysVoting(site, faulty, lastBeatSlot + 1);
    const isBack = await within(SECONDS_TO_WAIT, () => sound.hasCaughtUpTo(stalledAt + 5));
    assert.ok(isBack, `six keys of seven vote, and finality stays at #${await sound.finalized()}`);
  },
};

/** A key that is trusted may still be silent, which would explain the stall as well. */
async function hearKeysVoting(site: Site, node: Node, afterSlot: number): Promise<void> {
  const voting = new Set<string>();
  const onMessage = (message: Buffer) => {
    for (const { key, slot, isVoting } of heartbeatsIn(message)) {
      if (isVoting && slot > afterSlot) voting.add(key);
    }
  };
  await Peer.open(node.endpoint, site.genesis, { from: site.strangerAt(1), onMessage });
  await staged("six keys' heartbeats say that they vote", () => voting.size === MEMBERS - 1);
}
