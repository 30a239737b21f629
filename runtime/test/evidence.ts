// Headers, votes and reports of offences, true and false (spec E4, X12).

import { compactAddLength, compactToU8a, stringToU8a, u8aConcat } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import { hashOf, type Person, u32, u64 } from "./chain.js";
import type { Network, Operator } from "./network.js";

export const item = (type: number, name: string, ...contents: (Uint8Array | number[])[]) =>
  u8aConcat([type], stringToU8a(name), compactAddLength(u8aConcat(...contents)));

/** A sealed header. With a `chain` of null it names none. */
export function header(
  by: Person,
  body: string,
  { slot = 5, chain = hashOf(0) as Uint8Array | null, more = [] as Uint8Array[] } = {},
) {
  const start = u8aConcat(hashOf(3), compactToU8a(4), hashOf(9), blake2AsU8a(body));
  const items = [
    item(6, "TSRA", u64(slot), [0]),
    ...(chain ? [item(4, "TSRS", chain, hashOf(7))] : []),
    ...more,
  ];
  const unsealed = u8aConcat(start, compactToU8a(items.length), ...items);
  const seal = by.signature(u8aConcat(stringToU8a("tessera/seal"), blake2AsU8a(unsealed)));
  return u8aConcat(start, compactToU8a(items.length + 1), ...items, item(5, "TSRA", seal));
}

export function vote(
  by: Person,
  target: Uint8Array,
  { kind = 0, round = 3, set = 77, shown = target } = {},
) {
  const ballot = u8aConcat([kind], blake2AsU8a(target), u32(4), u64(round), u64(set));
  return u8aConcat(ballot, by.id, by.signature(ballot), compactAddLength(shown));
}

export const votes = (first: Uint8Array, second: Uint8Array) =>
  compactAddLength(u8aConcat([4, 8, 1], first, second));

export const seals = (by: Person, ...headers: Uint8Array[]) =>
  compactAddLength(u8aConcat([4, 8, 2], by.id, ...headers.map((each) => compactAddLength(each))));

export const doubleSeal = (by: Person) => seals(by, header(by, "a"), header(by, "b"));

export function offendWith(network: Network, { id, voter }: Operator, stake: bigint): void {
  const staker = network.read("staking.stakers", id).toJSON();
  network.write("staking.stakers", { ...staker, stake }, id);
  network.block([doubleSeal(voter)]);
}
