/** Making connections (N1, N3), and choosing which to keep (N5). */

import { EventEmitter } from "node:events";
import { isIP } from "node:net";
import { largestCrowd, overBudget } from "../budget.js";
import type { Header, Key } from "../core/codec/block.js";
import { ensure } from "../core/codec/scale.js";
import { peerMessage, type Ballot } from "../core/codec/votes.js";
import { comparePositions } from "../core/consensus/set.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import { verify } from "../core/crypto.js";
import { CLIENT, type Node } from "../node/node.js";
import { report } from "../report.js";
import { attentiveMillis } from "../steps.js";
import {
  AddressBook,
  formatAddress,
  GROUPINGS,
  isLoopback,
  originOf,
  parseAddress,
} from "./addresses.js";
import { fairSample, sample, type Contact } from "./addresses.js";
import { asChore } from "./chores.js";
import { endpointOf, noteFailure } from "./dialling.js";
import { FEATURES, featuresIn, withFeatures } from "./features.js";
import { HANDSHAKE_MILLIS } from "./handshake.js";
import type { Identity } from "./identity.js";
import { MAX_ADDRESSES, REQUESTS, VERSION, type Message, type MessageType } from "./messages.js";
import { Ledger, Peer } from "./peer.js";
import { RememberedPeers } from "./remembered.js";
import type { Connection } from "./wire/connection.js";
import { Wire } from "./wire/wire.js";

/** Anyone can have itself dropped, so only this many strangers are logged in a minute. */
const MAX_DROPS_LOGGED = 100;
/** They are written to at once, like vetted peers, as N7 asks. The oldest count, so that coming back anew gains nothing. */
const PROMPT_STRANGERS = 4;
/** For the vetted peers, and as much again for strangers. */
const BUDGET_BYTES = 2 ** 28;
const PLACES_PER_ORIGIN = 4;
const PLACES_PER_SUBNET = 8;
/** After an offence. This machine's addresses are never barred, since many nodes may share them. */
const BARRED_MILLIS = 60_000;
const REFUSAL_MILLIS = 1000;
/** N5: strangers may hold every place, so a node with no room still takes these from a newcomer. */
const TAKEN_WITHOUT_ROOM: MessageType[] = [
  "transactions",
  "challenge",
  "getKept",
  "getKeptOf",
  ...REQUESTS,
];
const DUPLICATE_MILLIS = 5000;
/** For how long a boot name that led to this node is left alone. It may be a pool's, or be moving. */
const SELF_MILLIS = 10_000;
/** N5: in a stall, a boot name that has led to a peer is dialled again after this long. */
const POOL_MILLIS = 15_000;

/** Of those that peers list, so few enter the address book in a U. */
const SCOUTED_ROOTS = 4;

const isAny = (_: Contact) => true;
const isHinted = ({ validator }: Contact) => !!validator;
const isLikely = (it: Contact) => it.isBoot || (it.isReached && isHinted(it));
/** N5: where a node that is ignored looks for a member, one U after another. */
const DRAWS_WHEN_IGNORED = [isLikely, isHinted, isLikely, isAny];

/** Each message from a connected peer, and the times that the parts of the protocol act at. */
type Events = { [T in Exclude<MessageType, "status">]: [Peer, Message<T>] } & {
  /** With the Status before it, unless the peer has just joined. */
  status: [Peer, earlier?: Message<"status">];
  joined: [Peer];
  /** Its place in the trees has changed, or the node's own has (N17.1). */
  placed: [Peer];
  /** These votes are about to be asked for, and the node holds fewer than t of their kind. */
  lacked: [ballot: Ballot, members: bigint];
  /** A transaction that is not its clients', with the peer from which it had to be fetched. */
  pooled: [fetchedFrom?: Peer];
  slot: [];
  /** With the timer, in U. */
  unit: [number];
  /** Each peer has one turn in a lap, which is under T/2. */
  turn: [Peer];
  lap: [];
};

export class Peers extends EventEmitter<Events> {
  /** Those that finished the handshake, and were given room. */
  readonly connected = new Set<Peer>();
  private readonly all = new Set<Peer>();
  private readonly connections = new WeakMap<Peer, Connection>();
  private readonly ledgers = new Map<string, Ledger>();
  private readonly barred = new Set<string>();
  private readonly book = new AddressBook();
  private readonly wire: Wire;
  private readonly proofs = new Map<Key, Buffer>();
  private readonly madeRoomInUnit = { caller: -1, dial: -1 };
  /** N5: the chain shows that its peers pass on nothing of its own. The network keeps this. */
  isIgnored = false;
  /** N17.1: it relies on its parents. `Trees` keeps this. */
  isFed = false;
  private readonly features;
  private askedMillis = 0;
  private drops = { minute: 0, count: 0 };
  private lastPosition = { setId: 0, round: 0, unit: 0 };

  constructor(
    private readonly node: Node,
    private readonly identity: Identity,
    readonly status: () => Message<"status">,
    maxCallers?: number,
  ) {
    super();
    const { config } = node;
    node.peers = this.connected;
    this.features = FEATURES.filter((feature) => feature !== "trees" || config.trees);
    // Each part of the protocol listens once, and Node takes more than ten for a leak.
    this.setMaxListeners(0);
    this.wire = new Wire(identity, (caller) => this.open(caller), maxCallers);
    this.proveKeys();
    node.on("keys", (isWithinRun) => this.proveKeys(isWithinRun));
    for (const address of config.bootNodes) {
      const contact = this.book.learn(address);
      if (!contact) throw new Error(`the boot node ${address} is not host:port`);
      contact.isBoot = contact.mayBePrivate = true;
    }
    for (const { identity: pinned, address } of config.pinned) {
      if (address) Object.assign(this.insistOn(address, true)!, { pinned, isHidden: true });
    }
    if (config.discovery) this.rememberPeers();
    this.on("slot", () => this.ledgers.forEach((ledger) => ledger.renew()));
    this.on(
      "unit",
      asChore("looking for other peers", () => this.onUnit()),
    );
    this.on(
      "lap",
      asChore("keeping peers", () => this.maintain()),
    );
    this.on("lap", () => this.proveAgain());
    this.on("getPeers", (peer) => this.sendPeers(peer));
    node.on("finalized", (headers) => this.noteChanges(headers));
    node.on("head", ({ enacted }) => this.noteChanges(enacted));
  }

  private rememberPeers(): void {
    const pinned = this.node.config.pinned.map(({ identity }) => identity);
    const remembered = new RememberedPeers(this.node.store, this.book, pinned);
    this.on("unit", () => {
      const peers = [...this.connected].filter(({ isPinned }) => !isPinned);
      remembered.note(
        peers.map(({ dialled, greeting, identity }) => ({
          address: dialled ?? greeting!.address,
          identity,
        })),
      );
    });
  }

  async listen(): Promise<void> {
    await this.wire.listen(this.node.config.listen);
  }

  stop(): void {
    this.wire.stop();
    for (const peer of this.all) peer.close("stopping");
  }

  /** For a keeper. Gives nothing if the address is of no use. */
  insistOn(address: string, mayBePrivate: boolean): Contact | undefined {
    const contact = this.book.learn(address);
    if (!contact) return undefined;
    contact.insistence++;
    contact.mayBePrivate ||= mayBePrivate;
    return contact;
  }

  /** Dials one of those, or else any member, in search of a parent. Gives the address. */
  scout(roots: { address: string; from: Peer }[]): string | undefined {
    const { set } = this.node.consensus;
    const addresses = sample(roots, SCOUTED_ROOTS).map(({ address, from }) => {
      this.book.hear(address, null, from.remote);
      return address;
    });
    const due = this.unconnected().filter((it) => it.notBeforeMillis <= performance.now());
    const others = due.filter(({ isBoot, insistence }) => !isBoot && insistence === 0);
    const listed = others.filter(({ address }) => addresses.includes(address));
    const members = others.filter(({ validator }) => set.has(validator!));
    const [contact] = sample(listed.length > 0 ? listed : members, 1);
    if (contact) this.dial(contact);
    return contact?.address;
  }

  isSelf(contact?: { identity?: Key }): boolean {
    return contact?.identity === this.identity.key;
  }

  /**
   * Only a Hello carries proofs, so a proof that comes late from a signer needs new connections.
   * But a key that comes within a run must not disturb the others (G14).
   */
  private proveKeys(isWithinRun = false): void {
    const { genesis, signers } = this.node.consensus;
    for (const key of this.proofs.keys())
      if (!this.node.consensus.signer(key)) this.proofs.delete(key);
    for (const { key } of signers.filter(({ key }) => !this.proofs.has(key))) {
      void this.node.sign(key, peerMessage(genesis.hash, this.identity.key)).then((signature) => {
        if (!signature) return;
        this.proofs.set(key, signature);
        for (const peer of isWithinRun ? [] : this.all) peer.close("this node has a new proof");
      });
    }
  }

  /** N3: founders count proved keys, so before slot 0 it proves none that could not vote. */
  private get keysToProve(): Key[] {
    const { signers, slot } = this.node.consensus;
    const able = signers.filter(({ log }) => slot >= 0 || log.trusted);
    return able.map(({ key }) => key).filter((key) => this.proofs.has(key));
  }

  /** N3: one at a time, it makes again the connections on which it has proved no member's key. */
  private proveAgain(): void {
    const isMember = (key: Key) => this.node.consensus.set.has(key);
    const peer = [...this.connected].find(({ provedToIt }) => !provedToIt.some(isMember));
    if (peer && this.keysToProve.some(isMember)) peer.close("this node has a new proof");
  }

  /** The current set and the last one announced. */
  private get sets(): Set<Key>[] {
    const { set, tree } = this.node.consensus;
    return [...new Set([set.keys, tree.head.nextAuthors])].map((keys) => new Set(keys));
  }

  private get ownSets(): Set<Key>[] {
    const { signers } = this.node.consensus;
    return this.sets.filter((keys) => signers.some(({ key }) => keys.has(key)));
  }

  /** One key may prove any number of identities, and counts once. */
  private membersOf(sets: Set<Key>[], peers: Iterable<Peer> = this.connected): number {
    const isMember = (key: Key) => sets.some((set) => set.has(key));
    return new Set([...peers].flatMap((peer) => peer.greeting!.keys.find(isMember) ?? [])).size;
  }

  /** Validator peers come on top of `max_peers`, up to their own limit. So do members that call any node. */
  private overflow(all: Peer[]): number {
    const peers = all.filter(({ isPinned }) => !isPinned);
    const callers = peers.filter(({ dialled }) => !dialled);
    const members = Math.max(
      this.membersOf(this.ownSets, peers),
      this.membersOf(this.sets, callers),
    );
    const { maxPeers, validatorPeers } = this.node.config;
    const exempt = Math.min(members, 3 * validatorPeers);
    return peers.length - exempt - maxPeers;
  }

  /** Whenever the peers, the set or the slot may have changed. */
  private classify(): void {
    let strangers = 0;
    for (const peer of this.connected) {
      const { isVetted, origin } = peer;
      const isPrompt = isVetted || strangers++ < PROMPT_STRANGERS;
      this.connections.get(peer)!.stand({ origin, isVetted, isPrompt });
      this.giveLedger(peer);
    }
  }

  private giveLedger(peer: Peer): void {
    peer.ledger = this.ledgers.get(peer.origin) ?? new Ledger();
    this.ledgers.set(peer.origin, peer.ledger);
  }

  private noteChanges(headers: Header[]): void {
    if (!headers.some(({ announcement }) => announcement)) return;
    for (const peer of this.all) if (peer.greeting) this.checkProofs(peer);
    this.classify();
  }

  /** N4: a non-member's proof is left unchecked, so a stranger's Hello costs one check at most. */
  private checkProofs(peer: Peer): void {
    const { genesis, set, tree } = this.node.consensus;
    const { keys, unchecked } = peer.greeting!;
    const message = peerMessage(genesis.hash, peer.identity);
    for (const key of unchecked.size > 0 ? [...set.keys, ...tree.head.nextAuthors] : []) {
      const signature = unchecked.get(key);
      if (!signature) continue;
      if (!verify(key, message, signature)) return peer.close("it sent a bad proof");
      unchecked.delete(key);
      keys.push(key);
    }
    const member = keys.find((key) => set.has(key));
    peer.isMember = !!member;
    peer.isVetted = !!member || peer.isPinned || !!peer.dialled || this.isBootNode(peer);
    peer.origin = member ?? (peer.isPinned ? peer.identity : originOf(peer.remote.host));
  }

  /** N1 may keep the connection that a boot node made, and not the one made to it. */
  isBootNode({ identity }: Peer): boolean {
    return this.node.config.bootNodes.some(
      (it) => this.book.contacts.get(it)!.identity === identity,
    );
  }

  private maintain(): void {
    const { config, consensus } = this.node;
    const now = performance.now();
    for (const peer of this.all) {
      const isSilent = peer.status
        ? peer.silentMillis > 5 * consensus.slots.U + 10_000
        : attentiveMillis() - peer.openedMillis > 2 * HANDSHAKE_MILLIS;
      if (isSilent) peer.close("it fell silent");
    }
    for (const isVetted of [true, false]) {
      const kind = [...this.all].filter((peer) => peer.isVetted === isVetted);
      for (const peer of overBudget(kind, BUDGET_BYTES)) peer.close("it holds too much memory");
    }
    const due = this.unconnected().filter((contact) => contact.notBeforeMillis <= now);
    if (config.discovery) this.discover(due);
    else due.forEach((contact) => this.dial(contact));
  }

  /** N5: dials validators first, and asks for addresses more often while it is short of peers. */
  private discover(due: Contact[]): void {
    const { config } = this.node;
    const now = performance.now();
    for (const contact of due) if (contact.isLost || contact.insistence > 0) this.dial(contact);
    const dialling = [...this.book.contacts.values()].filter((contact) => contact.isDialling);
    const peers = [...this.connected];
    const outgoing = peers.filter((peer) => peer.dialled).length;
    const fitting = Math.min(Math.ceil(config.maxPeers / 2) - outgoing, -this.overflow(peers));
    const lacking = Math.max(fitting, this.placesOwed);
    let isShort = lacking > 0;
    const chosen: Contact[] = [];
    for (const set of this.ownSets) {
      const isInSet = ({ validator }: Contact) => set.has(validator!);
      const lackingMembers = config.validatorPeers - this.membersOf([set]);
      isShort ||= lackingMembers > 0;
      const count = lackingMembers - dialling.filter(isInSet).length;
      chosen.push(...fairSample(due.filter(isInSet), count));
    }
    // A hint may be false, so those dials do not stand in for the others.
    chosen.push(...fairSample(due, lacking - dialling.filter((it) => !it.validator).length));
    for (const contact of chosen) this.dial(contact);
    if (now - this.askedMillis > (isShort ? 1000 : 60_000)) {
      this.askedMillis = now;
      sample(peers, 1)[0]?.askForPeers();
    }
  }

  /** A third of the places are for vetted peers, so that strangers cannot surround it. */
  private get placesOwed(): number {
    const vetted = [...this.connected].filter(({ isVetted, closedBy }) => isVetted && !closedBy);
    return Math.floor(this.node.config.maxPeers / 3) - vetted.length;
  }

  /** Both sides of a partition may be full of their own peers, so a stalled node looks further. */
  private onUnit(): void {
    for (const [origin, ledger] of this.ledgers) if (!ledger.age()) this.ledgers.delete(origin);
    this.classify();
    const { position, clock } = this.node.consensus;
    const hasMoved = comparePositions(position, this.lastPosition) !== 0;
    if (hasMoved) this.lastPosition = { ...position, unit: clock.timerUnit };
    if (this.node.consensus.isStalled) this.redialNames();
    if (!this.isCutOff && !this.isIgnored) return;
    const unconnected = this.unconnected();
    const draw = this.isIgnored ? DRAWS_WHEN_IGNORED[clock.timerUnit % 4] : isAny;
    const drawn = unconnected.some(draw) ? unconnected.filter(draw) : unconnected;
    for (const contact of fairSample(drawn, 1)) this.dial(contact);
  }

  private redialNames(): void {
    for (const address of this.node.config.bootNodes.filter(
      (it) => !isIP(parseAddress(it)!.host),
    )) {
      const contact = this.book.contacts.get(address)!;
      if (performance.now() >= contact.dialledMillis + POOL_MILLIS) this.dial(contact, true);
    }
  }

  /** N5: F is old, or this node is a member whose position has stood still. */
  private get isCutOff(): boolean {
    const { isStalled, slot, clock, signers, set } = this.node.consensus;
    const isStuck =
      slot >= clock.slots.inSlots(STALE_UNITS) &&
      clock.timerUnit >= this.lastPosition.unit + STALE_UNITS;
    return isStalled || (isStuck && signers.some(({ key }) => set.has(key)));
  }

  private unconnected(): Contact[] {
    const identities = new Set([...this.all].map((peer) => peer.identity));
    return [...this.book.contacts.values()].filter(
      ({ identity, isDialling, isBoot, insistence, pinned, notBeforeMillis, mayLeadElsewhere }) => {
        const hasLapsed = isBoot && performance.now() >= notBeforeMillis + SELF_MILLIS;
        const isOther = identity !== this.identity.key || hasLapsed;
        const isOfUse = (isBoot || this.node.config.discovery) && isOther;
        // A keeper's address that led back here may lead to the keeper next time.
        const mayDial = this.node.config.pinnedOnly ? !!pinned : isOfUse || insistence > 0;
        return mayDial && !isDialling && (mayLeadElsewhere || !identities.has(pinned ?? identity!));
      },
    );
  }

  private dial(contact: Contact, seeksOther = false): void {
    if (contact.isDialling) return;
    contact.isDialling = true;
    contact.seeksOther = seeksOther;
    contact.mayLeadElsewhere = false;
    const socket = this.wire.dial(endpointOf(contact));
    const startMillis = (contact.dialledMillis = performance.now());
    socket.on("close", () => {
      contact.isDialling = false;
      contact.backOff(performance.now() - startMillis > 3 * HANDSHAKE_MILLIS);
    });
    const noteError = ({ message }: Error) => noteFailure(contact, message);
    socket.on("error", noteError).once("secure", () => {
      if (this.open(socket, contact)) socket.off("error", noteError);
    });
  }

  private open(socket: Connection, dialled?: Contact): Peer | undefined {
    const { config, store } = this.node;
    const { identity } = socket;
    const isPinned = config.pinned.some((it) => it.identity === identity);
    if (dialled?.pinned ? dialled.pinned !== identity : config.pinnedOnly && !isPinned) {
      return void socket.destroy(
        new Error(`its identity is ${identity}, which is not the pinned one`),
      );
    }
    if (dialled) Object.assign(dialled, { identity, isHidden: dialled.isHidden || isPinned });
    for (const peer of dialled?.isBoot ? this.all : [])
      peer.isVetted ||= peer.identity === identity;
    if (dialled && identity === this.identity.key) {
      noteFailure(dialled, "it has the same identity, so it is this node or a copy of its data");
    }
    // It would replace a connection that may be in the middle of a large block (N1).
    const isInVain =
      dialled?.seeksOther && [...this.connected].some((it) => it.identity === identity);
    if (!identity || identity === this.identity.key || isInVain || !this.wire.isListening) {
      return void socket.destroy();
    }
    const peer = new Peer(socket, identity, dialled?.address, this.take.bind(this));
    peer.isPinned = isPinned;
    peer.provedToIt = this.keysToProve;
    this.all.add(peer);
    this.connections.set(peer, socket);
    socket.on("close", () => {
      this.all.delete(peer);
      if (peer.hasKeptUs) dialled?.failures.clear();
      else if (dialled && !/^(duplicate|stopping)/.test(peer.closedBy!)) {
        noteFailure(
          dialled,
          `${peer.closedBy}${peer.status ? ", perhaps for want of room" : ", before its greeting"}`,
        );
      }
      if (this.connected.delete(peer) && peer.hasKeptUs) this.noteBootNode(peer, true);
      this.classify();
      if (peer.closedBy?.startsWith("it ")) this.reportDrop(peer);
      const isOnThisMachine = peer.remote.isHere || isLoopback(peer.remote.host);
      if (isOnThisMachine || !/^it (broke|sent)/.test(peer.closedBy ?? "")) return;
      this.barred.add(peer.origin);
      // A pinned peer may share that address, and only its handshake would show it.
      if (config.pinned.length === 0) this.wire.bar(peer.origin, BARRED_MILLIS);
      setTimeout(() => this.barred.delete(peer.origin), BARRED_MILLIS).unref();
    });
    const listening = config.discovery
      ? formatAddress(socket.localAddress!, config.listen.port)
      : "";
    const address = config.advertise || listening;
    peer.send({
      type: "hello",
      version: VERSION,
      genesisHash: store.genesis.hash,
      client: withFeatures(`${CLIENT.name}/${CLIENT.version}`, this.features),
      address: Buffer.from(address),
      proofs: peer.provedToIt.map((key) => ({ key, signature: this.proofs.get(key)! })),
    });
    peer.send(this.status());
    return peer;
  }

  private reportDrop({ name, closedBy, isVetted }: Peer): void {
    const minute = Math.floor(performance.now() / 60_000);
    if (minute !== this.drops.minute) this.drops = { minute, count: 0 };
    if (isVetted || ++this.drops.count <= MAX_DROPS_LOGGED) report(`dropped ${name}: ${closedBy}`);
  }

  private noteBootNode({ identity, greeting }: Peer, isLost: boolean): void {
    for (const address of this.node.config.bootNodes) {
      const contact = this.book.contacts.get(address)!;
      const claimsIt = isLost && greeting!.address === address;
      if (contact.identity === identity || claimsIt) contact.isLost = isLost;
    }
  }

  private take(peer: Peer, message: Message): void {
    if (!peer.greeting) {
      ensure(message.type === "hello", "Hello must come first");
      this.takeHello(peer, message);
    } else if (!peer.status || message.type === "status") {
      ensure(message.type === "status", "Status must follow Hello");
      const earlier = peer.status;
      peer.status = message;
      peer.leadMillis = peer.clock.read(message.wallMillis) - this.node.now();
      if (!earlier) this.admit(peer);
      if (this.connected.has(peer)) this.emit("status", peer, earlier);
    } else if (message.type === "peers") {
      if (peer.peersDue === 0) return;
      peer.peersDue--;
      for (const { address, validator } of message.peers) {
        this.book.hear(address.toString(), validator, peer.remote);
      }
    } else if (
      this.connected.has(peer) ||
      (peer.isTurnedAway && TAKEN_WITHOUT_ROOM.includes(message.type))
    ) {
      peer.hasKeptUs ||= message.type === "wants";
      this.node.now();
      (this as EventEmitter).emit(message.type, peer, message);
    }
  }

  private takeHello(peer: Peer, hello: Message<"hello">): void {
    const { genesisHash, client, address, proofs } = hello;
    // That is an honest mistake, for which no other node at its address should be barred.
    if (genesisHash !== this.node.store.genesis.hash)
      return peer.close("it follows another genesis");
    const unchecked = new Map(proofs.map(({ key, signature }) => [key, signature]));
    peer.greeting = {
      address: address.toString(),
      features: featuresIn(client).filter((feature) => this.features.includes(feature)),
      keys: [],
      unchecked,
    };
    this.checkProofs(peer);
    const hint = peer.greeting.keys.at(0) ?? proofs.at(0)?.key;
    if (!peer.isPinned) this.book.hear(peer.greeting.address, hint, peer.remote);
    this.book.contacts.get(peer.dialled ?? "")?.reach(hint);
  }

  private admit(peer: Peer): void {
    const dialled = this.book.contacts.get(peer.dialled ?? "");
    if (dialled) dialled.isDialling = false;
    this.noteBootNode(peer, false);
    const twin = [...this.connected].findLast(({ identity }) => identity === peer.identity);
    if (twin && !this.replaces(peer, twin)) return peer.close("duplicate");
    // The older of two twins lingers for a while, but a third connection ends it.
    for (const other of this.connected) {
      if (other !== twin && other.identity === peer.identity) other.close("duplicate");
    }
    if (!twin && !this.findRoom(peer)) return this.turnAway(peer);
    this.connected.add(peer);
    this.classify();
    if (peer.dialled && this.node.config.discovery) peer.askForPeers();
    peer.send(this.status());
    this.emit("joined", peer);
  }

  private turnAway(peer: Peer): void {
    peer.isTurnedAway = true;
    this.giveLedger(peer);
    this.sendPeers(peer);
    setTimeout(() => {
      const millis = peer.awaitsFold ? this.node.consensus.slots.U : 0;
      setTimeout(() => peer.close("no room"), millis).unref();
    }, REFUSAL_MILLIS);
  }

  /** N1, for two connections with the same node. */
  private replaces(peer: Peer, twin: Peer): boolean {
    const sameDialler = !peer.dialled === !twin.dialled;
    const weAreLower = this.identity.key < peer.identity;
    if (!sameDialler && !!peer.dialled !== weAreLower) return false;
    if (sameDialler && !peer.dialled) setTimeout(() => twin.close("duplicate"), DUPLICATE_MILLIS);
    else twin.close("duplicate");
    return true;
  }

  private findRoom(peer: Peer): boolean {
    const { consensus, config } = this.node;
    const isInsistedOn = !!this.book.contacts.get(peer.dialled ?? "")?.insistence;
    if (peer.isPinned || isInsistedOn || (peer.dialled && !config.discovery)) return true;
    const peers = [...this.connected].filter(({ closedBy, isPinned }) => !closedBy && !isPinned);
    const groups = GROUPINGS.map((groupOf) => {
      return peers.filter(({ origin }) => groupOf(origin) === groupOf(peer.origin));
    });
    const [ofOrigin, ofSubnet] = groups;
    // A whole test network may be on this machine, or on another that this node calls.
    const isShared = !peer.isMember && (peer.dialled ? peer.remote.isPrivate : peer.remote.isHere);
    if (this.barred.has(peer.origin) || (ofOrigin.length >= PLACES_PER_ORIGIN && !isShared))
      return false;
    const isCrowded = ofSubnet.length >= PLACES_PER_SUBNET && !isShared;
    if (!isCrowded && this.overflow([...peers, peer]) <= 0) return true;
    const newest = peers.findLast(({ isVetted }) => !isVetted);
    if (!isCrowded && newest && this.displaces(peer, newest, peers)) {
      newest.close("making room");
      return true;
    }
    for (const [index, groupOf] of GROUPINGS.entries()) {
      const crowd = largestCrowd(isCrowded ? ofSubnet : peers, groupOf);
      if (crowd.length <= groups[index].length + 1) continue;
      (crowd.findLast(({ isVetted }) => !isVetted) ?? crowd.at(-1)!).close("making room");
      return true;
    }
    const kind = peer.dialled ? "dial" : "caller";
    const isLooking = this.isCutOff || (this.isIgnored && kind === "dial");
    if (isCrowded || !isLooking || this.madeRoomInUnit[kind] === consensus.clock.timerUnit)
      return false;
    this.madeRoomInUnit[kind] = consensus.clock.timerUnit;
    sample(peers, 1)[0]?.close("making room");
    return true;
  }

  /** N5: whether a newcomer gets the place of the newest stranger. */
  private displaces(peer: Peer, newest: Peer, peers: Peer[]): boolean {
    if (peer.isVetted && this.placesOwed > 0) return true;
    const subnetOf = ({ remote }: Peer) => GROUPINGS[1](originOf(remote.host));
    const places = (one: Peer) =>
      peers.filter((it) => !it.dialled && subnetOf(it) === subnetOf(one)).length;
    if (subnetOf(peer) !== subnetOf(newest) && places(peer) >= places(newest)) return false;
    const ageMillis = attentiveMillis() - newest.openedMillis;
    return !peer.dialled && ageMillis >= STALE_UNITS * this.node.consensus.slots.U;
  }

  private sendPeers(peer: Peer): void {
    const isMember = peer.greeting!.keys.length > 0;
    const shared = this.book.sharedWith(peer.remote);
    const peers = fairSample(shared, MAX_ADDRESSES).map(({ address, validator }) => {
      return { address: Buffer.from(address), validator: isMember ? validator : null };
    });
    peer.send({ type: "peers", peers });
  }
}
