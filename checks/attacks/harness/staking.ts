// What the attacks on stake share: stakers of the attacker's own, and a view of the finalized state.

import { presence } from "../../clients/stake.js";
import { keyOf, valueOf } from "../../clients/wallet.js";
import { readHeader } from "../../history/formats.js";
import { compact, concat, Cursor, hex, type Hex, unhex, vec } from "../../history/scale.js";
import type { StoryBlock } from "../../history/stories/blocks.js";
import { call, Signer } from "../protocol/transactions.js";
import type { BlockId } from "../protocol/wire.js";
import { MEMBER_STAKE } from "./network.js";
import type { Scene } from "./scene.js";
import { waitFor } from "./time.js";

const STALL_MILLIS = 60_000;

/** It out-stakes every member, and has no node. */
export class Intruder {
  readonly stake = 2n * MEMBER_STAKE;
  readonly owner: Signer;
  readonly key: Signer;

  constructor(private readonly scene: Scene) {
    [this.owner] = scene.network.takeAccounts(1);
    this.key = new Signer(scene.random.bytes(32));
  }

  stand(): Promise<boolean> {
    const { scene, owner, key } = this;
    return send(
      scene,
      owner,
      call.bond(this.stake),
      call.register(scene.network.genesis, owner.id, key),
    );
  }

  /** Says that its node has finalized this block. */
  async claimPresence(block: BlockId): Promise<void> {
    await this.scene.submit([presence(this.scene.network.genesis, this.key, block)]);
  }
}

/** Each call is a transaction of its own. Says whether the target took them all. */
export async function send(scene: Scene, sender: Signer, ...calls: Buffer[]): Promise<boolean> {
  const nonce = await scene.target.ask("system_accountNextIndex", sender.id);
  const sign = (action: Buffer, index: number) =>
    sender.transaction(scene.network.genesis, nonce + index, action);
  return (await scene.submit(calls.map(sign))) === calls.length;
}

/** A finalized block of the target's. */
export class Finalized {
  private constructor(
    private readonly scene: Scene,
    readonly hash: Hex,
    readonly number: number,
  ) {}

  static async latest(scene: Scene): Promise<Finalized> {
    const status = await scene.target.ask("tessera_status");
    scene.mustHappen(status, "the target gave no status");
    const { hash, number } = status.progress.finalized;
    return new Finalized(scene, hash, number);
  }

  /** Each block in turn after the latest, up to this many. It is a breach if finality stops. */
  static async *next(scene: Scene, count: number): AsyncIterable<Finalized> {
    const first = (await Finalized.latest(scene)).number + 1;
    for (let number = first; number < first + count; number++) {
      const isFinal = await waitFor(
        STALL_MILLIS,
        async () => (await Finalized.latest(scene)).number >= number,
      );
      scene.mustHold(isFinal, `never finalized block ${number}`);
      scene.mustHappen(isFinal, "finality stopped");
      yield new Finalized(scene, await scene.target.ask("chain_getBlockHash", number), number);
    }
  }

  /** An item such as `staking.stakers`, with zeros if it is absent. */
  async read(item: string, ...args: unknown[]): Promise<any> {
    return valueOf(
      item,
      (await this.scene.target.ask("state_getStorage", keyOf(item, ...args), this.hash)) ??
        undefined,
    );
  }

  async keys(list: "validators" | "elected"): Promise<Hex[]> {
    return [...(await this.read(`staking.${list}`))].map((key) => key.toHex());
  }

  async stakeOf({ id }: { id: Hex }): Promise<bigint> {
    return (await this.read("staking.stakers", id)).stake.toBigInt();
  }

  /** Its header, in the form that can be sealed again with changes. */
  async header(): Promise<StoryBlock> {
    const { parentHash, stateRoot, extrinsicsRoot, digest } = await this.scene.target.ask(
      "chain_getHeader",
      this.hash,
    );
    const encoded = concat(
      parentHash,
      compact(this.number),
      stateRoot,
      extrinsicsRoot,
      vec(digest.logs.map(unhex)),
    );
    const header = Cursor.decode(encoded, readHeader)!;
    return { ...header, header: hex(encoded), transactions: [] } as unknown as StoryBlock;
  }
}
