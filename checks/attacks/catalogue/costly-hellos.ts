// Sixteen addresses of one subnet each send a recorded ClientHello 50 times a second, and hang up.
// Most name the curve P-521, which is the dearest that Node offers, and the rest X25519.
//
// Must hold: once they have left, a newcomer is greeted within 5 s (spec N4).

import { Duplex } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import { seconds } from "../harness/verdict.js";

const CURVES = ["P-521", "P-521", "P-521", "X25519"];
const ADDRESSES = 16;
const PAUSE_MILLIS = 20;
const STAY_MILLIS = 100;
const RECOVERY_MILLIS = 5000;
/** A short form does not judge speed. */
const PATIENCE_MILLIS = 60_000;

export const costlyHellos: Attack = {
  name: "costly-hellos",
  summary: "One subnet begins costly TLS handshakes, and hangs up",
  async run(scene: Scene) {
    const hellos = await Promise.all(CURVES.map(recordHello));
    let sent = 0;
    await scene.keepUp(ADDRESSES, PAUSE_MILLIS, (index) => {
      const socket = scene.plainSocket(scene.target.settings.endpoint, scene.address(0, index + 1));
      socket.write(hellos[index % hellos.length], (error) => {
        if (!error) sent++;
        setTimeout(() => socket.destroy(), STAY_MILLIS);
      });
    });
    await sleep(STAY_MILLIS);
    scene.mustHappen(sent > 0, "the attacker could not connect");

    const left = Date.now();
    const isGreeted = await waitFor(PATIENCE_MILLIS, () =>
      scene.connect({ from: scene.address(1) }),
    );
    const waited = isGreeted ? Date.now() - left : Infinity;
    const isInTime = scene.isShort ? isGreeted : waited <= RECOVERY_MILLIS;
    scene.mustHold(isInTime, `kept a newcomer waiting for ${seconds(waited)}`);
    return `sent ${sent} hellos; a newcomer then waited ${seconds(waited)}`;
  },
};

function recordHello(ecdhCurve: string): Promise<Buffer> {
  return new Promise((resolve) => {
    const socket = new Duplex({ read() {}, write: (hello) => resolve(Buffer.from(hello)) });
    connect({ socket, ecdhCurve, minVersion: "TLSv1.3" });
  });
}
