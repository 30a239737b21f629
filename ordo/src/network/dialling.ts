/** Calling an address, and telling the operator why that failed (N5). */

import { lookup } from "node:dns";
import { isIP } from "node:net";
import { promisify } from "node:util";
import { Limit } from "../budget.js";
import { report } from "../report.js";
import { isPrivate, parseAddress, type Contact } from "./addresses.js";
import type { Endpoint } from "./wire/post.js";

/** For one address, until it has been a peer again. */
const MAX_REASONS = 8;

/** The system runs four at once, and names whose server is down must leave one for the signer's. */
const lookups = new Limit(3);

/** Each dial of a name takes its next address, since the first may be down. */
export async function endpointOf(contact: Contact): Promise<Endpoint> {
  const { host, port } = parseAddress(contact.address)!;
  if (isIP(host)) return { host, port };
  const usable = (await lookups.run(() => promisify(lookup)(host, { all: true })))
    .filter(({ address }) => contact.mayBePrivate || !isPrivate(address))
    .sort((a, b) => a.family - b.family || a.address.localeCompare(b.address));
  if (usable.length === 0) throw new Error("it has only private addresses");
  return { host: usable[contact.dials++ % usable.length].address, port };
}

/** Only for the addresses that the node depends on, since anyone can tell it of others. */
export function noteFailure(contact: Contact, reason: string): void {
  const isWanted = contact.isBoot || contact.insistence > 0;
  if (!isWanted || contact.failures.has(reason) || contact.failures.size >= MAX_REASONS) return;
  contact.failures.add(reason);
  report(`cannot reach ${contact.address}: ${reason}`);
}
