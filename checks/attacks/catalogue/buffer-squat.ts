// One address holds 240 unfinished messages of 320 KiB, which is more than a Kestrel keeps for all
// strangers, and replaces those that are closed. Meanwhile an innocent peer elsewhere sends messages
// of 1 MiB, so that of all connections it holds the most.
//
// Must hold: the innocent peer stays connected, and is answered (spec N14).

import type { TLSSocket } from "node:tls";
import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import { bytes } from "../protocol/transactions.js";
import {
  blocks,
  getBlocks,
  hello,
  makeHeader,
  Tag,
  toFrames,
  unfinishedFrames,
} from "../protocol/wire.js";

const CONNECTIONS = 240;
const [FRAME_BYTES, HELD_BYTES] = [16_381, 320 << 10];
const INNOCENT_BYTES = 1 << 20;
const PATIENCE_MILLIS = 60_000;

export const bufferSquat: Attack = {
  name: "buffer-squat",
  summary: "One address fills a node's buffers with unfinished messages",
  async run(scene: Scene) {
    const { genesis } = scene.network;
    const held = Buffer.concat([
      toFrames(hello(genesis)),
      unfinishedFrames(FRAME_BYTES, HELD_BYTES),
    ]);
    const squatters: (TLSSocket | undefined)[] = [];
    let opened = 0;
    const squat = async (index: number) => {
      if (squatters[index]?.writable) return;
      const socket = (squatters[index] = await scene.tlsSocket());
      socket?.write(held);
      if (socket) opened++;
    };
    // A busy node may rightly refuse all of one address's crowd, so one connection goes ahead of it.
    await squat(CONNECTIONS);
    await Promise.all(Array.from({ length: CONNECTIONS }, (_, index) => squat(index)));
    scene.mustHappen(opened > 0, "the attacker could not connect");

    let [asked, answered] = [0, 0];
    const innocent = await scene.mustConnect({
      from: scene.address(1),
      onMessage: (message) => (answered += Number(message[0] === Tag.Blocks)),
    });
    const header = makeHeader({ hash: genesis, number: 0 }, 1, Buffer.alloc(32));
    const lateAnswer = blocks(0, [{ header, body: [bytes(Buffer.alloc(INNOCENT_BYTES))] }]);
    const askBehindIt = async () => {
      innocent.send(lateAnswer);
      await waitFor(PATIENCE_MILLIS, () => !innocent.isOpen || !innocent.isBackedUp);
      innocent.send(getBlocks(++asked, 1, 1));
      await waitFor(PATIENCE_MILLIS, () => !innocent.isOpen || answered === asked);
    };
    await Promise.all([scene.keepUp(CONNECTIONS, 1000, squat), scene.keepUp(1, 1000, askBehindIt)]);
    scene.mustHold(
      answered === asked,
      `answered ${answered} of an innocent peer's ${asked} requests`,
    );
    return `held unfinished messages on ${opened} connections`;
  },
};
