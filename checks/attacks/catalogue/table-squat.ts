// Hundreds of addresses each send a transfer of all that an account has, and behind it as many bytes
// as the node will accept. Those never pay, and the node has promised to keep them (spec R5).
//
// Must hold: honest payments are still accepted (spec R5.1).

import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { call, MAX_VALUE_BYTES, type Signer } from "../protocol/transactions.js";

const ADDRESSES = 320;
const BLOCKS = 64;
const LOOPS = 4;
const LARGEST = 4 * MAX_VALUE_BYTES;
const SMALLEST = 8;
/** So that no sender holds so much of the pool that it is refused for that. */
const MOST_FROM_A_SENDER = 4 * LARGEST;
const NO_ROOM = 1016;

export const tableSquat: Attack = {
  name: "table-squat",
  summary: "Many addresses fill the table of accepted transactions with ones that never pay",
  async run(scene: Scene) {
    const { network } = scene;
    const [sink, ...senders] = network.takeAccounts(1 + ADDRESSES);
    let [addresses, refusals] = [0, 0];

    const squat = async (sender: Signer, from: string) => {
      let nonce = 0;
      const submit = async (action: Buffer) => {
        const transaction = sender.transaction(network.genesis, nonce, action);
        const isKept = async () =>
          (await scene.target.ask("system_accountNextIndex", sender.id)) > nonce;
        const [refusal] = await scene.press([transaction], from, isKept);
        if (refusal === undefined) nonce++;
        return refusal;
      };
      await submit(call.transferAll(sink.id));
      for (let [size, held] = [LARGEST, 0]; size >= SMALLEST && held < MOST_FROM_A_SENDER;) {
        const refusal = await submit(scene.bulkyCall(size));
        if (refusal !== undefined && refusal !== NO_ROOM) return;
        if (refusal) {
          refusals++;
          size /= 2;
        } else {
          held += size;
        }
      }
    };
    const next = async () => {
      const sender = senders.pop();
      if (!sender) return;
      const index = addresses++;
      await squat(sender, scene.address(index % BLOCKS, 1 + Math.floor(index / BLOCKS)));
    };
    await scene.keepUp(LOOPS, network.clock.slotMillis / 10, next, 3);
    scene.mustHappen(scene.kept.bytes > LARGEST, "nothing was accepted");
    return `had ${megabytes(scene.kept.bytes)} accepted from ${addresses} addresses, and ${refusals} refusals`;
  },
};
