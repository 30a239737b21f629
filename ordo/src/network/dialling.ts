/** Calling an address, and telling the operator why that failed (N5). */

import { lookup } from "node:dns";
import { createConnection, type LookupFunction, type Socket } from "node:net";
import { report } from "../report.js";
import { isPrivate, parseAddress, type Contact } from "./addresses.js";

/** For one address, until it has been a peer again. */
const MAX_REASONS = 8;

/** Each dial of a name takes its next address, since the first may be down. */
function inRotation(contact: Contact): LookupFunction {
  return (name, _, done) => {
    lookup(name, { all: true }, (error, all) => {
      if (error) return done(error, "");
      const usable = all
        .filter(({ address }) => contact.mayBePrivate || !isPrivate(address))
        .sort((a, b) => a.family - b.family || a.address.localeCompare(b.address));
      if (usable.length === 0) return done(new Error("it has only private addresses"), "");
      const { address, family } = usable[contact.dials++ % usable.length];
      done(null, address, family);
    });
  };
}

export function call(contact: Contact, ownHost: string): Socket {
  const source = ownHost === "0.0.0.0" || ownHost === "::" ? {} : { localAddress: ownHost };
  const choice = { autoSelectFamily: false, lookup: inRotation(contact) };
  const socket = createConnection({
    ...parseAddress(contact.address)!,
    ...source,
    ...choice,
    noDelay: true,
  });
  return socket.on("error", ({ message }) => noteFailure(contact, message));
}

/** Only for the addresses that the node depends on, since anyone can tell it of others. */
export function noteFailure(contact: Contact, reason: string): void {
  const isWanted = contact.isBoot || contact.insistence > 0;
  if (!isWanted || contact.failures.has(reason) || contact.failures.size >= MAX_REASONS) return;
  contact.failures.add(reason);
  report(`cannot reach ${contact.address}: ${reason}`);
}
