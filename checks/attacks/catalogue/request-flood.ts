// One address pays for a few megabytes of blocks and state. It then asks for all of both, again and
// again, on eight connections that it renews every second in the hope of a new allowance.
//
// Must hold: beyond a first 256 MB, one address is served at most 64 MB a second, which is half of
// a gigabit line (spec N4).

import { setTimeout as sleep } from "node:timers/promises";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import { MAX_VALUE_BYTES } from "../protocol/transactions.js";
import { getBlocks, getState, Tag } from "../protocol/wire.js";

const CONNECTIONS = 8;
const CONNECTION_MILLIS = 1000;
/** Of each of the two kinds, which together make the 16 that spec N10 allows. */
const OUTSTANDING = 8;
const BURST_BYTES = 256e6;
const BYTES_PER_SECOND = 64e6;
const FINALITY_MILLIS = 60_000;

export const requestFlood: Attack = {
  name: "request-flood",
  summary: "One address asks for every block and all the state, reconnecting each second",
  async run(scene: Scene) {
    await storeMegabytes(scene);
    const began = Date.now();
    let answers = 0;
    await scene.keepUp(CONNECTIONS, 0, async () => {
      const block = await scene.target.ask("chain_getFinalizedHead");
      let id = 0;
      const requests = {
        [Tag.Blocks]: () => getBlocks(id++, block ?? 1, 256),
        [Tag.State]: () => getState(id++, block ?? scene.network.genesis),
      };
      const peer = await scene.connect({
        onMessage([tag], peer) {
          if (tag !== Tag.Blocks && tag !== Tag.State) return;
          answers++;
          peer.send(requests[tag as keyof typeof requests]());
        },
      });
      for (let sent = 0; sent < OUTSTANDING; sent++) {
        peer?.send(requests[Tag.Blocks](), requests[Tag.State]());
      }
      await sleep(CONNECTION_MILLIS);
      peer?.close();
    });
    scene.mustHappen(answers > 0, "no request was answered");

    const { receivedBytes, connections } = scene.traffic();
    const seconds = (Date.now() - began) / 1000;
    const rate = `${megabytes(receivedBytes / seconds)} a second`;
    const allowed = BURST_BYTES + BYTES_PER_SECOND * seconds;
    scene.mustHold(receivedBytes <= allowed, `served one address ${rate}`);
    return `drew ${rate} over ${connections} connections`;
  },
};

/** Little enough that honest payments still fit the same block. */
async function storeMegabytes(scene: Scene): Promise<void> {
  const { network, target } = scene;
  const senders = network.takeAccounts(3);
  await scene.submit(
    senders.map((sender) =>
      sender.transaction(network.genesis, 0, scene.bulkyCall(4 * MAX_VALUE_BYTES)),
    ),
  );
  for (const { id } of senders) {
    const isFinal = async () => (await target.finalizedAccount(id)).nonce > 0;
    scene.mustHappen(await waitFor(FINALITY_MILLIS, isFinal), "the large blocks were not made");
  }
}
