export { type Balance, LightClient, type Options, type Payment } from "./client.js";
export type { Transfer } from "./ledger.js";
export type { Rpc } from "./rpc.js";
