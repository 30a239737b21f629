/** The peers of one node in a large network, who play it a chain in real time. If it knows of trees (N17), two are hubs, and the others are fed. */

import { hashesOf, shortId, type Hash, type Transaction } from "../../src/core/codec/block.js";
import { EMPTY } from "../../src/core/codec/scale.js";
import { PREVOTE, type Justification } from "../../src/core/codec/votes.js";
import { Slots } from "../../src/core/consensus/slots.js";
import { entryOf } from "../../src/network/entries.js";
import { featuresIn, withFeatures } from "../../src/network/features.js";
import { frame } from "../../src/network/link.js";
import { EVERYONE, toBitmap } from "../../src/network/members.js";
import type { Message } from "../../src/network/messages.js";
import { dialler, type Caller } from "../stranger.js";
import { until, type TestNode } from "../testnet.js";
import { GENESIS_MILLIS, MEMBERS, OWN, type Traffic, type Voted } from "./traffic.js";

const PEERS = 24;
/** So many want all votes from the node, and so many its offers (N13). */
const [VOTE_TAKERS, OFFER_TAKERS] = [4, 8];
const [HUBS, WITNESSED] = [2, 3];
/** A first parent sends transactions so often. */
const PUSH_MILLIS = 40;
const QUORUM = 401;
/** The votes of a stage reach a peer in so many parts, one after another. */
const [PARTS, PART_MILLIS] = [15, 8];
const PER_PART = MEMBERS.length / PARTS;

const first = (members: number) => (1n << BigInt(members)) - 1n;
const bitmap = (members: bigint) => toBitmap(members, MEMBERS.length);

function justificationOf({ stages: [, { ballot, signatures }] }: Voted): Justification {
  const [hash, number] = [ballot.targetHash, ballot.targetNumber];
  const precommits = MEMBERS.slice(0, QUORUM).map(({ key }, member) => {
    return { hash, number, key, signature: signatures[member] };
  });
  return { ...ballot, precommits, ancestry: [] };
}

type Player = Pick<Caller, "peer" | "status"> & {
  wants?: Message<"wants">;
  tree?: Message<"tree">;
};

export class Crowd {
  private readonly players: Player[] = [];
  private readonly slots: Slots;
  private readonly transactions = new Map<string, Transaction>();
  private readonly blocks = new Map<Hash, Voted>();
  private readonly events: { millis: number; act: () => void }[] = [];

  constructor(private readonly traffic: Traffic) {
    this.slots = new Slots(traffic.genesis.params!);
    for (const block of traffic.blocks) {
      this.blocks.set(block.header.hash, block);
      hashesOf(block.body).forEach((hash, at) =>
        this.transactions.set(shortId(hash), block.body[at]),
      );
    }
  }

  async connect(node: TestNode): Promise<void> {
    const { genesis } = this.traffic;
    for (const [place, member] of MEMBERS.slice(0, PEERS).entries()) {
      const { peer, status, listeners, heard, hears } = await until("it listens", () =>
        dialler(genesis, member, { asks: false })(node, { client: withFeatures("crowd") }),
      );
      const player = { peer, status };
      this.players.push(player);
      const hasTrees = featuresIn((await hears("hello")).client).includes("trees");
      heard.splice(0).forEach((message) => this.take(player, message));
      listeners.push((message) => this.take(player, heard.pop() ?? message));
      peer.isVetted = true;
      const members = place < VOTE_TAKERS && !hasTrees ? EVERYONE : EMPTY;
      const offers = place < (hasTrees ? HUBS + WITNESSED : OFFER_TAKERS);
      const wants = { entries: place < VOTE_TAKERS, offers, members };
      peer.send({ type: "wants", ...wants, leastPriority: 0n });
      peer.send({ type: "route", distance: 0, asks: false });
    }
  }

  /** Slot 0 begins at that time of this machine's clock. */
  async play(startMillis: number): Promise<void> {
    for (const block of this.traffic.blocks) this.planBlock(block);
    this.planOffers();
    this.planTrees();
    for (const { millis, act } of this.events.sort((a, b) => a.millis - b.millis)) {
      const waitMillis = startMillis + millis - Date.now();
      if (waitMillis > 0) await new Promise((resolve) => setTimeout(resolve, waitMillis));
      act();
    }
  }

  private at(millis: number, act: () => void): void {
    this.events.push({ millis: Math.round(millis), act });
  }

  private get endMillis(): number {
    return this.traffic.blocks.length * this.slots.millis;
  }

  /** How many transactions there are by then. */
  private madeBy(time: number): number {
    return Math.max(Math.floor((this.transactions.size * time) / this.endMillis), 0);
  }

  private planTrees(): void {
    const all = [...this.transactions.values()];
    for (let time = -2000; time < this.endMillis + 2000; time += PUSH_MILLIS) {
      const transactions = all.slice(this.madeBy(time - PUSH_MILLIS), this.madeBy(time));
      this.at(time - 50, () => {
        for (const player of this.players.slice(0, HUBS)) {
          if (player.tree?.takes === 2 && transactions.length > 0)
            player.peer.send({ type: "transactions", transactions });
          else if (player.tree?.takes && time % (2 * PUSH_MILLIS) === 0) this.tellTree(player);
        }
      });
    }
  }

  private tellTree(player: Player): void {
    const place = this.players.indexOf(player);
    const [role, room, gives] = place < HUBS ? [1, 2, player.tree!.takes] : [0, 0, 0];
    const isQuiet = place >= HUBS + WITNESSED;
    player.peer.send({
      type: "tree",
      role,
      isFed: true,
      isQuiet,
      room,
      takes: 0,
      gives,
      roots: [],
    });
  }

  private planOffers(): void {
    const { T, perUnit } = this.slots;
    const [ids, { endMillis }] = [[...this.transactions.keys()], this];
    const lapMillis = perUnit > 1 ? T / 10 : 0.4 * T;
    for (const [place, player] of this.players.entries()) {
      for (
        let time = (lapMillis * place) / PEERS;
        time < endMillis + lapMillis;
        time += lapMillis
      ) {
        this.at(time - 50, () => {
          const { wants, tree } = player;
          const until = time - (tree?.isFed ? T / 5 : 0);
          const isOffered = wants?.offers && tree?.takes !== 2;
          const fresh = isOffered
            ? ids.slice(this.madeBy(until - lapMillis), this.madeBy(until))
            : [];
          if (fresh.length > 0) player.peer.send({ type: "haveTransactions", ids: fresh });
        });
      }
    }
  }

  private planBlock({ header, body, stages }: Voted): void {
    const { hash, number } = header;
    const entries = hashesOf(body).map((it) => entryOf(hash, it));
    const [full, bare] = [entries, null].map((entries) =>
      frame({ type: "announce", header, entries }),
    );
    const stageMillis = PARTS * PART_MILLIS;
    for (const [place, player] of this.players.entries()) {
      const { peer, status } = player;
      const tellAt = (millis: number, news: Partial<Message<"status">>) => {
        const wallMillis = GENESIS_MILLIS + millis;
        this.at(millis, () => {
          Object.assign(status, news, { wallMillis });
          if (!player.tree?.isQuiet || "head" in news) peer.send(status);
        });
      };
      const blockMillis = header.slot * this.slots.millis + 10 + place;
      this.at(blockMillis, () => {
        if (player.wants?.entries) peer.send(full);
        else if (!player.tree?.isQuiet) peer.send(bare);
      });
      const voteMillis = blockMillis + 40;
      tellAt(voteMillis, { head: hash, headNumber: number });
      stages.forEach((stage, kind) =>
        this.planVotes(player, stage, voteMillis + kind * stageMillis),
      );
      const final = { finalized: hash, finalizedNumber: number, round: number + 1 };
      tellAt(voteMillis + 2 * stageMillis, final);
    }
  }

  /** A peer whose votes are not wanted only shows them. */
  private planVotes(player: Player, stage: Voted["stages"][0], startMillis: number): void {
    const place = this.players.indexOf(player);
    this.at(startMillis, () => {
      const [own, signatures] = [bitmap(1n << BigInt(place)), [stage.signatures[place]]];
      if (player.tree?.isQuiet && stage.ballot.kind !== PREVOTE) return;
      player.peer.send({ type: "votes", ...stage.ballot, have: own, included: own, signatures });
    });
    for (let part = 1; part <= PARTS; part++) {
      this.at(startMillis + part * PART_MILLIS, () => {
        const isWanted = !!player.wants?.members.length;
        if (!isWanted && (part < PARTS || player.tree?.isQuiet)) return;
        const [from, until] = [isWanted ? part - 1 : part, part].map((it) =>
          Math.min(it * PER_PART, OWN),
        );
        const [have, included] = [first(until), first(until) - first(from)].map(bitmap);
        const signatures = stage.signatures.slice(from, until);
        player.peer.send({ type: "votes", ...stage.ballot, have, included, signatures });
      });
    }
  }

  private take(player: Player, message: Message): void {
    const { peer, status } = player;
    switch (message.type) {
      case "tree":
        player.tree = message;
        return this.tellTree(player);
      case "ping":
        return peer.send({ ...message, isAnswer: true });
      case "wants":
        return void (player.wants = message);
      case "wantTransactions":
        const transactions = message.ids.map((id) => this.transactions.get(id)!);
        return peer.send({ type: "transactions", transactions });
      case "getMissing":
        const missing = message.indices.map((at) => this.blocks.get(message.block)!.body[at]);
        return peer.send({ type: "missing", id: message.id, transactions: missing });
      case "getBlocks":
        const block = this.blocks.get(`${message.from}`);
        const blocks = block ? [{ ...block, justification: null }] : [];
        return peer.send({ type: "blocks", id: message.id, blocks });
      case "getJustifications":
        const final = this.blocks.get(status.finalized);
        const justified = final ? [{ ...final, justification: justificationOf(final) }] : [];
        return peer.send({ type: "justifications", id: message.id, justified });
    }
  }
}
