/** What a node understands beyond the first protocol, as its Hello says (N3.1). */

const BITS = { rolls: 3n, accounts: 4n, words: 5n, pings: 6n };
export type Feature = keyof typeof BITS;

/** These name no feature, but nodes of version 0.2.0 look for them. */
const ALWAYS_SET = 0b111n;

export function withFeatures(client: string): Buffer {
  const bits = Object.values(BITS).reduce((sum, bit) => sum | (1n << bit), ALWAYS_SET);
  return Buffer.from(`${client} +${bits.toString(16)}`);
}

export function featuresIn(client: Buffer): Feature[] {
  const [, digits = "0"] = / \+([0-9a-f]{1,16})$/.exec(client.toString("latin1")) ?? [];
  const bits = BigInt(`0x${digits}`);
  return (Object.keys(BITS) as Feature[]).filter((feature) => (bits >> BITS[feature]) & 1n);
}
