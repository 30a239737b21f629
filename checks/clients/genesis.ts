import { stringToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import { CURRENT_VERSION, type Hex, program, type State } from "./repository.js";
import { bytes, compact, join, repeat, u32, u64, u8, vec } from "./scale.js";
import { stateRoot } from "./smoldot.js";
import { type Person, stored } from "./wallet.js";

export const CODE = stringToHex(":code");

/** The full preset of spec X9. */
export const PRESET = {
  ranks: 6,
  maxTransactions: 2000,
  maxBodyBytes: 2_097_152,
  beginFuel: 100_000_000,
  admitFuel: 5_000_000,
  endFuel: 400_000_000,
  blockFuel: 2_000_000_000,
};

/** The fast preset's slot and timings, and the blocks in its U. */
export const FAST = { slotMillis: 400, timings: [500, 400, 1000], pace: 3 };

export interface Genesis {
  /** The bytes of the genesis file (spec X10). */
  file: Hex;
  header: Hex;
  hash: Hex;
  root: Hex;
  state: State;
}

export interface Clock {
  genesisMillis: number;
  slotMillis: number;
}

export function genesisHeader(validators: Person[], params: Hex, root: Hex): Hex {
  const set = bytes(u8(1), vec(validators.map(({ id }) => join(id, u64(1)))), u32(0));
  const digest = vec([
    join(u8(4), stringToHex("TSRA"), bytes(params)),
    join(u8(4), stringToHex("FRNK"), set),
  ]);
  return join(repeat(0, 32), compact(0), root, blake2AsHex(new Uint8Array()), digest);
}

/** A genesis has the current program, unless its pairs include another. */
export const programOf = (version: number): [Hex, Hex] => [CODE, program(version)];

/** Its root is smoldot's, so a node that accepts the file already agrees with smoldot once. */
export async function makeGenesis(
  validators: Person[],
  pairs: Iterable<[Hex, Hex]>,
  settings: Clock & Partial<typeof PRESET & typeof FAST> = { genesisMillis: 0, slotMillis: 6000 },
): Promise<Genesis> {
  const [paramsKey, params] = stored("system.params", { ...PRESET, ...settings });
  const state: State = new Map([[paramsKey, params], programOf(CURRENT_VERSION), ...pairs]);
  if (settings.pace) state.set(...stored("system.pace", settings.pace));
  const root = await stateRoot(state);
  const timings = (settings.timings ?? []).map((millis) => u32(millis));
  const header = genesisHeader(validators, join(params, ...timings), root);
  const records = [...state.keys()].sort().map((key) => join(bytes(key), bytes(state.get(key)!)));
  const file = records.reduce(
    (all, record) => `${all}${record.slice(2)}`,
    join(stringToHex("TSRG"), bytes(header)),
  );
  return { file, header, hash: blake2AsHex(header), root, state };
}
