/** The addresses that a node has heard of, and when each may next be dialled (N5). */

import { BlockList, isIPv6 } from "node:net";
import { crowds, largestCrowd } from "../budget.js";
import type { Key } from "../core/codec/block.js";

const MAX_KNOWN = 4096;
const FIRST_BACK_OFF_MILLIS = 250;
const MAX_BACK_OFF_MILLIS = 4500;

function subnets(list: string): (host: string) => boolean {
  const family = (host: string) => (isIPv6(host) ? "ipv6" : "ipv4");
  const blocks = new BlockList();
  for (const [host, bits] of list.split(" ").map((subnet) => subnet.split("/"))) {
    blocks.addSubnet(host, Number(bits), family(host));
  }
  return (host) => blocks.check(host, family(host));
}

export const isLoopback = subnets("127.0.0.0/8 ::1/128");
export const isPrivate = subnets(
  "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.168.0.0/16 " +
    "::/127 fc00::/7 fe80::/10",
);

const unmapped = (host: string) => host.replace(/^::ffff:(?=\d+\.)/, "");

/** An IPv4 address, or the first 64 bits of an IPv6 one, since one owner has all of the rest. */
export function originOf(host: string): string {
  return unmapped(host).split("::")[0].split(":").slice(0, 4).join(":");
}

/** An origin itself, and two wider subnets of it. */
export const GROUPINGS = [4, 3, 2].map(
  (parts) => (origin: string) => origin.split(/[.:]/, parts).join(),
);

export function parseAddress(text: string): { host: string; port: number } | undefined {
  const [, bracketed, plain, port] = /^(?:\[(.+)\]|([\w.-]+)):(\d{1,5})$/.exec(text) ?? [];
  const isUsable = (plain || isIPv6(bracketed ?? "")) && Number(port) < 65_536;
  return isUsable ? { host: plain ?? bracketed, port: Number(port) } : undefined;
}

export function formatAddress(host: string, port: number): string {
  return isIPv6(unmapped(host)) ? `[${host}]:${port}` : `${unmapped(host)}:${port}`;
}

/** Up to `count` of the items, at random. */
export function sample<T>(items: Iterable<T>, count: number): T[] {
  const rest = [...items];
  const length = Math.max(0, Math.min(count, rest.length));
  return Array.from({ length }, () => rest.splice(Math.random() * rest.length, 1)[0]);
}

/**
 * Up to `count` at random. Half are drawn from those known to be real (N5), and in each half no
 * origin is drawn more often than another.
 */
export function fairSample(contacts: Contact[], count: number): Contact[] {
  if (count <= 0) return [];
  const isReal = ({ isBoot, isReached }: Contact) => isBoot || isReached;
  const halves = [crowds(contacts.filter(isReal)), crowds(contacts.filter((it) => !isReal(it)))];
  const anyOf = (list: unknown[]) => Math.floor(Math.random() * list.length);
  return Array.from({ length: Math.min(count, contacts.length) }, () => {
    const [half] = sample(
      halves.filter(({ length }) => length > 0),
      1,
    );
    const index = anyOf(half);
    const [contact] = half[index].splice(anyOf(half[index]), 1);
    if (half[index].length === 0) half.splice(index, 1);
    return contact;
  });
}

export class Contact {
  /** Only a hint. */
  validator: Key | null = null;
  /** The hint comes from the node at this address, and no other node can change it. */
  isReached = false;
  /** Who answered a dial here last. Anyone can name an address in a Hello, so that is not enough. */
  identity?: Key;
  /** From a Hello, this node's or another's; a boot node's name may mean nothing elsewhere. */
  isShared = false;
  /** The identity that the operator has pinned at this address (N5.1). */
  pinned?: Key;
  /** It is pinned, or has led to a pinned peer, so it is listed to nobody. */
  isHidden = false;
  isBoot = false;
  /** N5: it came from the operator, or from a peer at a private address. */
  mayBePrivate = false;
  /** A boot node that was a peer, and has not been reached since. It may know nobody now. */
  isLost = false;
  /** While this is above 0 it is dialled, room or not, with or without discovery (R5.5). */
  insistence = 0;
  /** It is dialled once more, though it has led to a node that is connected (R5.5). */
  mayLeadElsewhere = false;
  isDialling = false;
  /** This dial is only for finding another node behind the name (N5). */
  seeksOther = false;
  dials = 0;
  dialledMillis = -Infinity;
  /** The reasons that the operator has been told, since it last led to a peer. */
  readonly failures = new Set<string>();
  notBeforeMillis = 0;
  backOffMillis = FIRST_BACK_OFF_MILLIS;

  /** `origin` is the subnet of the peer that told of it first, and empty for the operator. */
  constructor(
    readonly address: string,
    readonly origin: string,
  ) {}

  reach(validator: Key | undefined): void {
    this.isReached = true;
    this.validator = validator ?? null;
  }

  backOff(hadLasted: boolean): void {
    if (hadLasted) this.backOffMillis = FIRST_BACK_OFF_MILLIS;
    this.notBeforeMillis = performance.now() + this.backOffMillis * (0.5 + Math.random() / 2);
    this.backOffMillis = Math.min(2 * this.backOffMillis, MAX_BACK_OFF_MILLIS);
  }
}

export class AddressBook {
  readonly contacts = new Map<string, Contact>();

  /** Addresses that failed are remembered, until the origin that gave most must make room. */
  learn(address: string, origin = ""): Contact | undefined {
    if (!parseAddress(address)?.port) return undefined;
    if (!this.contacts.has(address)) {
      if (this.contacts.size >= MAX_KNOWN) this.makeRoom();
      this.contacts.set(address, new Contact(address, origin));
    }
    return this.contacts.get(address);
  }

  /** Many go at once, since finding them takes a look at the whole book. */
  private makeRoom(): void {
    const crowd = largestCrowd(
      [...this.contacts.values()].filter((it) => !it.isBoot && !it.isHidden && it.insistence === 0),
    );
    const unreachedFirst = sample(crowd, crowd.length).sort((a, b) => +a.isReached - +b.isReached);
    for (const { address } of unreachedFirst.slice(0, Math.ceil(crowd.length / 8))) {
      this.contacts.delete(address);
    }
  }

  /** A peer at a private address believes what it is told, and a name may resolve to anything. */
  sharedWith(peer: { host: string }): Contact[] {
    const isTrusting = isPrivate(peer.host);
    return [...this.contacts.values()].filter(({ isShared, isHidden, mayBePrivate, isReached }) => {
      return isShared && !isHidden && (!isTrusting || mayBePrivate || isReached);
    });
  }

  /** From a Hello or from Peers. */
  hear(address: string, hint: Key | null | undefined, from: { host: string }): void {
    const mayBePrivate = isPrivate(from.host);
    if (!mayBePrivate && isPrivate(parseAddress(address)?.host ?? "")) return;
    const contact = this.learn(address, GROUPINGS[1](originOf(from.host)));
    if (!contact) return;
    contact.isShared = true;
    contact.mayBePrivate ||= mayBePrivate;
    if (hint && !contact.isReached) contact.validator = hint;
  }
}
