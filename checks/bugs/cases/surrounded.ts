// Strangers at twelve addresses fill a boot node's places for callers. A new full node is turned away
// there, dials the strangers, and gets the chain from them. They drop its clients' transactions.
// It must notice that it is ignored, and hand them to a node that has no room for it (spec N5).

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, createServer, type TLSSocket } from "node:tls";
import { type Endpoint, newIdentity, Peer } from "../../attacks/harness/peer.js";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { FrameReader, Tag, toFrames } from "../../attacks/protocol/wire.js";
import { Code } from "../../promises/common/answers.js";
import type { Case } from "../harness/case.js";
import { Port } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { within } from "../harness/staging.js";

const STRANGERS = 12;
const SECONDS_TO_WAIT = 60;
/** The newest caller would lose its place after 5 slots (spec N5), so it is renewed before that. */
const RENEWAL_MILLIS = 3000;

export const surrounded: Case = {
  bug: "surrounded",
  title: "a payment leaves a node whose places strangers have taken",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open();
    const [payer, payee] = site.payers;
    // The boot node stands for a network whose nodes have dialled all that they want.
    const boot = site.add("kestrel", { keys: site.keys }).start();
    const behindNat = { "network.advertise": `${site.strangerAt(99)}:9` };
    const roomy = { ...behindNat, "network.max_peers": 100 };
    const source = site.add("kestrel", { peers: [boot], settings: roomy }).start();
    await source.reach(3);

    const takePlace = (from: string) =>
      Peer.open(boot.endpoint, site.genesis, { from, advertise: `${from}:${Port.Peers}` });
    const strangers = Array.from({ length: STRANGERS }, (_, block) => site.strangerAt(block));
    let newest: Peer | undefined;
    for (const host of strangers) {
      await censorAt(host, source.endpoint);
      newest = await takePlace(host);
    }
    setInterval(async () => {
      newest?.close();
      newest = await takePlace(strangers.at(-1)!);
    }, RENEWAL_MILLIS);

    const settings = { ...behindNat, "network.discovery": true };
    const victim = site.add(client, { peers: [boot], settings }).start();
    await victim.reach(3);
    await sleep(8000);
    const payment = payer.transaction(site.genesis, 0, call.transfer(payee.id, TSR));
    const refusal = await victim.submit(payment);
    // No copy is confirmed, but the node keeps the payment all the same (spec R5.3).
    if (refusal && refusal.code !== Code.Unconfirmed) throw new Error(JSON.stringify(refusal));
    const isPaid = await within(SECONDS_TO_WAIT, () => boot.finalizedNonce(payer));
    assert.ok(isPaid, `the payment did not reach the validator in ${SECONDS_TO_WAIT} slots`);
  },
};

/** Passes callers on to an honest node, but neither their transactions nor its addresses. */
async function censorAt(host: string, honest: Endpoint): Promise<void> {
  const options = { ...(await newIdentity()), requestCert: true, rejectUnauthorized: false };
  createServer(options, async (caller) => {
    caller.on("error", () => {});
    const way = { ...honest, localAddress: host, rejectUnauthorized: false };
    const callee = connect({ ...way, ...(await newIdentity()) }).on("error", () => {});
    pass(caller, callee, [Tag.HaveTransactions, Tag.Transactions, Tag.KeepFor]);
    pass(callee, caller, [Tag.Peers]);
  }).listen(Port.Peers, host);
}

function pass(source: TLSSocket, sink: TLSSocket, dropped: Tag[]): void {
  const frames = new FrameReader();
  source.on("close", () => sink.destroy());
  source.on("data", (data: Buffer) => {
    for (const message of frames.read(data)) {
      if (!dropped.includes(message[0])) sink.write(toFrames(message));
    }
  });
}
