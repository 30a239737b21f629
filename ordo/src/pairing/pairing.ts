/** A node's dealings with the signer that holds its keys: wishes, results and coming back (G2, G5). */

import { randomBytes } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import type { Draft } from "../chain/execution.js";
import { draftHeader, type Header, type Key, type UnsealedHeader } from "../codec/block.js";
import { ensure, toHex } from "../codec/scale.js";
import type { Ballot, Vote } from "../codec/votes.js";
import type { Identity } from "../network/identity.js";
import type { Node } from "../node/node.js";
import { report } from "../report.js";
import { ToldLog } from "../signing/log.js";
import { Signer } from "../signing/signer.js";
import { Judge } from "./judge.js";
import { SignerLine } from "./line.js";
import type { SignerMessage } from "./messages.js";

const LONGEST_REDIAL_MILLIS = 200;

export class Pairing {
  readonly line: SignerLine;
  readonly judge: Judge;
  private timer?: NodeJS.Timeout;
  private run = "";
  private toldProgress?: SignerMessage;
  private shownVotes = new WeakSet<Vote>();
  /** Those that the last Keys called untrusted, until Rejoined is sent. */
  private untrusted = new Set<Key>();
  private wishedInSlot = 0;
  private hasPartner?: boolean;

  constructor(
    private readonly node: Node,
    identity: Identity,
  ) {
    const { config, consensus } = node;
    this.line = new SignerLine(config.signer!, identity, consensus.slots, this.take.bind(this));
    this.judge = new Judge(node, this.line);
    node.on("changed", () => this.review());
  }

  start(): void {
    this.line.maintain();
    const millis = Math.min(this.node.consensus.slots.T / 2, LONGEST_REDIAL_MILLIS);
    this.timer = setInterval(() => this.line.maintain(), millis);
  }

  stop(): void {
    clearInterval(this.timer);
    this.line.close();
  }

  /** The target may have been banned while the disk was busy. */
  wishVote(ballot: Ballot, keys: Key[]): void {
    const { tree } = this.node;
    if (!tree.isBanned(tree.get(ballot.targetHash)!))
      this.line.send({ type: "wishVote", ballot, keys });
  }

  wishSeal(key: Key, header: UnsealedHeader, built: Draft): void {
    const { tree } = this.node;
    if (tree.isBanned(tree.get(header.parentHash)!)) return;
    const draft = { header: draftHeader(header), body: built.body };
    this.judge.keep(draft).verdict = built;
    this.line.send({ type: "wishSeal", key, draft });
  }

  private take(message: SignerMessage, isFirst: boolean): void {
    this.node.wake();
    switch (message.type) {
      case "keys":
        return this.takeKeys(message, isFirst);
      case "wishVote":
      case "wishSeal":
        return this.judge.takeWish(message);
      case "reject":
        return this.judge.takeReject(message);
      case "voted":
        return this.takeVote(message.vote);
      case "sealed":
        return this.takeSeal(message.header);
      case "partner":
        if (message.present === this.hasPartner) return;
        this.hasPartner = message.present;
        return report(`the signer's other node is ${message.present ? "present" : "absent"}`);
      default:
        ensure(false, `only a node sends ${message.type}`);
    }
  }

  private takeKeys({ genesisHash, run, keys }: SignerMessage<"keys">, isFirst: boolean): void {
    const { consensus } = this.node;
    ensure(genesisHash === consensus.genesis.hash, "it serves another genesis");
    if (run !== this.run) {
      report(`the signer has begun a run with ${keys.length} keys, which are silent for now`);
      const logs = keys.map(({ key }) => consensus.signer(key)?.log ?? new ToldLog(key));
      const silent = logs.map((log) => new Signer(undefined, log));
      consensus.beginRun(silent, toHex(randomBytes(16)));
      this.run = run;
    }
    this.untrusted = new Set(keys.filter(({ trusted }) => !trusted).map(({ key }) => key));
    for (const { key, log, voting } of consensus.signers) {
      log.trusted = voting || !this.untrusted.has(key);
    }
    consensus.wishes.clear();
    consensus.duty = undefined;
    if (!isFirst) return;
    this.toldProgress = undefined;
    this.shownVotes = new WeakSet();
    this.tellProgress();
    this.judge.reconnect();
    this.node.emit("keys");
  }

  private takeVote(vote: Vote): void {
    const { consensus } = this.node;
    const log = consensus.signer(vote.key)?.log;
    if (log && !log.find(vote)) log.record(vote);
    ensure(consensus.takeVote(vote), "a vote has a bad signature");
    this.node.emit("voted", vote);
  }

  private takeSeal(header: Header): void {
    const { blocks, consensus, executor, store, tree } = this.node;
    // The signer does not say whose seal it is, so no key here tries that slot again.
    for (const { log } of consensus.signers)
      log.recordSlots([header.slot], tree.finalized.header.slot);
    if (consensus.diverged || !blocks.lacks(header)) return;
    const { body = null, verdict } = this.judge.kept(draftHeader(header).hash) ?? {};
    const isValid = body && verdict?.verdict === "valid" && tree.get(header.parentHash);
    if (isValid) store.putValid({ header, body }, verdict.entries);
    blocks.add(header, body);
    if (isValid) executor.imported("authored", header);
  }

  private review(): void {
    const { consensus } = this.node;
    this.tellProgress();
    if (consensus.diverged) return;
    if (this.wishedInSlot !== consensus.clock.timerSlot) consensus.wishes.clear();
    this.wishedInSlot = consensus.clock.timerSlot;
    for (const signer of consensus.signers) {
      const { key, log, voting } = signer;
      this.showVotes(signer);
      if (voting && this.untrusted.delete(key)) {
        this.line.send({ type: "rejoined", run: this.run, key, ...log.floor, slot: log.slotFloor });
      }
    }
    this.judge.review();
  }

  private tellProgress(): void {
    const { caughtUp, diverged, position, tree } = this.node.consensus;
    const { hash: finalized, slot: finalizedSlot } = tree.finalized.header;
    const progress = { caughtUp: caughtUp && !diverged, ...position, finalized, finalizedSlot };
    const message = { type: "progress" as const, ...progress };
    if (!isDeepStrictEqual(message, this.toldProgress)) this.line.send(message);
    this.toldProgress = message;
  }

  /** In place of S6: only the signer knows whether its log lacks a vote. */
  private showVotes({ key, log }: Signer): void {
    const { rounds, set } = this.node.consensus;
    for (const { byMember } of [...rounds.polls.values()].flat()) {
      for (const vote of byMember.get(set.indexOf(key)!) ?? []) {
        if (!this.shownVotes.has(vote) && !log.holds(vote)) this.line.send({ type: "voted", vote });
        this.shownVotes.add(vote);
      }
    }
  }
}
