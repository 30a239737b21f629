/** Relaying authors' words (N8.1). There are a few in each slot, and each goes on at once. */

import { ensure } from "../core/codec/scale.js";
import type { Word } from "../core/codec/votes.js";
import type { Node } from "../node/node.js";
import { frame } from "./link.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

export class WordGossip {
  constructor(
    private readonly node: Pick<Node, "consensus" | "on">,
    private readonly peers: Pick<Peers, "on" | "connected">,
  ) {
    node.on("word", (word) => this.send(word));
    peers.on("words", (peer, { words }) => words.forEach((word) => this.take(peer, word)));
  }

  private take(from: Peer, word: Word): void {
    const { consensus } = this.node;
    if (!consensus.wantsWord(word)) return;
    ensure(consensus.takeWord(word), "a word has a bad signature");
    this.send(word, from);
  }

  private send(word: Word, from?: Peer): void {
    const { set, tree } = this.node.consensus;
    const peers = [...this.peers.connected];
    const isItsSentry = peers.some((it) => it.route.asks && it.greeting!.keys.includes(word.key));
    const isForAll = !from || isItsSentry || !set.has(word.key);
    const [member, authors] = [set.bitsOf([word.key]), tree.authorsOn(tree.head, word.slot)];
    const message = frame({ type: "words", words: [word] });
    for (const peer of peers) {
      if (peer === from || peer.status.round === 0 || !peer.knows("words")) continue;
      const isAuthor = authors.some((key) => peer.greeting!.keys.includes(key));
      if (isForAll || isAuthor || peer.given > 0 || peer.wants.members & member) peer.send(message);
    }
  }
}
