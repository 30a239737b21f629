export { type Balance, LightClient, type Options, type Payment } from "./client.js";
export type { Transfer } from "./program.js";
export type { Rpc } from "./rpc.js";
