// Follows finality from a checkpoint, set by set (L1 to L3).

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { Tuple, u32, u64 } from "scale-ts";
import { demand } from "./bytes.js";
import { advance, type Proven } from "./finality.js";
import { Header } from "./header.js";
import { read } from "./proofs.js";
import type { Rpc } from "./rpc.js";

const STAKE_KEY = utf8ToBytes(":stake");
const STAKE_BYTES = 12;
const END_OF_SLOTS = 2 ** 48;

interface Checkpoint {
  setId: number;
  hash: string;
  endSlot: number;
}

export class Follower {
  private trusted: Checkpoint;
  private genesis?: Header;
  private latest?: Header;

  constructor(
    private readonly genesisHash: string,
    checkpoint: string,
    private readonly maxAgeMillis: number,
  ) {
    demand(/^0x[0-9a-f]{64}$/.test(genesisHash), "genesisHash must be 0x and 64 hex digits");
    const parts = /^(\d{1,15}):(0x[0-9a-f]{64}):(\d{1,15}|never)$/.exec(checkpoint);
    demand(parts, "checkpoint must be SET:HASH:SLOT, as `kestrel checkpoint` prints it");
    this.trusted = {
      setId: Number(parts[1]),
      hash: parts[2],
      endSlot: parts[3] === "never" ? Infinity : Number(parts[3]),
    };
  }

  get checkpoint(): string {
    const { setId, hash, endSlot } = this.trusted;
    return `${setId}:${hash}:${endSlot === Infinity ? "never" : endSlot}`;
  }

  /** Gives a fresh final block, no older than any that it had given when this call began. */
  async catchUp(rpc: Rpc): Promise<Header> {
    const { trusted, latest } = this;
    let page = await rpc("tessera_finalityProofs", trusted.setId);
    const [genesis, start] = [page.genesis, page.start].map(headerIn);
    demand(genesis.hash === this.genesisHash, "it is on another chain");
    demand(
      start.hash === trusted.hash && start.announcement,
      "it does not show the checkpoint's block",
    );
    demand(
      Date.now() < genesis.slotStartMillis(trusted.endSlot),
      "the checkpoint has expired, so get a new one from a source that you trust",
    );

    let proven: Proven = {
      header: start,
      setId: trusted.setId,
      members: new Set(start.announcement),
    };
    let change = start;
    for (;;) {
      const firstSet = proven.setId;
      for (const [header, justification] of page.proofs) {
        proven = await advance(
          proven,
          headerIn(header),
          base64.decode(justification),
          this.genesisHash,
        );
        if (proven.header.announcement) change = proven.header;
      }
      if (!page.more || proven.setId === firstSet) break;
      page = await rpc("tessera_finalityProofs", proven.setId);
    }

    const { header, setId } = proven;
    this.genesis = genesis;
    this.demandFresh(header);
    demand(header.number >= (latest?.number ?? 0), "it is behind a block that was proved before");
    const stake = await read(rpc, header, STAKE_KEY);
    const hasLock = stake?.length === STAKE_BYTES;
    demand(
      !hasLock || trusted.endSlot < Infinity,
      "this chain holds elections, so its checkpoint must have a last slot",
    );
    const endSlot = hasLock
      ? Math.min(END_OF_SLOTS, header.slot + Number(Tuple(u32, u64).dec(stake)[1]))
      : Infinity;
    if (header.number >= (this.latest?.number ?? 0)) {
      this.latest = header;
      this.trusted = { setId, hash: change.hash, endSlot };
    }
    return header;
  }

  /** L3. A node can be slow on purpose, so ask this again just before an answer is given. */
  demandFresh(header: Header): void {
    const ageMillis = Date.now() - this.genesis!.slotStartMillis(header.slot);
    demand(
      ageMillis <= this.maxAgeMillis,
      `its last final block is ${Math.round(ageMillis / 1000)} s old by this clock`,
    );
    demand(-ageMillis <= this.maxAgeMillis, "its last final block is in the future by this clock");
  }
}

const headerIn = (text: string) => Header.decode(base64.decode(text));
