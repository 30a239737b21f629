/** What a node understands beyond the first protocol, as its Hello says (N3.1). */

const BITS = { claims: 0n, keepers: 1n, routes: 2n, accounts: 4n };
export type Feature = keyof typeof BITS;

/** Those of this node. */
const OWN: Feature[] = ["claims", "keepers", "routes", "accounts"];

export function withFeatures(client: string, features = OWN): Buffer {
  const bits = features.reduce((sum, feature) => sum | (1n << BITS[feature]), 0n);
  return Buffer.from(`${client} +${bits.toString(16)}`);
}

export function featuresIn(client: Buffer): Feature[] {
  const [, digits = "0"] = / \+([0-9a-f]{1,16})$/.exec(client.toString("latin1")) ?? [];
  const bits = BigInt(`0x${digits}`);
  return (Object.keys(BITS) as Feature[]).filter((feature) => (bits >> BITS[feature]) & 1n);
}
