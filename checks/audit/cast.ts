// Who takes part, and the genesis that funds them. Every key follows from the seed.

import { bnToU8a, u8aToHex } from "@polkadot/util";
import { type Clock, type Genesis, makeGenesis } from "../clients/genesis.js";
import type { Hex } from "../clients/repository.js";
import { join } from "../clients/scale.js";
import { account, type Person, person, stored } from "../clients/wallet.js";
import { accountKey, accountValue, bystander, ENDOWMENT } from "./ledger.js";
import type { Plan } from "./network.js";

const RANKING = "0x5f3e4907f716ac89b6347d15ececedcab4bc022dd2accb88dfee31e318881f38";
const USERS = 40;
const EPOCH_BLOCKS = 20;
export const STAKE = 10 ** 12;

/** These Kestrel nodes must fetch most rows from the disk. */
const SMALL_CACHE = ["storage.cache_mib = 1", "storage.direct_reads = true"];

export class Cast {
  readonly users: Person[];
  readonly validators: Person[];
  /** A second key of the first validator's node, which takes its seat by bonding two stakes. */
  readonly understudy: Person;
  readonly authority: Person;
  /** Left to polkadot.js. */
  readonly guest: Person;

  constructor(
    seed: string,
    private readonly bystanders = 0,
  ) {
    const several = (role: string, length: number) =>
      Array.from({ length }, (_, index) => person(`${seed} ${role} ${index}`));
    this.users = several("user", USERS);
    this.validators = several("validator", 4);
    [this.understudy, this.authority, this.guest] = several("other", 3);
  }

  plans(): Plan[] {
    const [first, second, third, fourth] = this.validators.map(({ seed }) => seed);
    return [
      { name: "kestrel-0", client: "kestrel", seeds: [first, this.understudy.seed] },
      { name: "kestrel-1", client: "kestrel", seeds: [second], settings: SMALL_CACHE },
      { name: "ordo-0", client: "ordo", seeds: [third] },
      { name: "ordo-1", client: "ordo", seeds: [fourth] },
      { name: "kestrel-full", client: "kestrel", seeds: [], settings: SMALL_CACHE },
      { name: "ordo-full", client: "ordo", seeds: [] },
      { name: "kestrel-joined", client: "kestrel", seeds: [], genesis: "header.bin" },
      // Ordo never prunes, so a pivot expires only among Kestrel's nodes.
      { name: "kestrel-late", client: "kestrel", seeds: [], settings: SMALL_CACHE, shuns: "ordo" },
    ];
  }

  genesis(clock: Clock): Promise<Genesis> {
    const funded = [...this.users, this.understudy, this.authority, this.guest];
    const stakes = this.validators.flatMap(({ id }, index): [Hex, Hex][] => {
      const stake = BigInt(index === 0 ? STAKE : 3 * STAKE);
      const rank = u8aToHex(bnToU8a(2n ** 128n - 1n - stake, { bitLength: 128, isLe: false }));
      return [
        [accountKey(id), accountValue(0, ENDOWMENT, stake)],
        [join(RANKING, rank, id), "0x"],
      ];
    });
    const members = this.validators.map(({ id }) => id);
    const pairs = [
      ...funded.map(({ id }) => account(id, ENDOWMENT)),
      ...Array.from({ length: this.bystanders }, (_, index): [Hex, Hex] => [
        accountKey(bystander(index)),
        accountValue(0, ENDOWMENT),
      ]),
      ...stakes,
      stored("staking.validators", members),
      stored("staking.validatorCount", members.length),
      stored("staking.epochLength", EPOCH_BLOCKS),
      stored("upgrade.authority", this.authority.id),
    ];
    return makeGenesis(this.validators, pairs, clock);
  }
}
