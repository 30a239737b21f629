// A quorum, which stands for another client with a bug, finalizes a header with a digest item too
// many, or a body with a padded length. The node cannot decode either, and must still report it.

import assert from "node:assert/strict";
import { Peer } from "../../attacks/harness/peer.js";
import * as wire from "../../attacks/protocol/wire.js";
import { CLIENTS, type Client } from "../../clients/repository.js";
import { blake256 } from "../../history/crypto.js";
import { compact, concat, uint, unhex, vec } from "../../history/scale.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const MEMBERS = 4;
const PRECOMMIT = 1;
const SECONDS_TO_WAIT = 20;

/** In a header whose number takes one byte. */
const DIGEST_AT = 32 + 1 + 64;

/** A transaction of one byte, whose length takes two. */
const PADDED = Buffer.from([5, 0, 7]);

export const unreportedDisagreement: Case = {
  bug: "disagreement-goes-unreported",
  title: "a node reports a finalized block that it cannot decode",
  clients: CLIENTS,
  play: (client) => finalize(client, "header"),
};

export const unreportedBody: Case = {
  bug: "disagreement-goes-unreported",
  title: "a node reports a finalized body that it cannot decode",
  clients: CLIENTS,
  play: (client) => finalize(client, "body"),
};

async function finalize(client: Client, malformed: "header" | "body"): Promise<void> {
  const site = await Site.open({ validators: MEMBERS });
  const node = site.add(client).start();
  await staged("the node starts", () => node.status());

  const author = site.keys[wire.firstAuthor(site.genesis, MEMBERS, 1)];
  const transactions = malformed === "body" ? [PADDED] : [];
  const root = wire.bodyRoot(transactions.map((each) => blake256(each)));
  const sound = wire.makeHeader({ hash: site.genesis, number: 0 }, 1, root, author).encoded;
  const header = malformed === "header" ? withOneItemMore(sound) : sound;
  const target = concat(blake256(header), uint(4, 1));
  const justification = justify(target, site);
  let hasServed = false;
  const onMessage = (message: Buffer, peer: Peer) => {
    const id = message.subarray(1, 5);
    if (message[0] === wire.Tag.GetJustifications) {
      peer.send(wire.message(wire.Tag.Justifications, id, vec([concat(header, justification)])));
      hasServed = true;
    } else if (message[0] === wire.Tag.GetBlocks) {
      const body = message.at(-1) ? concat(uint(1, 1), vec(transactions)) : uint(1, 0);
      const item = concat(header, body, uint(1, 1), justification);
      peer.send(wire.message(wire.Tag.Blocks, id, vec([item])));
      hasServed = true;
    }
  };
  const options = { from: site.strangerAt(0), onMessage };
  const peer = await staged("it greets", () => Peer.open(node.endpoint, site.genesis, options));
  peer.claimStatus((status) =>
    wire.message(wire.Tag.Status, target, target, status.subarray(1 + 2 * target.length)),
  );
  await staged("the node asks for the block", () => hasServed);

  const hasReported = await within(SECONDS_TO_WAIT, async () => {
    const status = await node.status();
    return status?.divergence || status?.alarm;
  });
  assert.ok(hasReported, `after ${SECONDS_TO_WAIT} s it reports no divergence and no alarm`);
}

function withOneItemMore(header: Buffer): Buffer {
  const items = header.subarray(DIGEST_AT + 1);
  return concat(header.subarray(0, DIGEST_AT), compact(3), uint(1, 0), compact(0), items);
}

/** By all keys, in the first round of the first set (spec F1). */
function justify(target: Buffer, { genesis, keys }: Site): Buffer {
  const setId = concat(unhex(genesis).subarray(0, 6), uint(2, 0));
  const ballot = concat(uint(1, PRECOMMIT), target, uint(8, 1), setId);
  const precommits = keys.map((key) => concat(target, key.sign(ballot), key.id));
  return concat(uint(8, 1), target, vec(precommits), vec([]));
}
