// A member pools one large transaction, behind a nonce gap so that it stays there. In its own slot it
// announces a block whose 20,000 short ids all name that transaction: 180 kB that stand for 5 GB.
//
// Must hold: no node dies, and the block is neither relayed nor served (spec N4).

import { blake256 } from "../../history/crypto.js";
import { unhex } from "../../history/scale.js";
import { awaitTurn, Onlooker } from "../harness/member.js";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { MAX_VALUE_BYTES } from "../protocol/transactions.js";
import { announce, bodyRoot, shortEntry } from "../protocol/wire.js";

const COPIES = 20_000;

export const blockBomb: Attack = {
  name: "block-bomb",
  summary: "A member announces a block that names one large pooled transaction 20,000 times",
  async run(scene: Scene) {
    const { network } = scene;
    const [sender] = network.takeAccounts(1);
    const large = sender.transaction(network.genesis, 1, scene.bulkyCall(4 * MAX_VALUE_BYTES));
    scene.mustHappen(await scene.submit([large]), "the large transaction was not pooled");
    const hash = blake256(unhex(large));
    const root = bodyRoot(Array(COPIES).fill(hash));

    const [onlooker, peer] = [await Onlooker.join(scene), await scene.mustConnect()];
    const header = (await awaitTurn(scene))(root);
    scene.mustHappen(peer.isOpen, "the member was dropped before its turn");
    peer.send(announce(header, Array(COPIES).fill(shortEntry(header.hash, hash))));
    await scene.sleepSlots(2);
    scene.mustHold(!onlooker.wasRelayed(header), "relayed the block");
    scene.mustHold(!(await onlooker.isBodyServed(header)), "serves the body");
    return `announced a block of ${megabytes(COPIES * unhex(large).length)}`;
  },
};
