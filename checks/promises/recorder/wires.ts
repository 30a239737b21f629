// The relay's thread, so that a busy recorder does not slow the network. It is sent the ways that are cut.

import { parentPort, workerData } from "node:worker_threads";
import { Relay } from "../common/relay.js";

let cuts = new Set<string>();
const relay = new Relay(workerData, (from, to) => !cuts.has(`${from}>${to}`));
parentPort!.on("message", (ways: string[]) => {
  cuts = new Set(ways);
  relay.flush();
});
