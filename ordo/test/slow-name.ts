/** Loaded into a node before it starts. The name slow.test leads to SLOW_HOST, but takes longer than a handshake may. */

import dns from "node:dns";
import { HANDSHAKE_MILLIS } from "../src/network/handshake.js";

const { lookup } = dns;

Object.assign(dns, {
  lookup(name: string, options: dns.LookupOptions, done: () => void) {
    if (name !== "slow.test") return lookup(name, options, done);
    setTimeout(() => lookup(process.env.SLOW_HOST!, options, done), HANDSHAKE_MILLIS + 1000);
  },
});
