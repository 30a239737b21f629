/** Offers the node's own pool its reports of presence and of offences (X12). */

import {
  periodIn,
  Presence,
  PresenceMessage,
  TwoSeals,
  TwoVotes,
} from "../core/execution/stake.js";
import { Key, type Header, type Transaction } from "../core/codec/block.js";
import { bytes, encode, fromHex, struct, vec } from "../core/codec/scale.js";
import { isPass, type Vote } from "../core/codec/votes.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { Recent } from "../core/recent.js";
import { report } from "../report.js";
import type { Signer } from "../core/signing/signer.js";
import type { Blocks } from "./blocks.js";
import type { Core } from "./core.js";

const OFFENCES = "record/offences";
const Offences = vec(struct({ key: Key, evidence: bytes() }));

const placeOf = ({ author, header }: TreeBlock) => `${author}/${header.slot}`;

export class Reports {
  /** The first header that passed, for each author and each slot after F's. */
  private readonly sealed = new Recent<Header>(2 ** 22, ({ bytes }) => bytes.length);
  /** Their hashes. Large headers soon push one out of that cache, though it may still be live. */
  private readonly firsts = new Recent<Pick<Header, "hash" | "slot">>(65_536);
  /** The evidence that the program has accepted, and has not yet acted on. */
  private readonly offences = new Map<Key, Transaction>();
  private hasUnsaved = false;
  private readonly shown = new WeakSet<Vote>();
  private voting = new Set<Signer>();
  private finalized?: { header: Header; period: number | undefined };

  constructor(private readonly node: Core & { blocks: Blocks }) {}

  /** For a header that the tree takes. */
  noteSeal(block: TreeBlock): void {
    const { hash, slot } = block.header;
    this.compareSeal(block);
    this.firsts.obtain(placeOf(block), () => ({ hash, slot }));
    this.sealed.obtain(placeOf(block), () => block.header);
  }

  /** For any header that passes. An author can seal no end of them, so this keeps none. */
  compareSeal(block: TreeBlock): void {
    const { author: key, header: second } = block;
    const { hash = "" } = this.firsts.obtain(placeOf(block), () => undefined) ?? {};
    const first = this.sealed.obtain(placeOf(block), () => this.node.tree.live.get(hash)?.header);
    if (first && first.hash !== second.hash)
      this.accuse(key, encode(TwoSeals, { key, first, second }));
  }

  /** Whenever anything may have changed. */
  review(): void {
    const { consensus, store, tree } = this.node;
    const { header } = tree.finalized;
    const before = this.finalized?.header.number ?? header.number;
    if (this.finalized?.header !== header) {
      const isFirst = !this.finalized;
      this.finalized = { header, period: periodIn(store.state(header)) };
      for (const cache of [this.sealed, this.firsts])
        cache.deleteEach(({ slot }) => slot <= header.slot);
      if (isFirst) this.takeUp();
    }
    const { period } = this.finalized;
    const hasReached = (phase: number) =>
      !!period &&
      Math.floor((before - phase) / period) < Math.floor((header.number - phase) / period);

    // Among peers that carry no claims, a candidate is admitted only once it has a seat.
    const awaitsSeat = ({ key, claimant }: Signer) =>
      !!claimant?.claim && consensus.caughtUp && !consensus.set.has(key);
    const isPresent = (signer: Signer) => signer.voting || awaitsSeat(signer);
    const voting = consensus.expiry.hasExpired ? [] : consensus.signers.filter(isPresent);
    for (const signer of period ? voting : []) {
      const isDue =
        !this.voting.has(signer) ||
        (header.number > before && hasReached(fromHex(signer.key).readUInt32LE()));
      if (isDue) void this.reportPresence(signer.key, header);
    }
    this.voting = new Set(voting);
    for (const [key, evidence] of hasReached(0) ? this.offences : []) this.offer(key, evidence);
    for (const { equivocators, byMember } of [...consensus.rounds.polls.values()].flat()) {
      for (const member of equivocators) this.noteVotes(byMember.get(member)!);
    }
    if (!this.hasUnsaved) return;
    this.hasUnsaved = false;
    const offences = [...this.offences].map(([key, evidence]) => ({ key, evidence }));
    store.write(Offences, OFFENCES, offences);
  }

  /** What an earlier process had found, or would have. */
  private takeUp(): void {
    const { store, tree } = this.node;
    for (const { key, evidence } of store.read(Offences, OFFENCES) ?? [])
      this.accuse(key, evidence);
    for (const block of tree.live.values()) this.noteSeal(block);
  }

  private async reportPresence(key: Key, { number, hash }: Header): Promise<void> {
    const message = encode(PresenceMessage, {
      genesisHash: this.node.store.genesis.hash,
      number,
      hash,
    });
    const signature = await this.node.sign(key, message);
    if (signature) this.node.pool.submit(encode(Presence, { key, number, signature }));
  }

  private noteVotes([first, second]: Vote[]): void {
    if (isPass(second.kind) || this.shown.has(second)) return;
    const firstTarget = this.node.blocks.header(first.targetHash);
    const secondTarget = this.node.blocks.header(second.targetHash);
    if (!firstTarget || !secondTarget) return;
    this.shown.add(second);
    this.accuse(first.key, encode(TwoVotes, { first, firstTarget, second, secondTarget }));
  }

  accuse(key: Key, evidence: Transaction): void {
    if (this.finalized?.period === undefined || this.offences.has(key)) return;
    this.offer(key, evidence);
    if (this.offences.has(key)) report(`key ${key} has signed twice, and is being reported`);
  }

  private offer(key: Key, evidence: Transaction): void {
    if (this.node.pool.submit(evidence)?.why !== "invalid") this.offences.set(key, evidence);
    else if (!this.offences.delete(key)) return;
    this.hasUnsaved = true;
  }
}
