// Finality is stalled, by pausing the third node. Senders then give the target and another node
// rival transactions of the same nonce, and watch the target's. When the other node's rival gets
// into a block, a reorg could still finalize the watched one. An exchange that heard "invalid" and
// paid again would then pay twice.
//
// Must hold: no watch ends with "invalid", nor with "usurped" until a rival is finalized (spec R2.1).

import type { Node } from "../harness/node.js";
import type { Peer } from "../harness/peer.js";
import { Session } from "../harness/rpc.js";
import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import type { Signer } from "../protocol/transactions.js";
import { keptAll, Tag } from "../protocol/wire.js";

const SENDERS_PER_SLOT = 4;
const MOST_SLOTS = 25;
const FINALITY_MILLIS = 60_000;

interface Watch {
  sender: Signer;
  rival: string;
  notices: unknown[];
}

export const falseInvalid: Attack = {
  name: "false-invalid",
  summary: 'A rival in an unfinalized block tempts a node to call a transaction "invalid"',
  oneTargetAtATime: true,
  stallsFinality: true,
  async run(scene: Scene) {
    const { network, target } = scene;
    const [other] = network.nodes.filter((node) => node !== target);
    const sessions = await Promise.all([target, other].map(({ url }) => Session.open(url)));
    const watches: Watch[] = [];
    let outrun: Watch[] = [];

    // Neither node would keep a copy of the other's rival, so a member says that it does (spec R5.3).
    const onMessage = (message: Buffer, peer: Peer) => {
      if (message[0] === Tag.KeepFor) peer.send(keptAll(message));
    };
    for (const node of [target, other]) {
      await scene.mustConnect({ prove: network.spareKey, onMessage }, node);
    }
    scene.stallFinality();
    for (let slot = 0; slot < MOST_SLOTS && outrun.length === 0; slot++) {
      for (const sender of network.takeAccounts(SENDERS_PER_SLOT)) {
        watches.push(...(await race(scene, sender, sessions)));
      }
      await scene.sleepSlots(1);
      const included = await unfinalizedTransactions(target);
      outrun = watches.filter(({ rival }) => included.has(rival));
    }
    // A node may look at its pool again only after a few blocks.
    await scene.sleepSlots(4);
    const misled = [];
    for (const { sender, notices } of watches) {
      const isUsurped = notices.some((notice: any) => notice.usurped);
      const isEarly = isUsurped && (await target.finalizedAccount(sender.id)).nonce === 0;
      if (isEarly || notices.includes("invalid")) misled.push(sender);
    }
    scene.resumeFinality();

    scene.mustHold(
      misled.length === 0,
      `ended ${misled.length} watches with "invalid", or with no rival finalized`,
    );
    scene.mustHappen(outrun.length > 0, "no rival of a watched transaction got into a block");
    const isSettled = async () => (await target.finalizedAccount(outrun[0].sender.id)).nonce > 0;
    scene.mustHold(await waitFor(FINALITY_MILLIS, isSettled), "finalized neither of two rivals");
    sessions.forEach((session) => session.close());
    return `${outrun.length} watched transactions had a rival in an unfinalized block`;
  },
};

/** The tips are equal, so each node keeps its own, unless gossip brings it the other's first. */
async function race(scene: Scene, sender: Signer, [here, there]: Session[]): Promise<Watch[]> {
  const [watched, rival] = [scene.firstTransfer(sender), scene.firstTransfer(sender)];
  const notices: unknown[] = [];
  const replies = await Promise.all([
    there.call("author_submitExtrinsic", [rival]),
    here.call("author_submitAndWatchExtrinsic", [watched], (notice) => notices.push(notice)),
  ]);
  return replies.every(({ result }) => result) ? [{ sender, rival, notices }] : [];
}

async function unfinalizedTransactions(node: Node): Promise<Set<string>> {
  const { head, finalized } = (await node.ask("tessera_status")).progress;
  const transactions = [];
  for (let [hash, number] = [head.hash, head.number]; number > finalized.number; number--) {
    const { block } = await node.ask("chain_getBlock", hash);
    transactions.push(...block.extrinsics);
    hash = block.header.parentHash;
  }
  return new Set(transactions);
}
