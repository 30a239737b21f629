export { type Balance, LightClient, type Options, type Payment } from "./client.js";
export type { Transfer } from "./ledger.js";
export type { NodeOptions } from "./nodes.js";
export {
  type BlockName,
  type ChainEvent,
  type FeedEvent,
  type Page,
  PaymentClient,
  type Receipt,
} from "./payments.js";
export { ed25519Signer, type Signer, signCall, type Terms, transfer } from "./signing.js";
export { NodeError } from "./wire.js";
export { addressOf } from "./program.js";
export type { Rpc } from "./rpc.js";
