/** Loaded into a node before it starts. The name boot.test has the addresses that BOOT_HOSTS lists. */

import dns from "node:dns";
import { syncBuiltinESMExports } from "node:module";

const { lookup } = dns;
const all = process.env.BOOT_HOSTS!.split(",").map((address) => ({ address, family: 4 }));

Object.assign(dns, {
  lookup(name: string, options: dns.LookupOptions, done: (...answer: unknown[]) => void) {
    if (name !== "boot.test") return lookup(name, options, done);
    setImmediate(() => (options.all ? done(null, all) : done(null, all[0].address, 4)));
  },
});
syncBuiltinESMExports();
