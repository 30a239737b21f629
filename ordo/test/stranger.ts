/** A peer that a test drives by hand. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:tls";
import type { Hash, Header } from "../src/core/codec/block.js";
import { EMPTY } from "../src/core/codec/scale.js";
import { peerMessage } from "../src/core/codec/votes.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import { hashOf, type KeyPair } from "../src/core/crypto.js";
import { parseAddress } from "../src/network/addresses.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { EVERYONE } from "../src/network/members.js";
import { NO_WAY, type Message, type MessageType } from "../src/network/messages.js";
import { Peer } from "../src/network/peer.js";
import { until, type TestNode } from "./testnet.js";

/** The peer is a stranger, unless it is given a member's key to prove. Unless told, it asks the node to relay. */
export function dialler(genesis: Header, member?: KeyPair, { asks = true } = {}) {
  return async (target: TestNode, hello: Partial<Message<"hello">> = {}, localAddress?: string) => {
    const identity = identityOf(newIdentityKey());
    const options = { ...identity.tls, localAddress };
    const socket = connect({ ...options, ...parseAddress(target.address)! });
    await once(socket, "secureConnect");
    const heard: Message[] = [];
    const listeners: ((message: Message) => unknown)[] = [];
    let confirms = (_: Hash) => false;
    const peer: Peer = new Peer(socket, "", target.address, (_, message) => {
      heard.push(message);
      for (const listener of listeners) listener(message);
      const hashes =
        message.type === "keepFor" ? message.transactions.map(hashOf).filter(confirms) : [];
      if (hashes.length > 0) peer.send({ type: "kept", hashes });
    });
    /** It keeps none of them, so the node's own disk has the only copy. */
    const confirmsCopies = (which: typeof confirms = () => true) => void (confirms = which);
    const greeting = { version: 1, genesisHash: genesis.hash, client: EMPTY, address: EMPTY };
    const signature = member?.sign(peerMessage(genesis.hash, identity.key));
    const proofs = signature ? [{ key: member!.key, signature }] : [];
    peer.send({ type: "hello", ...greeting, proofs, ...hello });
    const blocks = {
      head: genesis.hash,
      headNumber: 0,
      finalized: genesis.hash,
      finalizedNumber: 0,
    };
    const status = {
      type: "status" as const,
      ...blocks,
      setId: ValidatorSet.first(genesis).id,
      round: 1,
      wallMillis: Date.now(),
    };
    peer.send(status);
    peer.send({ type: "wants", entries: true, offers: true, leastPriority: 0n, members: EVERYONE });
    if (asks) peer.send({ type: "route", distance: NO_WAY, asks });
    const all = <T extends MessageType>(type: T) =>
      heard.filter((it) => it.type === type) as unknown as Message<T>[];
    const hears = <T extends MessageType>(type: T, index = 0) =>
      until(`it sends ${type}`, () => all(type)[index]);
    /** Waits until the node has read all that was sent, in both lanes. */
    async function isRead() {
      if (peer.backlogBytes > 0) await until("it is sent", () => peer.backlogBytes === 0);
      assert.ok(await peer.request({ type: "getJustifications", setId: 0 }), "it has read that");
    }
    /** Whether the node had room. One that has none never sends Wants. */
    async function isKept(): Promise<boolean> {
      await until("it is kept or closed", () => all("wants").length > 0 || peer.closedBy);
      return all("wants").length > 0;
    }
    return { peer, socket, heard, listeners, status, all, hears, isRead, isKept, confirmsCopies };
  };
}

export type Caller = Awaited<ReturnType<ReturnType<typeof dialler>>>;
