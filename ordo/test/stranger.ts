/** A peer that a test drives by hand. */

import { once } from "node:events";
import { connect } from "node:tls";
import type { Header } from "../src/codec/block.js";
import { EMPTY } from "../src/codec/scale.js";
import { ValidatorSet } from "../src/consensus/set.js";
import { parseAddress } from "../src/network/addresses.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { EVERYONE } from "../src/network/members.js";
import type { Message } from "../src/network/messages.js";
import { Peer } from "../src/network/peer.js";
import type { TestNode } from "./testnet.js";

export function dialler(genesis: Header) {
  return async (target: TestNode, hello: Partial<Message<"hello">> = {}, localAddress?: string) => {
    const options = { ...identityOf(newIdentityKey()).tls, localAddress };
    const socket = connect({ ...options, ...parseAddress(target.address)! });
    await once(socket, "secureConnect");
    const heard: Message[] = [];
    const peer = new Peer(socket, "", target.address, (_, message) => heard.push(message));
    const greeting = { version: 1, genesisHash: genesis.hash, client: EMPTY, address: EMPTY };
    peer.send({ type: "hello", ...greeting, proofs: [], ...hello });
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
    peer.send({ type: "wants", entries: true, offers: true, leastPriority: 0, members: EVERYONE });
    return { peer, socket, heard, status };
  };
}
