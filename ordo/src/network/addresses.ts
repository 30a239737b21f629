/** The addresses that a node has heard of, and when each may next be dialled (N5). */

import { isIPv6 } from "node:net";
import type { Key } from "../codec/block.js";

const MAX_KNOWN = 4096;
const FIRST_BACK_OFF_MILLIS = 250;
const MAX_BACK_OFF_MILLIS = 4500;

export function parseAddress(text: string): { host: string; port: number } | undefined {
  const [, bracketed, plain, port] = /^(?:\[(.+)\]|([\w.-]+)):(\d{1,5})$/.exec(text) ?? [];
  const isUsable = (plain || isIPv6(bracketed ?? "")) && Number(port) < 65_536;
  return isUsable ? { host: plain ?? bracketed, port: Number(port) } : undefined;
}

export function formatAddress(host: string, port: number): string {
  const plain = host.replace(/^::ffff:(?=\d+\.)/, "");
  return isIPv6(plain) ? `[${plain}]:${port}` : `${plain}:${port}`;
}

/** Up to `count` of the items, at random. */
export function sample<T>(items: Iterable<T>, count: number): T[] {
  const rest = [...items];
  const length = Math.max(0, Math.min(count, rest.length));
  return Array.from({ length }, () => rest.splice(Math.random() * rest.length, 1)[0]);
}

export class Contact {
  /** Only a hint. */
  validator: Key | null = null;
  /** Who answered a dial here last. Anyone can name an address in a Hello, so that is not enough. */
  identity?: Key;
  /** From a Hello, this node's or another's; a boot node's name may mean nothing elsewhere. */
  isShared = false;
  isBoot = false;
  /** A boot node that was a peer, and has not been reached since. It may know nobody now. */
  isLost = false;
  isDialling = false;
  notBeforeMillis = 0;
  backOffMillis = FIRST_BACK_OFF_MILLIS;

  constructor(readonly address: string) {}

  backOff(hadLasted: boolean): void {
    if (hadLasted) this.backOffMillis = FIRST_BACK_OFF_MILLIS;
    this.notBeforeMillis = performance.now() + this.backOffMillis * (0.5 + Math.random() / 2);
    this.backOffMillis = Math.min(2 * this.backOffMillis, MAX_BACK_OFF_MILLIS);
  }
}

export class AddressBook {
  readonly contacts = new Map<string, Contact>();

  /** Addresses that failed are remembered, until the book is full and chance evicts them. */
  learn(address: string): Contact | undefined {
    if (!parseAddress(address)?.port) return undefined;
    if (!this.contacts.has(address)) {
      if (this.contacts.size >= MAX_KNOWN) {
        const [victim] = sample(this.contacts.values(), 1);
        if (victim.isBoot) return undefined;
        this.contacts.delete(victim.address);
      }
      this.contacts.set(address, new Contact(address));
    }
    return this.contacts.get(address);
  }

  /** From a Hello or from Peers. */
  hear(address: string, validator?: Key | null): void {
    const contact = this.learn(address);
    if (!contact) return;
    contact.isShared = true;
    contact.validator = validator ?? contact.validator;
  }
}
