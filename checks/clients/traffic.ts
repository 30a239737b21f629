import type { Call } from "@polkadot/types/interfaces";
import type { Random } from "./random.js";
import type { Hex } from "./repository.js";
import { type Person, tx } from "./wallet.js";

export const RICH = 10n ** 21n;
/** The least that can be bonded. */
export const STAKE = 10n ** 12n;

/** Calls of most kinds, that succeed, fail and abort, and leave their rich senders alive. */
export class Traffic {
  private readonly keys: Hex[] = ["0x"];

  constructor(
    private readonly random: Random,
    private readonly senders: Person[],
  ) {}

  nextCall(): Call {
    const { random, keys, senders } = this;
    const dest = random.pick([random.bytes(32), ...senders.map(({ id }) => id)]);
    const value = random.pick([0n, 5n, STAKE, 2n ** 64n, 2n * RICH]);
    const newKey = () => keys[keys.push(random.awkwardKey(keys, 446)) - 1];
    const put = () => tx.store.put(newKey(), random.awkwardValue());
    return random.pick([
      put,
      () => tx.utility.batchAll([put(), put(), put(), tx.balances.transferKeepAlive(dest, value)]),
      () => tx.balances.transferAllowDeath(dest, value),
      () => tx.store.delete(random.pick(keys)),
      () => tx.store.clearFrom(random.pick(keys), random.below(4)),
      () =>
        tx.compute.run(1000, random.below(99), random.below(99), 200_000, random.pick([3e4, 1e6])),
      () => tx.staking[random.pick(["bond", "unbond"])](random.pick([5n, STAKE])),
    ])();
  }
}
