// Random remarks, batches, multisig and sponsored calls, right and wrong, among people who are often emptied.

import type { Call } from "@polkadot/types/interfaces";
import { u8aToHex } from "@polkadot/util";
import { createKeyMulti } from "@polkadot/util-crypto";
import type { Random } from "../../clients/random.js";
import { sponsoredCall } from "../../clients/sponsoring.js";
import { ecdsaPerson, type Person, person, sr25519Person, tx } from "../../clients/wallet.js";
import type { Hex } from "../scale.js";

const MIN = 10n ** 9n;

/** They send everything, and so their nonces are known. */
export const senders = ["first", "second", "third"].map((name) => person(`${name} sender`));
/** They only sign for sponsors. */
const signers = [person("signer"), sr25519Person("signer"), ecdsaPerson("signer")];
const vaults = [1, 2, 3].map((threshold) =>
  u8aToHex(
    createKeyMulti(
      senders.map(({ id }) => id),
      threshold,
    ),
  ),
);

const LEAVING_DUST = [
  tx.balances.transferAll(senders[0].id, true),
  tx.balances.transferAllowDeath(senders[0].id, 5n),
];

export class Payers {
  private readonly proposals: { call: Call; threshold: number; height: number }[] = [];
  private readonly nonces = new Map<Person, number>();

  constructor(
    private readonly random: Random,
    private readonly genesisHash: Hex,
  ) {}

  /** For the block with this number. */
  nextCall(sender: Person, number: number): Call {
    const { random } = this;
    const poor = [...vaults, ...signers.map(({ id }) => id)];
    return random.pick([
      () => tx.balances.transferKeepAlive(random.pick(poor), BigInt(random.below(8)) * MIN + 100n),
      () => this.plainCall(true),
      () => this.multisig(sender, number),
      () => this.multisig(sender, number),
      () => this.sponsored(sender, number),
    ])();
  }

  private payment(keepAlive: boolean): Call {
    const { random } = this;
    const dest = random.pick([random.bytes(32), random.pick(signers).id, random.pick(vaults)]);
    const value = random.pick([0n, 5n, MIN, MIN, 3n * MIN + 7n, 9n * MIN + 7n]);
    const text = random.bytes(random.pick([0, 1, 64, 65]));
    const { transferKeepAlive, transferAllowDeath, transferAll } = tx.balances;
    return random.pick([
      () => transferKeepAlive(dest, value),
      () => transferAllowDeath(dest, value),
      () =>
        keepAlive || random.below(4) > 0
          ? transferAllowDeath(dest, value)
          : transferAll(dest, false),
      () => tx.system.remark(text),
      () => tx.system.remarkWithEvent(text),
    ])();
  }

  private plainCall(keepAlive: boolean): Call {
    const { random } = this;
    const size = random.below(12) === 0 ? 256 : random.pick([0, 2, 5, 9]);
    const payments = () => Array.from({ length: size }, () => this.payment(keepAlive));
    return random.pick([
      () => this.payment(keepAlive),
      () => tx.utility[random.pick(["batch", "batchAll", "forceBatch"])](payments()),
      () => tx.utility.forceBatch(payments()),
      () => (keepAlive ? this.payment(true) : tx.utility.batch(LEAVING_DUST)),
      () => tx.utility.batchAll([tx.store.put("0x01", "0x02"), tx.store.delete("0x01")]),
    ])();
  }

  private multisig(sender: Person, number: number): Call {
    const { random, proposals } = this;
    const everyone = senders.map(({ id }) => id).sort();
    const rest = everyone.filter((id) => id !== sender.id);
    const others = random.below(8) > 0 ? rest : random.pick([[], everyone, rest.toReversed()]);
    if (proposals.length === 0 || random.below(5) === 0) {
      const [call, threshold] = [this.plainCall(false), random.pick([1, 2, 2, 3])];
      if (threshold === 1 && random.below(3) > 0)
        return tx.multisig.asMultiThreshold1(others, call);
      proposals.push({ call, threshold, height: number });
      return tx.multisig.asMulti(threshold, others, null, call, {});
    }
    const { call, threshold, height } = random.pick(proposals.slice(-2));
    const when = { height: height + Number(random.below(8) === 0), index: random.below(2) };
    const maybe = random.below(8) > 0 ? when : null;
    const run = () => tx.multisig.asMulti(threshold, others, maybe, call, {});
    return random.pick([
      run,
      () =>
        tx.utility.batchAll([
          this.payment(true),
          tx.multisig.approveAsMulti(threshold, others, maybe, call.hash, {}),
        ]),
      () =>
        random.below(3) > 0 ? run() : tx.multisig.cancelAsMulti(threshold, others, when, call.hash),
    ])();
  }

  private sponsored(sponsor: Person, number: number): Call {
    const { random, nonces } = this;
    const signer = random.pick(signers);
    const next = nonces.get(signer) ?? 0;
    const nonce = Math.max(0, next + random.pick([-1, 0, 0, 0, 0, 0, 1]));
    const lastBlock = number + random.pick([-1, 0, 0, 9, 9]);
    if (nonce === next && lastBlock >= number) nonces.set(signer, next + 1);
    const terms = { genesisHash: this.genesisHash, sponsor: sponsor.id, nonce, lastBlock };
    return sponsoredCall(signer, this.plainCall(false), terms);
  }
}
