/** What a node understands beyond the first protocol, as its Hello says (N3.1). */

const BITS = { rolls: 3n, accounts: 4n, words: 5n, pings: 6n, trees: 7n };
export type Feature = keyof typeof BITS;

/** These name no feature, but nodes of version 0.2.0 look for them. */
const ALWAYS_SET = 0b111n;

export const FEATURES = Object.keys(BITS) as Feature[];

export function withFeatures(client: string, features = FEATURES): Buffer {
  const bits = features.reduce((sum, feature) => sum | (1n << BITS[feature]), ALWAYS_SET);
  return Buffer.from(`${client} +${bits.toString(16)}`);
}

export function featuresIn(client: Buffer): Feature[] {
  const [, digits = "0"] = / \+([0-9a-f]{1,16})$/.exec(client.toString("latin1")) ?? [];
  const bits = BigInt(`0x${digits}`);
  return FEATURES.filter((feature) => (bits >> BITS[feature]) & 1n);
}
