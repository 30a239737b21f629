// Prints what a day's absence costs with 600 validators: 24 changes of set, and one block more.

import { LightClient } from "../src/index.js";
import { LOCK_SLOTS, MadeChain, STAKE_KEY } from "./made-chain.js";

const chain = new MadeChain(600, 24);
const answer = JSON.stringify(await chain.rpc("tessera_finalityProofs", 0));
const node = async (method: string) =>
  method === "tessera_finalityProofs" ? JSON.parse(answer) : chain.rpc(method);
const began = performance.now();
const genesisHash = chain.genesis.hash;
await new LightClient({
  genesisHash,
  checkpoint: `0:${genesisHash}:${LOCK_SLOTS}`,
  nodes: [node],
}).storage(STAKE_KEY);
console.log(`${(answer.length / 1e6).toFixed(2)} MB, ${Math.round(performance.now() - began)} ms`);
