// One address opens 1,200 connections to the RPC port, and says nothing on them. Half are
// WebSockets, and half never send a byte. It replaces those that are closed.
//
// Must hold: a new client at another address is answered throughout.

import { once } from "node:events";
import { connect } from "node:net";
import { Session } from "../harness/rpc.js";
import type { Attack, Scene } from "../harness/scene.js";

const SOCKETS = 1200;
/** Opened together, few enough for the port's queue of new connections. */
const WAVE = 40;

interface Idler {
  readonly isOpen: boolean;
  close(): void;
}

export const idleSockets: Attack = {
  name: "idle-sockets",
  summary: "One address holds idle connections to the RPC port",
  async run(scene: Scene) {
    const { target } = scene;
    const from = scene.address();
    const open = (_: unknown, index: number) =>
      index % 2 ? Session.open(target.url, { from }) : openSilently(target.url, from);
    let idlers: Idler[] = [];
    let [mostHeld, asked, refused] = [0, 0, 0];

    await scene.keepUp(1, 1000, async () => {
      for (let missing = SOCKETS - idlers.length; missing > 0; missing -= WAVE) {
        const wave = await Promise.allSettled(Array.from({ length: WAVE }, open));
        idlers.push(...wave.flatMap((each) => (each.status === "fulfilled" ? [each.value] : [])));
      }
      asked++;
      if (!(await target.ask("system_name"))) refused++;
      idlers = idlers.filter(({ isOpen }) => isOpen);
      mostHeld = Math.max(mostHeld, idlers.length);
    });
    idlers.forEach((idler) => idler.close());
    scene.mustHappen(mostHeld > 0, "no connection was opened");
    scene.mustHold(refused === 0, `turned away ${refused} of ${asked} new clients`);
    return `held up to ${mostHeld} idle connections`;
  },
};

async function openSilently(url: string, localAddress: string): Promise<Idler> {
  const { hostname: host, port } = new URL(url);
  const socket = connect({ host, port: Number(port), localAddress });
  await once(socket, "connect");
  socket.on("error", () => socket.destroy()).resume();
  return {
    get isOpen() {
      return socket.writable;
    },
    close: () => socket.destroy(),
  };
}
